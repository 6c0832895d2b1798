package tenancy

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// tableRenames maps each name that no table has any more to the current name of the table that last had it.
type tableRenames map[TableName]TableName

// ReplacingTablesSQL selects the tables that have taken the name of another classified table. They get that name's rule, and not that of their own earlier name.
const ReplacingTablesSQL = `SELECT c.oid FROM cellshift.classified_table AS replaced JOIN pg_catalog.pg_namespace n ON nspname = replaced.schema_name
	JOIN pg_catalog.pg_class c ON relnamespace = n.oid AND relname = replaced.table_name AND c.oid <> replaced.relation`

// hasFenceRelation reports whether the schema cellshift has a table or view called name.
func hasFenceRelation(ctx context.Context, querier pg.Querier, name string) (exists bool, err error) {
	err = querier.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_catalog.pg_class WHERE relname = $1 AND relnamespace = pg_catalog.to_regnamespace('cellshift'))`, name).Scan(&exists)
	if err != nil {
		return false, fmt.Errorf("find cellshift.%s: %w", name, err)
	}
	return exists, nil
}

// readTableRenames returns nothing for a database without the fence.
func readTableRenames(ctx context.Context, querier pg.Querier, catalog *catalog) (tableRenames, error) {
	renames := tableRenames{}
	hasRecords, err := hasFenceRelation(ctx, querier, "classified_table")
	if err != nil || !hasRecords {
		return renames, err
	}
	currentNames := map[uint32]TableName{}
	for _, relation := range catalog.relations {
		currentNames[relation.OID] = relation.Name
	}
	rows, _ := querier.Query(ctx, `SELECT schema_name, table_name, relation::pg_catalog.oid FROM cellshift.classified_table
		WHERE relation NOT IN (`+ReplacingTablesSQL+`)`) // ForEachRow reports the error.
	var name TableName
	var oid uint32
	_, err = pgx.ForEachRow(rows, []any{&name.Schema, &name.Name, &oid}, func() error {
		if currentName, exists := currentNames[oid]; exists && catalog.byName[name] == nil {
			renames[name] = currentName
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read the tables' earlier names: %w", err)
	}
	return renames, nil
}

func (renames tableRenames) getCurrentName(name TableName) TableName {
	return cmp.Or(renames[name], name)
}

// renameTables returns a copy of config with the current names. Otherwise a renamed table would get the
// default rule, and its children would lose an alternative. An entry for the current name takes precedence.
func (renames tableRenames) renameTables(config *Config) *Config {
	renamed := *config
	renamed.root, renamed.tables = renames.getCurrentName(config.root), map[TableName]*tableRule{}
	for _, name := range slices.SortedFunc(maps.Keys(config.tables), compareTableNames) {
		rule := renames.renameParents(*config.tables[name])
		if currentName := renames.getCurrentName(name); config.tables[currentName] == nil {
			name = currentName
		}
		renamed.tables[name] = rule
	}
	renamed.references = slices.Clone(config.references)
	for index := range renamed.references {
		reference := &renamed.references[index]
		reference.child, reference.parent = renames.getCurrentName(reference.child), renames.getCurrentName(reference.parent)
	}
	return &renamed
}

// renameParents leaves an alternative unchanged if rule has the same one for the parent's current name.
func (renames tableRenames) renameParents(rule tableRule) *tableRule {
	original := rule.alternatives
	rule.alternatives = slices.Clone(original)
	for index, alternative := range original {
		if alternative.parent == nil {
			continue
		}
		parent := *alternative.parent
		parent.table = renames.getCurrentName(parent.table)
		if !slices.ContainsFunc(original, func(other alternativeRule) bool {
			return other.parent != nil && other.parent.table == parent.table && other.column.name == alternative.column.name &&
				slices.EqualFunc(other.when, alternative.when, conditionRule.isEqual)
		}) {
			rule.alternatives[index].parent = &parent
		}
	}
	return &rule
}

func (rule conditionRule) isEqual(other conditionRule) bool {
	return rule.column.name == other.column.name && rule.matchesNull == other.matchesNull && slices.Equal(rule.values, other.values)
}
