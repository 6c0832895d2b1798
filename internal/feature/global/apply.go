package global

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/backoff"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	minIdleTimeout = 5 * time.Second
	maxIdleTimeout = 5 * time.Minute
)

// applyChanges writes the home's rows for the changed keys. Every step but the referential actions runs in replica role.
func (batch *batch) applyChanges(ctx context.Context) error {
	// The timeout releases the row locks of a mover that hangs. It doubles with each failure, until it exceeds a slow read of the home.
	idleTimeout := backoff.GetDelay(minIdleTimeout, maxIdleTimeout, batch.failureCount)
	if _, err := batch.replica.Exec(ctx, fmt.Sprint("SET LOCAL idle_in_transaction_session_timeout = ", idleTimeout.Milliseconds())); err != nil {
		return err
	}
	if err := batch.visitChangedTables(func(table *table) error { return batch.addMissingTombstones(ctx, table) }); err != nil {
		return err
	}
	deleting := slices.DeleteFunc(slices.Clone(batch.tables), func(table *table) bool { return len(table.tombstones) == 0 })
	for _, current := range deleting {
		err := batch.checkReplacedTable(ctx, current)
		if err == nil {
			err = batch.checkMigratedDeletions(ctx, current)
		}
		if err != nil {
			return fmt.Errorf("global table %s: %w", current.replica.Name, err)
		}
	}
	if err := batch.visitChangedTables(func(table *table) error {
		if !table.needsComparison && !table.isAltered && !table.replica.IsModified {
			return nil // The home refuses to change a referenced value.
		}
		return batch.checkReferencedValues(ctx, table)
	}); err != nil {
		return err
	}
	// The actions come first, because their foreign key checks and triggers must not miss a row that is being replaced.
	if err := batch.applyTombstones(ctx, deleting); err != nil {
		return err
	}
	if err := batch.visitChangedTables(func(table *table) error { return batch.writeChanges(ctx, table) }); err != nil || len(deleting) == 0 {
		return err
	}
	return batch.runDeferredTriggers(ctx, deleting[0])
}

func (batch *batch) visitChangedTables(visit func(*table) error) error {
	for _, current := range batch.tables {
		if len(current.changed) == 0 {
			continue
		}
		if err := visit(current); err != nil {
			return fmt.Errorf("global table %s: %w", current.replica.Name, err)
		}
	}
	return nil
}

// writeChanges deletes and updates before it inserts, so the order of the home's writes does not matter to a unique index.
func (batch *batch) writeChanges(ctx context.Context, table *table) error {
	keys := table.selectLiveKeys(slices.Sorted(maps.Keys(table.changed)))
	if err := batch.deleteAbsentRows(ctx, table, keys); err != nil {
		return err
	}
	absent, err := table.listAbsentKeys(ctx, batch.replica, table.replica, slices.Sorted(maps.Keys(table.changed)))
	if err != nil {
		return err
	}
	slices.Sort(absent)
	if err := batch.updateRows(ctx, table, slices.DeleteFunc(keys, func(key rowKey) bool {
		_, isAbsent := slices.BinarySearch(absent, key)
		return isAbsent
	})); err != nil {
		return err
	}
	if err := table.readRows(ctx, batch.home, table.home, absent, func(rows []rowText) error { return batch.insertRows(ctx, table, rows) }); err != nil {
		return err
	}
	return batch.repeatMigratedWrites(ctx, table)
}

// selectLiveKeys returns those of keys that have changed, and have no tombstone.
func (table *table) selectLiveKeys(keys []rowKey) []rowKey {
	return slices.DeleteFunc(keys, func(key rowKey) bool {
		_, hasTombstone := table.tombstones[key]
		return !table.changed[key] || hasTombstone
	})
}

// detachRows updates or deletes the changed rows of child whose foreign keys would stop the deletion of a tombstone's row.
func (batch *batch) detachRows(ctx context.Context, child *table, deleting []*table) error {
	keys, err := batch.listAttachedKeys(ctx, child, deleting)
	if err != nil || len(keys) == 0 {
		return err
	}
	if err := batch.deleteAbsentRows(ctx, child, keys); err != nil {
		return err
	}
	if err := child.readRows(ctx, batch.home, child.home, keys, func(rows []rowText) error { return batch.tryUpdateRows(ctx, child, rows) }); err != nil {
		return err
	}
	if keys, err = batch.listAttachedKeys(ctx, child, deleting); err == nil {
		_, err = queryTexts(ctx, batch.replica, child.formatSQL(child.replica, deleteSQL), keys)
	}
	return err
}

// listAttachedKeys returns the live keys of child whose rows on the replica have a foreign key to a tombstone's row.
func (batch *batch) listAttachedKeys(ctx context.Context, child *table, deleting []*table) (keys []rowKey, err error) {
	for _, parent := range deleting {
		for _, foreignKey := range child.replica.Definition.ForeignKeys {
			if foreignKey.Relation != parent.replica.Definition.Relation {
				continue
			}
			sql := child.formatSQL(child.replica, `SELECT @key@ FROM (SELECT cellshift_child.* FROM `) +
				parent.formatSQL(parent.replica, `(SELECT cellshift_row.* FROM @input@ JOIN @relation@ cellshift_row ON @matches_key@) cellshift_parent JOIN `) +
				child.replica.Relation + " cellshift_child ON " + foreignKey.Join + ") cellshift_row"
			attached, err := queryTexts(ctx, batch.replica, sql, slices.Sorted(maps.Keys(parent.tombstones)))
			if err != nil {
				return nil, err
			}
			keys = append(keys, attached...)
		}
	}
	return child.selectLiveKeys(keys), nil
}

