package global

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// A cell's own run of a migration adapts its tenants' references. The home's run cannot, so it must not remove a value that they still name.

// migrationMark follows the D of a tombstone that a migration has logged.
const migrationMark = "R"

// migratedUpdate is the operation of a migration's UPDATE.
const migratedUpdate = "U" + migrationMark

// hasApplicationUpdate is true if the replica lacks an UPDATE of key from outside a migration.
func (table *table) hasApplicationUpdate(key rowKey) bool {
	return strings.Count(table.operations[key], "U") > strings.Count(table.operations[key], migratedUpdate)
}

// checkMigratedDeletions fails if the home's run has deleted a row that is referenced on the replica. The actions would delete rows that no run has seen.
func (batch *batch) checkMigratedDeletions(ctx context.Context, table *table) error {
	var keys []rowKey
	for key, tombstone := range table.tombstones {
		if strings.HasSuffix(tombstone.Operation, migrationMark) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return batch.requireUnreferenced(ctx, table, keys,
		"a migration has deleted rows on the home that this cell still references through the %s; change or delete those references with `cellshift migrate`")
}

// foreignKey leads from a table that is not global to ParentColumns of a global one.
type foreignKey struct {
	Description, Relation, Join string
	ParentColumns               []string
}

// listForeignKeysSQL reads the catalog, because the controllers update a table's definition only some seconds after a migration.
const listForeignKeysSQL = `
	SELECT format('foreign key %I of %s', conname, cellshift.quote_table(conrelid)), cellshift.quote_table(conrelid),
		string_agg(format('cellshift_parent.%I OPERATOR(%s.%s) cellshift_child.%I', parent.attname, oprnamespace::regnamespace, oprname, child.attname), ' AND '),
		array_agg(parent.attname::text)
	FROM pg_constraint CROSS JOIN unnest(confkey, conkey, conpfeqop) AS pair(parent_number, child_number, operator_oid) JOIN pg_operator ON pg_operator.oid = operator_oid
	JOIN pg_attribute parent ON (parent.attrelid, parent.attnum) = (confrelid, parent_number) JOIN pg_attribute child ON (child.attrelid, child.attnum) = (conrelid, child_number)
	WHERE confrelid = $1::oid AND conparentid = 0 AND cellshift.is_non_global_table(conrelid)
		AND to_jsonb(pg_constraint) ->> 'conenforced' IS DISTINCT FROM 'false'
	GROUP BY conname, conrelid ORDER BY 1`

func (key foreignKey) getReference() reference {
	return reference{Description: key.Description, Relation: key.Relation, Join: key.Join}
}

// listForeignKeys returns the foreign keys to the replica's table. Its lock keeps a migration from adding one during the batch.
func (batch *batch) listForeignKeys(ctx context.Context, table *table) (foreignKeys []foreignKey, err error) {
	if table.hasReadForeignKeys {
		return table.foreignKeys, nil
	}
	if _, err := batch.replica.Exec(ctx, "LOCK TABLE "+table.replica.Relation+" IN ROW EXCLUSIVE MODE"); err != nil {
		return nil, err
	}
	rows, _ := batch.replica.Query(ctx, listForeignKeysSQL, table.replica.OID) // CollectRows reports the error.
	if table.foreignKeys, err = pgx.CollectRows(rows, pgx.RowToStructByPos[foreignKey]); err != nil {
		return nil, fmt.Errorf("list the foreign keys to the table: %w", err)
	}
	table.hasReadForeignKeys = true
	return table.foreignKeys, nil
}

// plainDeletion is the operation of a DELETE outside a migration, from a table that is not referenced on the home.
const plainDeletion = "DP"

// addMissingTombstones makes the replica run the actions of a foreign key that the home lacked at a deletion, because it is migrated last.
// Until the migration ends, the home can insert such a key again, so a row that is referenced stops the replica instead.
func (batch *batch) addMissingTombstones(ctx context.Context, table *table) error {
	var keys []rowKey
	for key, operations := range table.operations {
		if strings.ReplaceAll(strings.ReplaceAll(operations, migratedUpdate, ""), "U", "") == plainDeletion && table.changed[key] {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 || batch.continuity != continuous || table.isJoining() || table.replica.IsMigrationOpen {
		return nil
	}
	foreignKeys, err := batch.listForeignKeys(ctx, table)
	if len(foreignKeys) > 0 {
		for _, key := range keys {
			table.tombstones[key] = entry{Key: key, Operation: plainDeletion, IsTombstone: true}
		}
	}
	return err
}

// checkReplacedTable fails if the open migration has given the home's name of table to another table of the replica.
// After the home's run, that table inherits the tombstones, which its foreign keys must see.
func (batch *batch) checkReplacedTable(ctx context.Context, table *table) error {
	if !table.replica.IsMigrationOpen || table.replica.Name == table.home.Name {
		return nil
	}
	var isReplaced bool
	err := batch.replica.QueryRow(ctx, `SELECT cellshift.find_table($1) IS NOT NULL`, table.home.Name).Scan(&isReplaced)
	if isReplaced {
		return fmt.Errorf("the open migration has replaced %s on cell %s, so its deletions wait for the home's run", table.home.Name, batch.Replica.Name)
	}
	return err
}

// checkReferencedValues fails if the home's version of a changed row would replace a value that a foreign key names. Replica role would not check that.
func (batch *batch) checkReferencedValues(ctx context.Context, table *table) error {
	keys := table.selectLiveKeys(slices.Sorted(maps.Keys(table.changed)))
	if len(keys) == 0 {
		return nil
	}
	foreignKeys, err := batch.listForeignKeys(ctx, table)
	if err != nil {
		return err
	}
	for _, current := range foreignKeys {
		view := table.withColumns(func(candidate column) bool {
			return !table.isKeyColumn(candidate) && slices.Contains(current.ParentColumns, candidate.Name)
		})
		if len(view.columns) == 0 {
			continue
		}
		replaced, err := batch.listReplacedKeys(ctx, view, keys)
		if err != nil {
			return err
		}
		if err := batch.requireNoReferrer(ctx, table, replaced, []reference{current.getReference()},
			"this cell and the home have given different values to the columns that the %s references; give this cell's rows and references the home's values"); err != nil {
			return err
		}
	}
	if !table.needsComparison || table.isJoining() || table.replica.IsMigrationOpen || !table.isAltered && !table.replica.IsModified {
		return nil
	}
	// Only a complete log shows which differences are the application's.
	if batch.continuity != continuous || table.replica.HomeID != table.home.ID ||
		slices.ContainsFunc(batch.entries, func(current entry) bool { return current.OID == table.home.OID && current.Key == "" }) {
		return nil
	}
	keys = slices.DeleteFunc(keys, table.hasApplicationUpdate)
	for _, current := range table.columns {
		if len(keys) > 0 && current.isGeneratedIdentifier() && !table.isKeyColumn(current) {
			if err := batch.checkCopiedIdentifiers(ctx, table, current, keys); err != nil {
				return err
			}
		}
	}
	return nil
}

// listCopyColumnsSQL selects the columns to which a migration can have copied column $2 of the global table $1. They have its type, no default and no foreign key.
// Their name ends with its name, or they are UUIDs and no older than it.
const listCopyColumnsSQL = `
	SELECT cellshift.quote_table(child.attrelid), cellshift.quote_name(child.attname)
	FROM pg_attribute parent, cellshift.fenced_table JOIN pg_attribute child ON child.attrelid = relation
	WHERE (parent.attrelid, parent.attname) = ($1, $2) AND child.atttypid = parent.atttypid AND child.attnum > 0 AND NOT child.atthasdef AND child.attidentity = ''
		AND (right(child.attname, length(parent.attname)) = parent.attname OR parent.atttypid = 'uuid'::regtype AND age(child.xmin) <= age(parent.xmin))
		AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = child.attrelid AND contype = 'f' AND child.attnum = ANY (conkey)) AND cellshift.is_non_global_table(child.attrelid)
	ORDER BY 1, 2`

// checkCopiedIdentifiers fails if the home's rows with keys would replace a value of identifier that a tenant's row has, without a foreign key.
func (batch *batch) checkCopiedIdentifiers(ctx context.Context, table *table, identifier column, keys []rowKey) error {
	replaced, err := batch.listReplacedKeys(ctx, table.withColumns(func(candidate column) bool { return candidate == identifier }), keys)
	if err != nil || len(replaced) == 0 {
		return err
	}
	slices.Sort(replaced)
	rows, _ := batch.replica.Query(ctx, listCopyColumnsSQL, table.replica.OID, identifier.Name) // CollectRows reports the error.
	candidates, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ Table, Column string }])
	if err != nil {
		return fmt.Errorf("list the columns that can have copies of %s: %w", identifier.Name, err)
	}
	for _, candidate := range candidates {
		if _, err := batch.replica.Exec(ctx, "SET LOCAL enable_hashjoin = on"); err != nil { // Neither column needs an index.
			return err
		}
		rows, _ := batch.replica.Query(ctx, table.formatSQL(table.replica, `SELECT @key@ FROM @relation@ cellshift_row WHERE `)+fmt.Sprintf(`%s = ANY (SELECT %s FROM %s)`,
			qualifyColumn(identifier.Name), candidate.Column, candidate.Table), pgx.QueryExecModeExec) // CollectRows reports the error.
		copied, err := pgx.CollectRows(rows, pgx.RowTo[rowKey])
		if err == nil {
			_, err = batch.replica.Exec(ctx, "SET LOCAL enable_hashjoin = off")
		}
		if err != nil {
			return err
		}
		if copied = slices.DeleteFunc(copied, func(key rowKey) bool { _, isReplaced := slices.BinarySearch(replaced, key); return !isReplaced }); len(copied) > 0 {
			return newConflictError(copied, "this cell and the home have given different values to column %s, and column %s of %s has this cell's; give those rows and their copies the home's values",
				identifier.Name, candidate.Column, candidate.Table)
		}
	}
	return nil
}

