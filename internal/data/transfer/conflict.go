package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/feature/assignment"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

func getStagingName(itemIndex int) string {
	return fmt.Sprintf("pg_temp.cellshift_staging_%d", itemIndex)
}

// insertStagedRows moves staged rows into their tables. A conflicting row of the tenant
// comes from another snapshot: it is evicted, and copied again by a later round.
// Any other conflicting row is a collision.
func (applier *Applier) insertStagedRows(ctx context.Context, source, target *pgx.Conn, transfer transfer, sent []copyOutput) error {
	for itemIndex, item := range transfer.items {
		table, staging := item.table, getStagingName(itemIndex)
		// The statistics lack the tenant's keys, so a merge join looks short, and then reads all of the tenant's rows.
		if _, err := target.Exec(ctx, "SET LOCAL enable_mergejoin = off; ANALYZE "+staging); err != nil {
			return err
		}
		indexes, err := table.Target.ListEnforcedIndexes(ctx, target)
		if err != nil {
			return err
		}
		if transfer.updates {
			if err := item.refreshFromStaging(ctx, target, staging, indexes, transfer.hasUpdateFailed); err != nil {
				return err
			}
		}
		if err := table.adoptEqualRows(ctx, target, staging); err != nil {
			return err
		}
		var evictedKeys []changelog.Key
		for _, index := range indexes {
			conflicts, err := table.findConflicts(ctx, target, index, staging)
			if err != nil {
				return err
			}
			staleRowsSQL := conflicts.fromSQL + " AND coalesce(" + table.Target.getImportedPredicate() + ", false)"
			keys, err := collectKeys(ctx, target, table.Target.GetDeleteSQL(staleRowsSQL, table.Target.GetKeySQL(table.Target.Key)))
			if err != nil {
				return fmt.Errorf("evict stale rows of %s: %w", table.GetName(), err)
			}
			keys, err = table.filterExistingKeys(ctx, source, transfer.snapshot, keys)
			if err != nil {
				return fmt.Errorf("look up evicted rows of %s: %w", table.GetName(), err)
			}
			evictedKeys = append(evictedKeys, keys...)
			// A row of the tenant that has committed since the DELETE fails the INSERT, which is retried.
			if err := table.checkCollision(ctx, target, index, conflicts); err != nil {
				return err
			}
		}
		_, err = target.Exec(ctx, table.getInsertSQL(table.Target.Name.Quote(), "SELECT "+JoinColumns(table.copyColumns, tenancy.Column.Quote)+" FROM "+staging))
		if err != nil {
			return fmt.Errorf("insert into %s: %w", table.GetName(), err)
		}
		if err := table.recheckDeferrableIndexes(ctx, target, staging, indexes); err != nil {
			return err
		}
		sent[itemIndex].hasEvictedRows = len(evictedKeys) > 0
		if err := applier.spoolEvictedKeys(ctx, source, table, transfer.snapshot, evictedKeys); err != nil {
			return err
		}
	}
	return nil
}

func (applier *Applier) spoolEvictedKeys(ctx context.Context, source *pgx.Conn, table *Table, snapshot pg.SnapshotID, keys []changelog.Key) (err error) {
	if snapshot != "" && len(keys) > 0 && table.Source.Kind == tenancy.KindOwned && applier.FilterEvictedKeys != nil {
		if keys, err = applier.FilterEvictedKeys(ctx, source, table, keys); err != nil {
			return fmt.Errorf("find the chunks of the evicted rows of %s: %w", table.GetName(), err)
		}
	}
	return applier.Spool(ctx, sliceutil.Map(keys, func(key changelog.Key) changelog.Change {
		return changelog.Change{Kind: changelog.KindRow, TableOID: table.Source.OID, Key: key}
	}))
}

// conflictSet is the target's rows that conflict with staged rows on one index.
type conflictSet struct {
	// fromSQL selects them, and valueSQL is the text of a selected row's entry in the index.
	fromSQL, valueSQL string
}

