package cleanup

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/mover/vacuum"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	// minReclaimedBytes is the size of a table's dead rows below which they are left to autovacuum.
	minReclaimedBytes = 4 << 20
	// snapshotTimeout bounds the wait for the snapshots that keep a vacuum from removing the deleted rows.
	snapshotTimeout = 10 * time.Second
)

// bloatedTablesSQL lists the tables $1, or their partitions, in which dead rows are at least 1% of all and take at least $2 bytes, most bytes first.
const bloatedTablesSQL = `
	SELECT oid::regclass::text FROM (
		SELECT oid, CASE WHEN dead_count > live_count / 100 THEN pg_table_size(oid)::float8 * dead_count / (dead_count + live_count) END AS dead_bytes
		FROM pg_class, pg_stat_get_dead_tuples(oid) dead_count, pg_stat_get_live_tuples(oid) live_count
		WHERE relkind = 'r' AND coalesce(pg_partition_root(oid), oid) = ANY ($1::oid[]) OFFSET 0
	) tables WHERE dead_bytes >= $2 ORDER BY dead_bytes DESC`

// selectWALCompression returns the best method that the server has and the role may select, or "". Where the tenants' rows
// are interleaved, nearly all of a purge's WAL is images of pages that hold mostly other tenants' rows. See journal/purge-wal.md.
func selectWALCompression(ctx context.Context, conn *pgx.Conn) (method string, err error) {
	err = conn.QueryRow(ctx, `SELECT CASE WHEN NOT has_parameter_privilege(name, 'SET') THEN '' WHEN 'zstd' = ANY (enumvals) THEN 'zstd' WHEN 'lz4' = ANY (enumvals) THEN 'lz4' ELSE 'pglz' END
		FROM pg_settings WHERE name = 'wal_compression'`).Scan(&method)
	return method, err
}

// getCompressionSQL returns a SET statement for scope, which is LOCAL or SESSION, or "".
func (purge Purge) getCompressionSQL(scope string) string {
	if purge.walCompression == "" {
		return ""
	}
	return "SET " + scope + " wal_compression = " + pg.QuoteLiteral(purge.walCompression) + ";"
}

// reclaimSpace vacuums those of tables that have many dead rows. An import's rows are usually at their ends, so that returns
// the space to the file system. A table is left to autovacuum if its vacuum fails, or if a session waits for a table lock.
func (purge Purge) reclaimSpace(ctx context.Context, tables []*tenancy.Table) error {
	if len(tables) == 0 {
		return nil
	}
	relations := sliceutil.Map(tables, func(table *tenancy.Table) uint32 { return table.OID })
	var tableNames []string
	if err := purge.Pool.Use(ctx, func(conn *pgx.Conn) (err error) {
		rows, _ := conn.Query(ctx, bloatedTablesSQL, relations, minReclaimedBytes)
		tableNames, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	}); err != nil {
		return fmt.Errorf("list the tables to vacuum: %w", err)
	}
	if len(tableNames) == 0 {
		return nil
	}
	waitContext, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	if err := purge.Pool.Use(waitContext, func(conn *pgx.Conn) error { return waitUntilPrunable(waitContext, conn) }); err != nil {
		slog.Warn("an open transaction may keep the deleted rows from being vacuumed", "cell", purge.CellName, "error", err)
	}
	failpoint.Reach("cleanup/before-vacuum")
	runner := vacuum.Runner{DSN: purge.DSN, Throttle: purge.Throttle, WALFraction: 1, HasLockWaiter: purge.HasLockWaiter}
	for _, tableName := range tableNames {
		if err := runner.RunStatement(ctx, purge.getCompressionSQL("SESSION"), "VACUUM (PARALLEL 0) "+tableName); err != nil && ctx.Err() == nil {
			slog.Warn("a table was not vacuumed", "cell", purge.CellName, "table", tableName, "error", err)
		}
	}
	return context.Cause(ctx)
}

// waitUntilPrunable returns when no snapshot, including Cellshift's own, can see a row whose deletion has committed.
func waitUntilPrunable(ctx context.Context, conn *pgx.Conn) error {
	var nextXID string
	err := conn.QueryRow(ctx, nextXIDSQL).Scan(&nextXID)
	for isPrunable := false; err == nil && !isPrunable; {
		if err = conn.QueryRow(ctx, isPrunableSQL, nextXID).Scan(&isPrunable); err == nil && !isPrunable {
			err = pg.Sleep(ctx, horizonPollInterval)
		}
	}
	return err
}