// listReplacedKeys returns those of keys for which both cells have a row, with different values in the columns of view.
func (batch *batch) listReplacedKeys(ctx context.Context, view *table, keys []rowKey) (replaced []rowKey, err error) {
	err = batch.listDifferences(ctx, view, keys, func(key rowKey, isOnHome, isOnReplica bool) {
		if isOnHome && isOnReplica {
			replaced = append(replaced, key)
		}
	})
	return replaced, err
}

// DescribesConflict reports whether text has the message of an ErrConflict, as Status.Error can.
func DescribesConflict(text string) bool { return strings.Contains(text, ErrConflict.Error()+": ") }

// inheritTombstones gives each table that has replaced another on the home the tombstones of that one, for the keys that the home lacks.
func (batch *batch) inheritTombstones(ctx context.Context) error {
	listInherited := func(home *cellTable) (inherited []entry) {
		if len(home.ReplacedOIDs) == 0 {
			return nil
		}
		return slices.DeleteFunc(slices.Clone(batch.entries), func(current entry) bool {
			return !current.IsTombstone || !slices.Contains(home.ReplacedOIDs, current.OID)
		})
	}
	for _, home := range batch.unpairedTables {
		if len(listInherited(home)) > 0 {
			return batch.newUnpairedError(home)
		}
	}
	for _, current := range batch.tables {
		inherited := listInherited(current.home)
		if len(inherited) == 0 || current.isJoining() {
			continue
		}
		var absent []rowKey
		// The keys do not apply if the new table's key has another type.
		if _, err := runInSavepoint(ctx, batch.home, pg.IsDataError, func() (err error) {
			absent, err = current.listAbsentKeys(ctx, batch.home, current.home, sliceutil.Map(inherited, func(tombstone entry) rowKey { return tombstone.Key }))
			return err
		}); err != nil {
			return err
		}
		slices.Sort(absent)
		for _, tombstone := range inherited {
			if _, isAbsent := slices.BinarySearch(absent, tombstone.Key); isAbsent {
				current.changed[tombstone.Key] = true
				current.addEntry(tombstone)
			}
		}
	}
	return nil
}

func (batch *batch) newUnpairedError(home *cellTable) error {
	return fmt.Errorf("global table %s has been replaced or dropped on cell %s, and waits for its triggers", home.Name, batch.Replica.Name)
}