const deleteSQL = `DELETE FROM @relation@ cellshift_row USING @input@ WHERE @matches_key@ RETURNING ''`

// deleteAbsentRows deletes the rows with those of keys that the home lacks. None has a tombstone, so none may be referenced.
func (batch *batch) deleteAbsentRows(ctx context.Context, table *table, keys []rowKey) error {
	absent, err := table.listAbsentKeys(ctx, batch.home, table.home, keys)
	if err == nil {
		err = batch.requireUnreferenced(ctx, table, absent, "the home lacks rows that are referenced through the %s; insert them on the home, or remove the references")
	}
	if err == nil {
		_, err = queryTexts(ctx, batch.replica, table.formatSQL(table.replica, deleteSQL), absent)
	}
	return err
}

// requireUnreferenced locks the rows with keys, and fails if a row that is not global references one. conflictFormat describes that, for the reference.
func (batch *batch) requireUnreferenced(ctx context.Context, table *table, keys []rowKey, conflictFormat string) error {
	if len(keys) == 0 {
		return nil
	}
	foreignKeys, err := batch.listForeignKeys(ctx, table)
	referrers := slices.Concat(table.replica.Definition.Referrers, sliceutil.Map(foreignKeys, foreignKey.getReference))
	if err != nil || len(referrers) == 0 {
		return err
	}
	return batch.requireNoReferrer(ctx, table, keys, referrers, conflictFormat)
}

// requireNoReferrer is requireUnreferenced for the given referrers.
func (batch *batch) requireNoReferrer(ctx context.Context, table *table, keys []rowKey, referrers []reference, conflictFormat string) error {
	keys, err := queryTexts(ctx, batch.replica, table.formatSQL(table.replica, `SELECT cellshift_input.element FROM @input@ JOIN @relation@ cellshift_row ON @matches_key@ FOR UPDATE OF cellshift_row`), keys)
	if err != nil {
		return err
	}
	for _, referrer := range referrers {
		referenced, err := queryTexts(ctx, batch.replica, table.selectByReference(table.replica, parentAlias,
			pg.FormatSQL(`EXISTS (SELECT FROM @child@ cellshift_child WHERE @join@)`, pg.Operands{"child": referrer.Relation, "join": referrer.Join})), keys)
		if err != nil {
			return err
		}
		if len(referenced) > 0 {
			return newConflictError(referenced, conflictFormat, referrer.Description)
		}
	}
	return nil
}

// selectByReference returns a query for the input keys whose row, called alias, satisfies condition.
func (table *table) selectByReference(side *cellTable, alias, condition string) string {
	return table.formatSQL(side, `SELECT cellshift_input.element FROM @input@, LATERAL (SELECT cellshift_row.* FROM @relation@ cellshift_row WHERE @matches_key@) `) + alias + " WHERE " + condition
}

// runInOriginRole lets sql fire foreign keys and the application's triggers, as the owner of table.
func (batch *batch) runInOriginRole(ctx context.Context, table *table, sql string, arguments ...any) error {
	if _, err := batch.replica.Exec(ctx, "SET LOCAL session_replication_role = origin"); err != nil {
		return err
	}
	if err := batch.switchOrigin(ctx, false); err != nil {
		return err
	}
	err := batch.runInContext(ctx, table, true, func() error {
		_, err := batch.replica.Exec(ctx, sql, append([]any{pgx.QueryExecModeExec}, arguments...)...)
		return err
	})
	if err == nil {
		_, err = batch.replica.Exec(ctx, "SET LOCAL session_replication_role = replica")
	}
	if err == nil {
		err = batch.switchOrigin(ctx, true)
	}
	return err
}

// insertSQL inserts the input rows whose keys are absent.
const insertSQL = `INSERT INTO @name@ (@columns@) OVERRIDING SYSTEM VALUE
	SELECT @values@ FROM @input@ WHERE NOT EXISTS (SELECT FROM @relation@ cellshift_row WHERE @matches_row@ OFFSET 0) RETURNING ''`

func (batch *batch) insertRows(ctx context.Context, table *table, rows []rowText) error {
	rowCount, err := batch.writeRows(ctx, table, table.formatSQL(table.replica, insertSQL), rows)
	batch.hasInsertions = batch.hasInsertions || rowCount > 0 && table.isReferenced()
	return err
}

func (batch *batch) writeRows(ctx context.Context, table *table, sql string, rows []rowText) (rowCount int, err error) {
	err = batch.runInContext(ctx, table, false, func() error {
		written, err := queryTexts(ctx, batch.replica, sql, rows)
		rowCount = len(written)
		return err
	})
	return rowCount, err
}
