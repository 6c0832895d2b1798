package global

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A cell's own run of a migration adapts its tenants' references. The home's run cannot, so it must not remove a value that they still name.

// migrationMark follows the D of a tombstone that a migration has logged.
const migrationMark = "R"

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
func (batch *batch) addMissingTombstones(ctx context.Context, table *table) error {
	var keys []rowKey
	for key, operations := range table.operations {
		if strings.ReplaceAll(operations, "U", "") == plainDeletion && table.changed[key] {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 || batch.continuity != continuous || table.isJoining() {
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
// The home's run moves the tombstones to that table, whose foreign keys must see them.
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
		var replaced []rowKey
		if err := batch.listDifferences(ctx, view, keys, func(key rowKey, isOnHome, isOnReplica bool) {
			if isOnHome && isOnReplica {
				replaced = append(replaced, key)
			}
		}); err != nil {
			return err
		}
		if err := batch.requireNoReferrer(ctx, table, replaced, []reference{current.getReference()},
			"this cell and the home have given different values to the columns that the %s references; give this cell's rows and references the home's values"); err != nil {
			return err
		}
	}
	return nil
}

// DescribesConflict reports whether text has the message of an ErrConflict, as Status.Error can.
func DescribesConflict(text string) bool { return strings.Contains(text, ErrConflict.Error()+": ") }
