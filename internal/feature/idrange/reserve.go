package idrange

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// hasLowReserveSQL reads pg_locks only if a sequence is due. A sequence without a share has the range that its migration has given it.
const hasLowReserveSQL = `
	WITH due AS MATERIALIZED (
		SELECT seqrelid, reserve FROM cellshift.declared_sequence
		LEFT JOIN cellshift.sequence_share ON to_regclass(sequence_name) = seqrelid AND is_descending = (seqincrement < 0),
		LATERAL (SELECT coalesce(first_value, CASE WHEN seqincrement > 0 THEN seqmin ELSE seqmax END)::numeric,
			coalesce(last_value, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END)::numeric) AS bounds(first_bound, last_bound),
		LATERAL (SELECT CASE WHEN is_limited THEN (last_bound - pg_sequence_last_value(seqrelid)) / (last_bound - first_bound) END) AS fractions(reserve)
		WHERE is_limited AND (reserve * $1 < 1 AND seqrelid NOT IN (SELECT relation FROM cellshift.sequence_limit WHERE is_exhausted) OR NOT has_applied_limits))
	SELECT CASE WHEN EXISTS (TABLE due) THEN EXISTS (
		SELECT FROM due LEFT JOIN cellshift.list_sequence_users() ON relation = seqrelid
		WHERE coalesce(age_seconds, 0) < CASE WHEN reserve * $2 < 1 THEN $3::float8 ELSE $4::float8 END) ELSE false END`

// HasLowReserve reports whether a share is due for replacement, or the application has changed its limits, and no long transaction prevents that.
// It reads no application table, unlike AssignIDRanges.
// It is false while a migration locks a sequence: a wait, with the locks of the other sequences, could deadlock that migration.
func HasLowReserve(ctx context.Context, conn *pgx.Conn) (isLow bool, err error) {
	batch := &pgx.Batch{}
	batch.Queue(`SELECT set_config('lock_timeout', $1, true)`, minLockTimeout.String())
	batch.Queue(hasLowReserveSQL, reserveDivisor, urgentReserveDivisor,
		(urgentLockFactor * tenancy.DefaultSequenceLockTimeout).Seconds(), tenancy.DefaultSequenceLockTimeout.Seconds()).
		QueryRow(func(row pgx.Row) error { return row.Scan(&isLow) })
	if err := conn.SendBatch(ctx, batch).Close(); err != nil && !pg.HasCode(err, pgerrcode.LockNotAvailable) {
		return false, fmt.Errorf("read the reserves of the sequence shares: %w", err)
	}
	return isLow, nil
}

// hasReserveBelow reports whether less than 1/divisor of the share is left.
func (s *sequence) hasReserveBelow(divisor ordinal) bool {
	return getDistance(s.position, s.cellRange.last) < (s.cellRange.last-s.cellRange.first)/divisor
}

// needsUrgentGrant is true if the sequence will soon fail, or can repeat IDs, in the share that it has.
func (s *sequence) needsUrgentGrant() bool {
	return s.cellRange != cellRange{} && (s.hasReserveBelow(urgentReserveDivisor) || !s.isIDRangeCurrent || s.isIDRangeOccupied || !s.cellRange.contains(s.position))
}