// findConflicts returns SQL that calls no function of the application. If the index may call one, it lists the rows in the table's expression context.
func (table *Table) findConflicts(ctx context.Context, target *pgx.Conn, index tenancy.UniqueIndex, staging string) (conflictSet, error) {
	conflicts := conflictSet{fromSQL: table.Target.getFromSQL(getConflictPredicate(index, staging)), valueSQL: "ROW(" + strings.Join(index.Expressions, ", ") + ")::pg_catalog.text"}
	if !table.expressionContext.CallsApplicationCode || !table.Target.HasExpressions(index) {
		return conflicts, nil
	}
	rows, err := table.evaluateOnRows(ctx, target, conflicts.valueSQL, getConflictPredicate(index, staging))
	if err != nil {
		return conflictSet{}, fmt.Errorf("evaluate index %s of %s: %w", index.Name, table.GetName(), err)
	}
	var locations, rowIDs, values []string
	for _, row := range rows {
		rowIDs, locations, values = append(rowIDs, string(row[0])+string(row[1])), append(locations, string(row[1])), append(values, string(row[2]))
	}
	positionSQL := pg.FormatSQL("array_position(@row_ids@::text[], concat(@alias@.tableoid, @alias@.ctid))", pg.Operands{
		"row_ids": pg.QuoteArray(rowIDs), "alias": Alias,
	})
	return conflictSet{
		fromSQL: table.Target.getFromSQL(pg.FormatSQL("@alias@.ctid = ANY (@locations@::tid[]) AND concat(@alias@.tableoid, @alias@.ctid) = ANY (@row_ids@::text[])", pg.Operands{
			"alias": Alias, "locations": pg.QuoteArray(locations), "row_ids": pg.QuoteArray(rowIDs),
		})),
		valueSQL: fmt.Sprintf("(%s::text[])[%s]", pg.QuoteArray(values), positionSQL),
	}, nil
}

// checkCollision fails if one of conflicts is a row that is not the move's own.
func (table *Table) checkCollision(ctx context.Context, target *pgx.Conn, index tenancy.UniqueIndex, conflicts conflictSet) error {
	expressions := strings.Join(index.Expressions, ", ")
	var value, owner string
	ownerSQL := "NULL::text"
	if table.Target.Kind == tenancy.KindOwned {
		ownerSQL = table.Target.GetClaimantExpression(Alias)
	}
	// With LIMIT, the planner expects an early match and compares every pair of rows.
	err := target.QueryRow(ctx, fmt.Sprintf("SELECT min(%s), coalesce(min(%s), '') %s AND (%s) IS NOT TRUE HAVING count(*) > 0",
		conflicts.valueSQL, ownerSQL, conflicts.fromSQL, table.Target.getImportedPredicate()), pgx.QueryExecModeExec).Scan(&value, &owner)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return nil
	case err != nil:
		return fmt.Errorf("check constraint %s: %w", index.Name, err)
	}
	remedy := "change one of the rows, or start again with --on-collision isolate"
	if table.Target.IsAssigned {
		remedy += "; if both are one row that several tenants use, " + assignment.Conflict{Table: table.Target.Table}.GetRemedy()
	}
	return &collisionError{tableName: table.GetName(), ownerSQL: pg.QuoteLiteral(owner), error: fmt.Errorf("%w: collision on constraint %s of %s: (%s) = %s belongs to a row on the target that is not the tenant's; %s",
		ErrUnmovable, index.Name, table.GetName(), expressions, value, remedy)}
}

// recheckDeferrableIndexes does, after the INSERT, the check that the replica role skips.
// A neighbour's later insert sees the new index entries and checks itself. An earlier one
// may be uncommitted, so the table's current writers are waited for.
func (table *Table) recheckDeferrableIndexes(ctx context.Context, target *pgx.Conn, staging string, indexes []tenancy.UniqueIndex) error {
	for _, index := range indexes {
		isTenantScoped := !index.Exclusion && len(table.Target.OwnerColumns) == 1 && table.Target.OwnerColumns[0].NotNull &&
			slices.Contains(index.Expressions, table.Target.OwnerColumns[0].Name)
		if !index.Deferrable || isTenantScoped {
			continue
		}
		isExclusive, err := table.hasOnlyImportedParents(ctx, target, index, staging)
		if err == nil && !isExclusive {
			err = table.waitForWriters(ctx, target)
		}
		if err == nil && !isExclusive {
			err = table.waitForOtherImports(ctx, target)
		}
		if err != nil {
			return fmt.Errorf("check deferrable constraint %s: %w", index.Name, err)
		}
		conflicts, err := table.findConflicts(ctx, target, index, staging)
		if err != nil {
			return err
		}
		// A row that is old enough to have this transaction's ID was visible to the caller's check before the write.
		conflicts.fromSQL += " AND NOT " + getXminPredicate(Alias)
		if err := table.checkCollision(ctx, target, index, conflicts); err != nil {
			return err
		}
	}
	return nil
}

