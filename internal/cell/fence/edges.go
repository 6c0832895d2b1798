package fence

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// BeginEdgeWaits must follow the commits that have ended the edges of keys, which has the key values of each parent table. For each of
// those tables, it returns the wait for the transactions that can have written a descendant below such an edge.
// A snapshot that has not written one yet is outdated instead: see sql/old_snapshots.sql.
func BeginEdgeWaits(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, schema *tenancy.Schema, keys map[uint32][]string) (map[uint32]*Wait, error) {
	values := []string{}
	for _, tableValues := range keys {
		values = append(values, tableValues...)
	}
	if err := outdateEdges(ctx, conn, values); err != nil {
		return nil, err
	}
	writers, err := listTransactions(ctx, conn, tenant, openTransactions, isApplicationSQL+" AND is_writer")
	if err != nil {
		return nil, err
	}
	waits := map[uint32]*Wait{}
	for parent := range keys {
		descendants := listRelations(schema, func(table *tenancy.Table) bool { return slices.Contains(appendAncestors(nil, table), parent) })
		waits[parent] = &Wait{Remaining: slices.DeleteFunc(slices.Clone(writers), func(writer Transaction) bool {
			return !slices.ContainsFunc(writer.WrittenTables, func(table uint32) bool { return slices.Contains(descendants, table) })
		})}
	}
	return waits, nil
}

// WaitForChildWriters returns when the transactions that now write a table with a parent have ended. report is as for WaitForWriters.
func WaitForChildWriters(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema, report func(description string)) error {
	children := listRelations(schema, func(table *tenancy.Table) bool { return len(table.Parents) > 0 })
	return waitForTransactions(ctx, conn, openTransactions, isApplicationSQL+" AND "+getWriterPredicate(children), report)
}

// EndAllEdges is the wait of BeginEdgeWaits for every key. It must follow WaitForWriters, whose transactions can have ended edges without logging that.
func EndAllEdges(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema, report func(description string)) error {
	if err := outdateEdges(ctx, conn, nil); err != nil {
		return err
	}
	return WaitForChildWriters(ctx, conn, schema, report)
}

// outdateEdges takes nil for every key. The commit is asynchronous, because a crash also ends the snapshots.
func outdateEdges(ctx context.Context, conn *pgx.Conn, keyValues []string) error {
	if _, err := conn.Exec(ctx, "SELECT set_config('synchronous_commit', 'off', true), cellshift.outdate_edges($1)", keyValues); err != nil {
		return fmt.Errorf("outdate the snapshots that precede ended edges: %w", err)
	}
	return nil
}

// ReparentingLock delays the writes that end an edge of a tenant's row.
type ReparentingLock struct {
	Duration time.Duration
	// IsStrict refuses the writes whose wait could delay the cutover. Otherwise they pass.
	IsStrict bool
	// OnDrained is called when the transactions that had ended such an edge before the hold have finished.
	OnDrained func()
}

// LockReparenting returns when hold has ended. The server ends it even if the caller hangs.
func LockReparenting(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, hold ReparentingLock) error {
	end := time.Now().Add(hold.Duration)
	script := fmt.Sprintf("SET LOCAL statement_timeout = %d; SET LOCAL idle_in_transaction_session_timeout = %d; SELECT pg_advisory_xact_lock(cellshift.get_edge_hold_lock(%s))",
		hold.Duration.Milliseconds(), (hold.Duration + time.Second).Milliseconds(), pg.QuoteLiteral(tenant))
	if hold.IsStrict {
		script += ", pg_advisory_xact_lock(cellshift.get_strict_hold_lock(" + pg.QuoteLiteral(tenant) + "))"
	}
	err := pgx.BeginFunc(ctx, conn, func(pgx.Tx) error {
		if _, err := conn.Exec(ctx, script); err != nil {
			return err
		}
		hold.OnDrained()
		return pg.Sleep(ctx, time.Until(end))
	})
	if pg.HasCode(err, pgerrcode.QueryCanceled) && ctx.Err() == nil {
		return nil
	}
	return wrapError("hold edges", tenant, err)
}
