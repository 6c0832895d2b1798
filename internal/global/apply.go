package global

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// applyChanges writes the home's rows for the changed keys. Every step but the referential actions runs in replica
// role. Rows are deleted before any is inserted, so the order of the home's writes does not matter to a unique index.
func (batch *batch) applyChanges(ctx context.Context) error {
	changed := slices.DeleteFunc(slices.Clone(batch.tables), func(table *table) bool { return len(table.changed) == 0 })
	runStep := func(step func(context.Context, *table) error) error {
		for _, current := range changed {
			if err := step(ctx, current); err != nil {
				return fmt.Errorf("global table %s: %w", current.replica.Name, err)
			}
		}
		return nil
	}
	deleting := slices.DeleteFunc(slices.Clone(changed), func(table *table) bool { return len(table.tombstones) == 0 })
	// The actions come first, because their foreign key checks and triggers must not miss a row that is being replaced.
	if err := runStep(func(ctx context.Context, table *table) error { return batch.detachRows(ctx, table, deleting) }); err != nil {
		return err
	}
	if err := batch.runReferentialActions(ctx, deleting); err != nil {
		return fmt.Errorf("run the referential actions of deleted global rows: %w", err)
	}
	if err := runStep(func(ctx context.Context, table *table) error {
		return batch.deleteAndUpdateRows(ctx, table, table.selectLiveKeys(slices.Sorted(maps.Keys(table.changed))))
	}); err != nil {
		return err
	}
	if err := runStep(batch.insertRows); err != nil || len(deleting) == 0 {
		return err
	}
	return batch.runInOriginRole(ctx, deleting[0], "SET CONSTRAINTS ALL IMMEDIATE")
}

// selectLiveKeys returns those of keys that have changed, and have no tombstone.
func (table *table) selectLiveKeys(keys []rowKey) []rowKey {
	return slices.DeleteFunc(keys, func(key rowKey) bool { return !table.changed[key] || table.tombstones[key] })
}

// detachRows updates or deletes the changed rows of child whose foreign keys would stop the deletion of a tombstone's row.
func (batch *batch) detachRows(ctx context.Context, child *table, deleting []*table) error {
	keys, err := batch.listAttachedKeys(ctx, child, deleting)
	if err == nil && len(keys) > 0 && child.isReferenced() {
		if err = batch.readPages(ctx, child, keys, func(rows []rowText) error { return batch.tryUpdateRows(ctx, child, rows) }); err == nil {
			keys, err = batch.listAttachedKeys(ctx, child, deleting)
		}
	}
	if err != nil {
		return err
	}
	return batch.deleteAndUpdateRows(ctx, child, keys)
}

