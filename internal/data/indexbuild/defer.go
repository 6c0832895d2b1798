package indexbuild

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// MinChunkCount is the size of the smallest table whose indexes are worth deferring.
const MinChunkCount = 3

// isDedicatedSQL is true if the cell owns no tenant, and imports only tenant $1.
const isDedicatedSQL = `NOT EXISTS (SELECT FROM cellshift.ownership WHERE state IN ('active', 'exporting', 'importing') AND tenant <> $1)`

// Defer replaces with placeholders the indexes of tables that the move does not need. It skips
// a table that has rows, is partitioned or is in use, and does nothing on a cell with another tenant,
// or with a temp_file_limit, which the sort of a build could exceed.
func Defer(ctx context.Context, pool *pg.Pool, lease fence.Lease, tables []*tenancy.Table) error {
	if len(tables) == 0 {
		return nil
	}
	var lockedOIDs []uint32
	if err := pool.Use(ctx, func(conn *pgx.Conn) (err error) {
		lockedOIDs, err = listLockedTables(ctx, conn)
		return err
	}); err != nil {
		return err
	}
	for _, table := range tables {
		canDefer := true
		err := transfer.UseLease(ctx, pool, lease, func(conn *pgx.Conn) error {
			err := conn.QueryRow(ctx, "SELECT current_setting('temp_file_limit') = '-1' AND "+isDedicatedSQL, lease.Tenant).Scan(&canDefer)
			if err != nil || !canDefer || table.Partitioned || slices.Contains(lockedOIDs, table.OID) {
				return err
			}
			return deferTable(ctx, conn, lease, table)
		})
		if err != nil && !pg.HasCode(err, pgerrcode.LockNotAvailable, pgerrcode.InsufficientPrivilege) {
			return fmt.Errorf("defer the indexes of %s: %w", table.Name, err)
		}
		if !canDefer {
			break
		}
	}
	return nil
}

func deferTable(ctx context.Context, conn *pgx.Conn, lease fence.Lease, table *tenancy.Table) error {
	_, err := conn.Exec(ctx, "SET LOCAL lock_timeout = '200ms'; SET LOCAL idle_in_transaction_session_timeout = '5s'; LOCK "+table.GetRelation())
	if err != nil {
		return err
	}
	// An import that begins after this check cannot verify the table before the commit, so it sees the placeholders.
	var isEligible bool
	err = conn.QueryRow(ctx, "SELECT "+isDedicatedSQL+" AND NOT EXISTS (SELECT FROM "+table.GetRelation()+")", lease.Tenant).Scan(&isEligible)
	if err != nil || !isEligible {
		return err
	}
	indexes, err := listIndexes(ctx, conn, fmt.Sprintf("i.indrelid = %d AND NOT starts_with(c.relname, '%s')", table.OID, replacementPrefix))
	if err != nil {
		return err
	}
	for _, index := range selectDeferred(indexes, listLookupColumns(table)) {
		predicate := catalog.DeferredIndexMarker
		if index.Predicate != "" {
			predicate += " AND (" + index.Predicate + ")"
		}
		if _, err := conn.Exec(ctx, index.getCreateSQL("", predicate)+";"+index.getSwapSQL()); err != nil {
			return fmt.Errorf("index %s: %w", index.Name, err)
		}
	}
	return nil
}

// listLookupColumns returns the columns by which a move searches the table on its target.
func listLookupColumns(table *tenancy.Table) []tenancy.Column {
	columns := slices.Concat(table.Key, table.OwnerColumns)
	for _, link := range table.Children {
		columns = append(columns, link.ParentColumn)
	}
	for _, reference := range table.References {
		if reference.Parent.Kind == tenancy.KindShared || reference.Parent.IsAssigned || transfer.NeedsResidentSearch(reference) {
			columns = append(columns, reference.Columns...)
		}
	}
	return columns
}

// selectDeferred returns the deferrable indexes, except the narrowest one for each sequence
// of leading lookup columns that no other index serves.
func selectDeferred(indexes []index, lookupColumns []tenancy.Column) (deferred []index) {
	getPrefix := func(index index) []string {
		length := slices.IndexFunc(append(slices.Clone(index.Columns), ""), func(name string) bool {
			return !slices.ContainsFunc(lookupColumns, func(column tenancy.Column) bool { return column.Name == name })
		})
		return index.Columns[:length]
	}
	retained := slices.DeleteFunc(slices.Clone(indexes), func(index index) bool { return index.IsDeferrable })
	slices.SortStableFunc(indexes, func(left, right index) int {
		return cmp.Or(len(getPrefix(right))-len(getPrefix(left)), len(left.Predicate)-len(right.Predicate), len(left.Columns)-len(right.Columns))
	})
	for _, candidate := range indexes {
		prefix := getPrefix(candidate)
		isServed := len(prefix) == 0 || slices.ContainsFunc(retained, func(other index) bool {
			return other.ServesLookups && slices.Equal(other.Columns[:min(len(prefix), len(other.Columns))], prefix)
		})
		if _, isPlaceholder := candidate.getOriginalPredicate(); isPlaceholder || !candidate.IsDeferrable {
			continue
		}
		if isServed {
			deferred = append(deferred, candidate)
		} else {
			retained = append(retained, candidate)
		}
	}
	return deferred
}
