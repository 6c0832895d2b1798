package idrange

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// maxOverrun is the distance past a share's end within which the fence refuses inserts.
// Only setval or RESTART takes a sequence further, since every insert on the way fails.
const maxOverrun int64 = 1 << 32

// defineShareEndsSQL gives the fence the ends of the stored shares of the sequences $1. See share_ends.sql in package fence.
const defineShareEndsSQL = sequenceUseSQL + `, share_end AS MATERIALIZED (
    SELECT to_regclass(sequence_name)::oid AS sequence_oid, sequence_name,
           greatest(last_value::numeric + CASE WHEN is_descending THEN -($2::int8) ELSE 1 END, -9223372036854775808) AS low_value,
           least(last_value::numeric + CASE WHEN is_descending THEN -1 ELSE $2::int8 END, 9223372036854775807) AS high_value
    FROM cellshift.sequence_share WHERE sequence_name = ANY($1::text[])
)
SELECT cellshift.define_share_ends(COALESCE(jsonb_object_agg(root, table_ends), '{}')) FROM (
    SELECT COALESCE(pg_partition_root(table_oid)::oid, table_oid) AS root, jsonb_agg(DISTINCT to_jsonb(share_end)) AS table_ends
    FROM share_end JOIN sequence_use USING (sequence_oid) WHERE low_value <= high_value GROUP BY 1
) AS fenced`

// queueShareEnds must follow queueGrants in the same batch.
func queueShareEnds(batch *pgx.Batch, enforcedNames []string) {
	batch.Queue(defineShareEndsSQL, enforcedNames, maxOverrun)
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
		FROM cellshift.sequence_share
		WHERE sequence_name IN (SELECT jsonb_path_query(cellshift.get_share_ends(), '$.*.sequence_name') #>> '{}')`, reserveDivisor).
		QueryRow(func(row pgx.Row) error { return row.Scan(&isLow) })
	if err := conn.SendBatch(ctx, batch).Close(); err != nil && !pg.HasCode(err, pgerrcode.LockNotAvailable) {
		return false, fmt.Errorf("read the reserves of the sequence shares: %w", err)
	}
	return isLow, nil
}
