package cleanup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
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

// selectionsPerScript is the number of small tables that are searched in one round trip.
const selectionsPerScript = 16

// danglingSelection is the rows of a part of one table that violate a foreign key.
type danglingSelection struct {
	side    transfer.Side
	fromSQL string
}

// deleteRowsThatReference checks the foreign keys to the selected tables, and returns the tables that have lost a row.
func (purge Purge) deleteRowsThatReference(ctx context.Context, isSelected func(*tenancy.Table) bool) (changed []*tenancy.Table, err error) {
	groups, err := purge.groupDanglingSelections(ctx, isSelected)
	if err != nil {
		return nil, err
	}
	changedByGroup := make([][]*tenancy.Table, len(groups))
	streams, ctx := purge.Throttle.NewGroup(ctx)
	for index, group := range groups {
		if err := streams.Acquire(ctx); err != nil {
			return nil, streams.Abort(err)
		}
		streams.Go(func() (err error) {
			start := time.Now()
			changedByGroup[index], err = purge.deleteSelections(ctx, group)
			if err != nil {
				return err
			}
			return purge.Throttle.PaceRead(ctx, start)
		})
	}
	err = streams.Wait()
	return slices.Concat(changedByGroup...), err
}

// groupDanglingSelections gives each selection of a table with several ranges a group of its own.
func (purge Purge) groupDanglingSelections(ctx context.Context, isSelected func(*tenancy.Table) bool) (groups [][]danglingSelection, err error) {
	var small []danglingSelection
	for _, table := range purge.Schema.Tables {
		isDangling := getDanglingPredicate(table, isSelected)
		if table.Kind != tenancy.KindOwned || isDangling == "" {
			continue
		}
		side := transfer.Side{Table: table, Tenant: purge.Lease.Tenant}
		selections, err := purge.ListSelections(ctx, side)
		if err != nil {
			return nil, err
		}
		for _, selection := range selections {
			dangling := danglingSelection{side: side, fromSQL: selection + " AND (" + isDangling + ")"}
			if len(selections) > 1+len(side.Parents) {
				groups = append(groups, []danglingSelection{dangling})
			} else {
				small = append(small, dangling)
			}
		}
	}
	return slices.AppendSeq(groups, slices.Chunk(small, selectionsPerScript)), nil
}

// deleteSelections first counts the rows, since there are seldom any. Each count is a transaction, so none holds a lock while the next waits.
func (purge Purge) deleteSelections(ctx context.Context, selections []danglingSelection) (changed []*tenancy.Table, err error) {
	var script strings.Builder
	for _, selection := range selections {
		script.WriteString("BEGIN;SELECT count(*) " + selection.fromSQL + ";COMMIT;")
	}
	var results []*pgconn.Result
	if err := purge.Pool.Use(ctx, func(conn *pgx.Conn) (err error) {
		results, err = conn.PgConn().Exec(ctx, script.String()).ReadAll()
		return err
	}); err != nil {
		return nil, fmt.Errorf("search for rows that violate a foreign key: %w", err)
	}
	results = slices.DeleteFunc(results, func(result *pgconn.Result) bool { return len(result.Rows) == 0 })
	for index, selection := range selections {
		if string(results[index].Rows[0][0]) == "0" {
			continue
		}
		side := selection.side
		err := transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error {
			if err := conn.PgConn().Exec(ctx, side.GetDeleteSQL(selection.fromSQL, "count(*)")+";"+side.GetReferrerCheckSQL()).Close(); err != nil {
				return err
			}
			return side.CheckDeletionTriggers(ctx, conn)
		})
		if err != nil {
			return nil, fmt.Errorf("delete the rows of %s that violate a foreign key: %w", side.Name, err)
		}
		changed = append(changed, side.Table)
	}
	return changed, nil
}

// ListSelections returns FROM and WHERE clauses that together select the tenant's rows, also those whose parent is absent.
func (purge Purge) ListSelections(ctx context.Context, side transfer.Side) (selections []string, err error) {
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