// hasOnlyImportedParents reports whether index has the columns of a reference by which every staged row names a row of the import.
// A neighbour's conflicting row would name that row too, which the fence refuses.
func (table *Table) hasOnlyImportedParents(ctx context.Context, target *pgx.Conn, index tenancy.UniqueIndex, staging string) (isTrue bool, err error) {
	var conditions []string
	for _, reference := range tenancy.ListBindingReferences(table.Target.References) {
		if parent := reference.Parent; !index.Exclusion && reference.ForeignKey != nil && !reference.ForeignKey.Deferrable &&
			!slices.ContainsFunc(reference.Columns, func(column tenancy.Column) bool { return !slices.Contains(index.Expressions, column.Name) }) {
			conditions = append(conditions, fmt.Sprintf("(SELECT count(*) = 0 FROM %s s WHERE NOT EXISTS (SELECT FROM %s p WHERE %s AND (%s) IS TRUE))",
				staging, parent.GetRelation(), reference.GetJoinCondition("s", "p"), parent.GetImportedPredicate("p", table.Target.Tenant)))
		}
	}
	if len(conditions) > 0 {
		err = target.QueryRow(ctx, "SELECT "+strings.Join(conditions, " OR "), pgx.QueryExecModeExec).Scan(&isTrue)
	}
	return isTrue, err
}

// writerTimeout ends a wait for a neighbour that is itself waiting for the staged rows.
const writerTimeout = 2 * time.Second

// importTimeout exceeds writerTimeout, for which the other import can be waiting.
const importTimeout = 10 * time.Second

func (table *Table) waitForWriters(ctx context.Context, target *pgx.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, writerTimeout)
	defer cancel()
	var writer string
	err := fence.WaitForTableWriters(ctx, target, table.Target.OID, func(description string) { writer = description })
	if writer != "" && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("a transaction on the target has been writing to %s for more than %s: %s", table.GetName(), writerTimeout, writer)
	}
	return err
}

// waitForOtherImports has a timeout, because two transfers can lock two tables in opposite orders.
func (table *Table) waitForOtherImports(ctx context.Context, target *pgx.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	err := fence.LockDeferrableConstraints(ctx, target, table.Target.OID, table.Target.Tenant)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("timeout of the wait for another move's transaction that has written to %s", table.GetName())
	}
	return err
}

// filterExistingKeys returns the keys that the tenant has under a round's snapshot. Evicting any other
// row is final. Spooling it anyway would make every round incomplete, and so starve verification,
// for as long as the writes reach rows that an old copy holds under other keys.
func (table *Table) filterExistingKeys(ctx context.Context, source *pgx.Conn, snapshot pg.SnapshotID, keys []changelog.Key) ([]changelog.Key, error) {
	if snapshot == "" || len(keys) == 0 {
		return keys, nil
	}
	return table.listOwnedKeys(ctx, source, snapshot, keys)
}

// listOwnedKeys returns those of keys that the tenant has on the source, under snapshot or else a new one.
func (table *Table) listOwnedKeys(ctx context.Context, source *pgx.Conn, snapshot pg.SnapshotID, keys []changelog.Key) (existing []changelog.Key, err error) {
	err = pgx.BeginTxFunc(ctx, source, pgx.TxOptions{BeginQuery: snapshot.GetBeginSQL()}, func(transaction pgx.Tx) error {
		existing, err = collectKeys(ctx, transaction, "SELECT "+table.Source.GetKeySQL(table.Source.Key)+" "+table.Source.getOwnedKeysSQL(keys))
		return err
	})
	return existing, err
}

// getConflictPredicate is true for a row that conflicts on index with a row of staging.
// The index's unqualified expressions bind to staging inside the innermost query, and to
// the selected table outside it.
func getConflictPredicate(index tenancy.UniqueIndex, staging string) string {
	isIndexed := "true"
	if index.Predicate != "" {
		isIndexed = "(" + index.Predicate + ")"
	}
	var values, comparisons []string
	for position, expression := range index.Expressions {
		name := fmt.Sprintf("cellshift_value_%d", position)
		values = append(values, fmt.Sprintf("(%s) AS %s", expression, name))
		comparison := fmt.Sprintf("(%s) %s %s", expression, index.Operators[position], name)
		if index.NullsNotDistinct {
			comparison = fmt.Sprintf("(%s OR (%s) IS NULL AND %s IS NULL)", comparison, expression, name)
		}
		comparisons = append(comparisons, comparison)
	}
	return pg.FormatSQL("@is_indexed@ AND EXISTS (SELECT FROM (SELECT @values@ FROM @staging@ WHERE @is_indexed@) staged WHERE @is_equal@)", pg.Operands{
		"is_indexed": isIndexed, "values": strings.Join(values, ", "), "staging": staging, "is_equal": strings.Join(comparisons, " AND "),
	})
}
