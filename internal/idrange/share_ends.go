package idrange

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// maxOverrun is the minimum distance past a share's end within which the fence refuses inserts.
// Only setval or RESTART takes a sequence further, since every insert on the way fails.
const maxOverrun int64 = 1 << 32

// defineShareEndsSQL gives the fence the stored shares of the sequences $1. See share_ends.sql in package fence.
// The refused positions end at granted_value, or maxOverrun after the share if that is later, but before a pending_value.
const defineShareEndsSQL = sequenceUseSQL + `, share_end AS MATERIALIZED (
    SELECT to_regclass(sequence_name)::oid AS sequence_oid, sequence_name, is_descending, first_value, last_value, granted_value,
           greatest(last_value + CASE WHEN is_descending THEN -refused_count ELSE 1 END, -9223372036854775808) AS low_value,
           least(last_value + CASE WHEN is_descending THEN -1 ELSE refused_count END, 9223372036854775807) AS high_value
    FROM cellshift.sequence_share
    JOIN unnest($1::text[], $2::bool[], $3::int8[], $4::int8[]) AS enforced(sequence_name, is_descending, granted_value, pending_value) USING (sequence_name, is_descending),
    LATERAL (SELECT CASE WHEN is_descending THEN -1 ELSE 1 END) AS signs(direction),
    LATERAL (SELECT CASE WHEN (pending_value::numeric - last_value) * direction > 0 THEN (pending_value::numeric - last_value) * direction - 1
                         ELSE greatest((granted_value::numeric - last_value) * direction, $5::int8) END) AS counts(refused_count)
    WHERE abs(last_value::numeric) < 9223372036854775807
)
SELECT cellshift.define_share_ends(COALESCE(jsonb_object_agg(root, table_ends), '{}')) FROM (
    SELECT root, jsonb_agg(entry || jsonb_build_object('column_number', column_number, 'oid_scope', (SELECT cellshift.get_oid_scope())) ORDER BY entry) AS table_ends FROM (
        SELECT root, to_jsonb(share_end) AS entry, min(column_number) FILTER (WHERE table_oid = root) AS column_number
        FROM share_end JOIN sequence_use USING (sequence_oid), COALESCE(pg_partition_root(table_oid)::oid, table_oid) AS root GROUP BY 1, 2
    ) AS entries GROUP BY root
) AS fenced`

// RecordPurgeSQL must commit before the purge of an old copy deletes a row. A sequence that is set back then does not repeat the copy's IDs.
const RecordPurgeSQL = `DO $$ BEGIN IF to_regproc('cellshift.record_purged_positions') IS NOT NULL THEN PERFORM cellshift.record_purged_positions(); END IF; END $$`

// enforcedSequence is a sequence whose share the fence enforces.
type enforcedSequence struct {
	sequenceKey
	// high is the ledger's High.
	high ordinal
}

// queueShareEnds must follow queueGrants in the same batch. The fence also admits the positions of pendingGrants, which are not stored yet.
func queueShareEnds(batch *pgx.Batch, enforced []enforcedSequence, pendingGrants []grant) {
	pendingByKey := map[sequenceKey]*int64{}
	for _, pending := range pendingGrants {
		first := pending.sequence.toValue(pending.share.first)
		pendingByKey[pending.sequence.sequenceKey] = &first
	}
	var names []string
	var directions []bool
	var grantedValues []int64
	var pendingValues []*int64
	for _, state := range enforced {
		names = append(names, state.name)
		directions = append(directions, state.isDescending)
		grantedValues = append(grantedValues, state.toValue(state.high))
		pendingValues = append(pendingValues, pendingByKey[state.sequenceKey])
	}
	batch.Queue(defineShareEndsSQL, names, directions, grantedValues, pendingValues, maxOverrun)
}

// admitJumps commits the fence's admission of the new shares before their jumps. No rollback or failover undoes a setval,
// so inserts would otherwise be refused from an interrupted grant until the next one. An exceeded share stays refused until its jump.
func admitJumps(ctx context.Context, conn *pgx.Conn, enforced []enforcedSequence, grants []grant) error {
	jumping := slices.DeleteFunc(slices.Clone(grants), func(granted grant) bool {
		return granted.getJump() == 0 || !granted.sequence.share.contains(granted.sequence.position)
	})
	if len(jumping) == 0 {
		return nil
	}
	batch := newExclusiveBatch()
	queueShareEnds(batch, enforced, jumping)
	return conn.SendBatch(ctx, batch).Close()
}

func (s *sequence) hasExceededShare() bool {
	overrun := getDistance(s.share.last, s.position)
	return s.share != share{} && overrun > 0 && overrun <= ordinal(maxOverrun)
}

// HasLowReserve reports whether a share that the fence enforces is due for replacement. It reads no application table, unlike AssignShares.
// It is false while a migration locks a sequence: a wait, with the locks of the other sequences, could deadlock that migration.
func HasLowReserve(ctx context.Context, conn *pgx.Conn) (isLow bool, err error) {
	batch := &pgx.Batch{}
	batch.Queue(setLockTimeoutSQL, sequenceLockTimeout)
	batch.Queue(`
		SELECT COALESCE(bool_or((last_value::numeric - pg_sequence_last_value(to_regclass(sequence_name))) / (last_value::numeric - first_value) * $1 < 1), false)
			OR COALESCE(pg_sequence_last_value(to_regclass('cellshift.exceeded_sequence')), 0) <> 0
		FROM cellshift.sequence_share
		WHERE sequence_name IN (SELECT jsonb_path_query(cellshift.get_share_ends(), '$.*.sequence_name') #>> '{}')`, reserveDivisor).
		QueryRow(func(row pgx.Row) error { return row.Scan(&isLow) })
	if err := conn.SendBatch(ctx, batch).Close(); err != nil && !pg.HasCode(err, pgerrcode.LockNotAvailable) {
		return false, fmt.Errorf("read the reserves of the sequence shares: %w", err)
	}
	return isLow, nil
}
