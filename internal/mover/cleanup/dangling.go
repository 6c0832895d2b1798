package cleanup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// DeleteDanglingRows makes a copy that stays on the cell satisfy its foreign keys. A round commits each table
// separately and in replica role, so replication that stops can leave rows whose referenced row is absent.
// The owner has deleted such a row or still has it, so a later move onto the copy loses nothing.
func (purge Purge) DeleteDanglingRows(ctx context.Context) error {
	if failpoint.IsEnabled("sabotage/skip-dangling-rows") {
		return nil
	}
	isSelected := func(*tenancy.Table) bool { return true }
	for {
		changed, err := purge.deleteRowsThatReference(ctx, isSelected)
		if err != nil || len(changed) == 0 {
			return err
		}
		isSelected = func(referenced *tenancy.Table) bool { return slices.Contains(changed, referenced) }
	}
}

// deleteRowsThatReference checks the foreign keys to the selected tables, and returns the tables that have lost a row.
func (purge Purge) deleteRowsThatReference(ctx context.Context, isSelected func(*tenancy.Table) bool) (changed []*tenancy.Table, err error) {
	rowCounts := make([]atomic.Int64, len(purge.Schema.Tables))
	streams, ctx := purge.Throttle.NewGroup(ctx)
	for index, table := range purge.Schema.Tables {
		isDangling := getDanglingPredicate(table, isSelected)
		if table.Kind != tenancy.KindOwned || isDangling == "" {
			continue
		}
		side := transfer.Side{Table: table, Tenant: purge.Lease.Tenant}
		selections, err := purge.listSelections(ctx, side)
		if err != nil {
			return nil, streams.Abort(err)
		}
		for _, selection := range selections {
			if err := streams.Acquire(ctx); err != nil {
				return nil, streams.Abort(err)
			}
			streams.Go(func() error {
				start := time.Now()
				var rowCount int64
				err := transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error {
					err := conn.QueryRow(ctx, side.GetDeleteSQL(selection+" AND ("+isDangling+")", "count(*)"), pgx.QueryExecModeExec).Scan(&rowCount)
					if err != nil || rowCount == 0 {
						return err
					}
					return conn.PgConn().Exec(ctx, side.GetReferrerCheckSQL()).Close()
				})
				if err != nil {
					return fmt.Errorf("delete the rows of %s that violate a foreign key: %w", table.Name, err)
				}
				rowCounts[index].Add(rowCount)
				return purge.Throttle.PaceRead(ctx, start)
			})
		}
	}
	err = streams.Wait()
	for index, table := range purge.Schema.Tables {
		if rowCounts[index].Load() > 0 {
			changed = append(changed, table)
		}
	}
	return changed, err
}

// listSelections returns FROM and WHERE clauses that together select the tenant's rows, also those whose parent is absent.
func (purge Purge) listSelections(ctx context.Context, side transfer.Side) (selections []string, err error) {
	ranges, _, err := chunk.PlanRanges(ctx, purge.Pool, side, chunk.DefaultChunkBytes)
	for _, keyRange := range ranges {
		selections = append(selections, side.GetRangeSQL(keyRange))
	}
	for _, link := range side.Parents {
		selections = append(selections, side.GetOrphanSQL(link))
	}
	return selections, err
}

// getDanglingPredicate returns the condition that a row violates a validated foreign key to a selected table, or "" if there is none.
func getDanglingPredicate(table *tenancy.Table, isSelected func(*tenancy.Table) bool) string {
	var violations []string
	for _, reference := range table.References {
		if reference.ForeignKey == nil || !reference.ForeignKey.Validated || !isSelected(reference.Parent) {
			continue
		}
		// OFFSET keeps the planner from hashing all tenants' referenced rows.
		violations = append(violations, fmt.Sprintf("%s AND NOT EXISTS (SELECT FROM %s referenced WHERE %s OFFSET 0)",
			reference.GetNamingPredicate(transfer.Alias), reference.Parent.GetRelation(), reference.GetJoinCondition(transfer.Alias, "referenced")))
	}
	return strings.Join(violations, " OR ")
}