// tryUpdateRows changes nothing if a row's old unique values and its other new values together violate a constraint.
func (batch *batch) tryUpdateRows(ctx context.Context, table *table, rows []rowText) error {
	if _, err := batch.replica.Exec(ctx, "SAVEPOINT detach"); err != nil {
		return err
	}
	endSQL := "RELEASE detach"
	if err := batch.updateRows(ctx, table, rows); pg.HasCode(err, pgerrcode.CheckViolation) {
		endSQL = "ROLLBACK TO detach; " + endSQL
	} else if err != nil {
		return err
	}
	_, err := batch.replica.Exec(ctx, endSQL)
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

// deleteAndUpdateRows updates a referenced row in place if none of its unique values changes, so that it does not wait for the tenants' foreign key locks.
func (batch *batch) deleteAndUpdateRows(ctx context.Context, table *table, keys []rowKey) error {
	deleteSQL := table.formatSQL(table.replica, `DELETE FROM @relation@ cellshift_row USING @input@ WHERE @matches_key@ RETURNING cellshift_input.element`)
	if !table.isReferenced() {
		_, err := queryTexts(ctx, batch.replica, deleteSQL, keys)
		return err
	}
	absent, err := table.listAbsentKeys(ctx, batch.home, table.home, keys)
	if err == nil {
		err = batch.requireUnreferenced(ctx, table, absent)
	}
	if err == nil {
		_, err = queryTexts(ctx, batch.replica, deleteSQL, absent)
	}
	if err != nil {
		return err
	}
	isUnchanged := []string{"true"}
	for _, current := range table.columns {
		if table.isUniqueColumn(current) {
			isUnchanged = append(isUnchanged, qualifyColumn(current.Name)+`::text COLLATE "C" IS NOT DISTINCT FROM `+table.getValue(table.replica, current.Name)+"::text")
		}
	}
	replaceSQL := table.formatSQL(table.replica, `DELETE FROM @relation@ cellshift_row USING @input@ WHERE @matches_row@`) + " AND NOT (" + strings.Join(isUnchanged, " AND ") + ") RETURNING ''"
	return batch.readPages(ctx, table, keys, func(rows []rowText) error {
		if _, err := queryTexts(ctx, batch.replica, replaceSQL, rows); err != nil {
			return err
		}
		return batch.updateRows(ctx, table, rows)
	})
}

func (table *table) isUniqueColumn(candidate column) bool {
	return candidate.IsUnique || slices.ContainsFunc(table.replica.Definition.Key, func(part keyColumn) bool { return part.Name == candidate.Name })
}

// updateRows writes the columns of rows that no unique index reads.
func (batch *batch) updateRows(ctx context.Context, table *table, rows []rowText) error {
	assignments := joinItems(slices.DeleteFunc(slices.Clone(table.columns), table.isUniqueColumn), ", ", func(current column) string {
		return pg.QuoteIdentifier(current.Name) + " = " + table.getValue(table.replica, current.Name)
	})
	if assignments == "" {
		return nil
	}
	_, err := batch.writeRows(ctx, table, table.formatSQL(table.replica, `UPDATE @relation@ cellshift_row SET `)+assignments+table.formatSQL(table.replica, ` FROM @input@ WHERE @matches_row@ RETURNING ''`), rows)
	return err
}

// requireUnreferenced locks the rows with keys, which the home lacks without a logged deletion, and fails if a row that is not global references one.
func (batch *batch) requireUnreferenced(ctx context.Context, table *table, keys []rowKey) error {
	keys, err := queryTexts(ctx, batch.replica, table.formatSQL(table.replica, `SELECT cellshift_input.element FROM @input@ JOIN @relation@ cellshift_row ON @matches_key@ FOR UPDATE OF cellshift_row`), keys)
	if err != nil {
		return err
	}
	for _, referrer := range table.replica.Definition.Referrers {
		referenced, err := queryTexts(ctx, batch.replica, table.selectByReference(table.replica, parentAlias,
			pg.FormatSQL(`EXISTS (SELECT FROM @child@ cellshift_child WHERE @join@)`, pg.Operands{"child": referrer.Relation, "join": referrer.Join})), keys)
		if err != nil {
			return err
		}
		if len(referenced) > 0 {
			return newConflictError(referenced, "the home lacks rows that are referenced through the %s; insert them on the home, or remove the references", referrer.Description)
		}
	}
	return nil
}

// selectByReference returns a query for the input keys whose row, called alias, satisfies condition.
func (table *table) selectByReference(side *cellTable, alias, condition string) string {
	return table.formatSQL(side, `SELECT cellshift_input.element FROM @input@, LATERAL (SELECT cellshift_row.* FROM @relation@ cellshift_row WHERE @matches_key@) `) + alias + " WHERE " + condition
}

// runReferentialActions deletes the rows of all tables in one statement, so that the foreign keys between them are checked at its end.
func (batch *batch) runReferentialActions(ctx context.Context, tables []*table) error {
	if len(tables) == 0 {
		return nil
	}
	if _, err := batch.replica.Exec(ctx, "SELECT "+markDeletionSQL); err != nil {
		return err
	}
	deletions, arguments := make([]string, len(tables)), make([]any, len(tables))
	for index, current := range tables {
		input := fmt.Sprintf("(SELECT pg_catalog.unnest($%d::pg_catalog.text[])::pg_catalog.text[] AS fields OFFSET 0) cellshift_input", index+1)
		deletions[index] = current.formatSQL(current.replica, fmt.Sprintf("deleted_%d AS (DELETE FROM @relation@ cellshift_row USING %s WHERE @matches_key@)", index, input))
		arguments[index] = slices.Sorted(maps.Keys(current.tombstones))
	}
	return batch.runInOriginRole(ctx, tables[0], "WITH "+strings.Join(deletions, ", ")+" SELECT", arguments...)
}

// runInOriginRole lets sql fire foreign keys and the application's triggers, as the owner of table.
func (batch *batch) runInOriginRole(ctx context.Context, table *table, sql string, arguments ...any) error {
	if _, err := batch.replica.Exec(ctx, "SET LOCAL session_replication_role = origin"); err != nil {
		return err
	}
	err := batch.runInContext(ctx, table, true, func() error {
		_, err := batch.replica.Exec(ctx, sql, append([]any{pgx.QueryExecModeExec}, arguments...)...)
		return err
	})
	if err == nil {
		_, err = batch.replica.Exec(ctx, "SET LOCAL session_replication_role = replica")
	}
	return err
}

// insertSQL inserts the input rows whose keys are absent.
const insertSQL = `INSERT INTO @name@ (@columns@) OVERRIDING SYSTEM VALUE
	SELECT @values@ FROM @input@ WHERE NOT EXISTS (SELECT FROM @relation@ cellshift_row WHERE @matches_row@ OFFSET 0) RETURNING ''`

func (batch *batch) insertRows(ctx context.Context, table *table) error {
	return batch.readPages(ctx, table, slices.Sorted(maps.Keys(table.changed)), func(rows []rowText) error {
		rowCount, err := batch.writeRows(ctx, table, table.formatSQL(table.replica, insertSQL), rows)
		batch.hasInsertions = batch.hasInsertions || rowCount > 0 && table.isReferenced()
		return err
	})
}

// readPages calls write with the home's rows for each page of keys.
func (batch *batch) readPages(ctx context.Context, table *table, keys []rowKey, write func([]rowText) error) error {
	for page := range slices.Chunk(keys, keysPerStatement) {
		rows, err := table.readRows(ctx, batch.home, table.home, page)
		if err == nil && len(rows) > 0 {
			err = write(rows)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (batch *batch) writeRows(ctx context.Context, table *table, sql string, rows []rowText) (rowCount int, err error) {
	err = batch.runInContext(ctx, table, false, func() error {
		written, err := queryTexts(ctx, batch.replica, sql, rows)
		rowCount = len(written)
		return err
	})
	return rowCount, err
}
