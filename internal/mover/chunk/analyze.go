package chunk

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// changedPartitionsSQL lists the leaves of table $1 in which a tenth of the rows have changed since their last analysis.
const changedPartitionsSQL = `SELECT oid::regclass::text FROM pg_class
	WHERE relkind = 'r' AND relispartition AND pg_partition_root(oid) = $1::oid AND pg_stat_get_mod_since_analyze(oid) > greatest(reltuples, 0) / 10`

// hasDividedDescendant reports whether the rule of a table with several chunks reads parent. Unless the target's planner knows
// the tenant's rows in parent, it starts there and reads all of their descendants for each of those chunks. It requires tracker.mutex.
func (tracker *Tracker) hasDividedDescendant(parent *tableState) bool {
	return slices.ContainsFunc(tracker.tables, func(state *tableState) bool { return len(state.chunks) > 1 && slices.Contains(state.ancestors, parent) })
}

// analyzeTable makes the target's planner aware of the tenant. Otherwise verification, and
// the application after the cutover, would read a large tenant as if it had no rows.
func (tracker *Tracker) analyzeTable(ctx context.Context, table transfer.Side) error {
	columns := slices.Clone(table.Key)
	for _, column := range table.OwnerColumns {
		if !slices.ContainsFunc(columns, func(other tenancy.Column) bool { return other.Name == column.Name }) {
			columns = append(columns, column)
		}
	}
	return tracker.applier.Target.Use(ctx, func(conn *pgx.Conn) (err error) {
		relations := []string{table.Name.Quote()}
		if table.HasManyPartitions() { // An analysis of the root locks all of them.
			rows, _ := conn.Query(ctx, changedPartitionsSQL, table.OID)
			relations, err = pgx.CollectRows(rows, pgx.RowTo[string])
		}
		for index := 0; index < len(relations) && err == nil; index++ {
			_, err = conn.Exec(ctx, fmt.Sprintf("SET LOCAL synchronous_commit = off; SET LOCAL lock_timeout = '3s'; SET LOCAL default_statistics_target = 25; ANALYZE %s (%s)",
				relations[index], transfer.JoinColumns(columns, tenancy.Column.Quote)))
		}
		if pg.HasCode(err, pgerrcode.LockNotAvailable) {
			return nil // A vacuum or a migration holds the table; statistics affect only speed.
		}
		return err
	})
}
