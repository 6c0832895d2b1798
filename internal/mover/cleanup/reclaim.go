package cleanup

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// minReclaimedBytes is the size of a table's dead rows below which they are left to autovacuum.
	minReclaimedBytes = 4 << 20
	// snapshotTimeout bounds the wait for the snapshots that keep a vacuum from removing the deleted rows.
	snapshotTimeout   = 10 * time.Second
	lockCheckInterval = 250 * time.Millisecond
)

// bloatedTablesSQL lists the tables $1, or their partitions, in which dead rows are at least 1% of all and take at least $2 bytes, most bytes first.
const bloatedTablesSQL = `
	SELECT oid::regclass::text FROM (
		SELECT oid, CASE WHEN dead_count > live_count / 100 THEN pg_table_size(oid)::float8 * dead_count / (dead_count + live_count) END AS dead_bytes
		FROM pg_class, pg_stat_get_dead_tuples(oid) dead_count, pg_stat_get_live_tuples(oid) live_count
		WHERE relkind = 'r' AND coalesce(pg_partition_root(oid), oid) = ANY ($1::oid[]) OFFSET 0
	) tables WHERE dead_bytes >= $2 ORDER BY dead_bytes DESC`

// ReclaimSpace vacuums the tables that a deleted import has left with many dead rows. The import's rows are
// usually at their ends, so that returns the space to the file system. A table is left to autovacuum if its
// vacuum fails, or if hasLockWaiter reports that the application may be queuing behind a migration.
func (purge Purge) ReclaimSpace(ctx context.Context, dsn domain.DSN, hasLockWaiter func(context.Context) bool) error {
	var relations []uint32
	for _, table := range purge.Schema.Tables {
		if table.Kind == tenancy.KindOwned {
			relations = append(relations, table.OID)
		}
	}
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
	if err := purge.Pool.Use(waitContext, func(conn *pgx.Conn) error { return fence.WaitForSnapshots(waitContext, conn, func(string) {}) }); err != nil {
		slog.Warn("an open transaction may keep the deleted rows from being vacuumed", "cell", purge.CellName, "error", err)
	}
	for _, tableName := range tableNames {
		if err := vacuumTable(ctx, dsn, tableName, hasLockWaiter); err != nil && ctx.Err() == nil {
			slog.Warn("a table was not vacuumed", "cell", purge.CellName, "table", tableName, "error", err)
		}
	}
	return context.Cause(ctx)
}

func vacuumTable(ctx context.Context, dsn domain.DSN, tableName string, hasLockWaiter func(context.Context) bool) error {
	conn, err := pg.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		// A waiter counts at its second check, because the truncation itself makes others wait briefly.
		for hadWaiter := false; pg.Sleep(ctx, lockCheckInterval) == nil; {
			hasWaiter := hasLockWaiter(ctx)
			if hasWaiter && hadWaiter {
				cancel()
			}
			hadWaiter = hasWaiter
		}
	})
	// The server ends the vacuum when the connection closes. The cost limit is five times autovacuum's default.
	if _, err := conn.Exec(ctx, "SET client_connection_check_interval = '100ms'; SET vacuum_cost_delay = '2ms'; SET vacuum_cost_limit = 1000; SET backend_flush_after = '256kB'"); err != nil {
		return err
	}
	_, err = conn.Exec(ctx, "VACUUM (PARALLEL 0) "+tableName)
	return err
}
