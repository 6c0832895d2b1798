package tenancy

import (
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/pg"
)

// UnboundCatalog has the application tables of a database for which there is no tenancy file yet.
type UnboundCatalog struct {
	// Tables are in the order of their names.
	Tables []*UnboundTable

	catalog *catalog
	byName  map[TableName]*UnboundTable
}

// UnboundTable has no rule, so the fields of Table that depend on one are unset.
type UnboundTable struct {
	*Table
	relation *relation
}

// LoadUnboundCatalog reads the catalog with one statement.
func LoadUnboundCatalog(ctx context.Context, querier pg.Querier) (*UnboundCatalog, error) {
	loaded, err := loadCatalog(ctx, querier)
	if err != nil {
		return nil, err
	}
	result := &UnboundCatalog{catalog: loaded, byName: map[TableName]*UnboundTable{}}
	for _, relation := range loaded.relations {
		table := &UnboundTable{Table: relation.Table, relation: relation}
		result.Tables, result.byName[table.Name] = append(result.Tables, table), table
	}
	return result, nil
}

// GetTable returns the table called name, or nil.
func (unbound *UnboundCatalog) GetTable(name TableName) *UnboundTable { return unbound.byName[name] }

// FindRoot fails unless a tenancy file can name this root. key is an SQL identifier, or empty for the primary key.
func (unbound *UnboundCatalog) FindRoot(name TableName, key string) (*UnboundTable, Column, error) {
	config, root := &Config{root: name}, unbound.GetTable(name)
	if key != "" {
		var err error
		config.rootKey.name, err = parseColumnName(key)
		if err != nil {
			return nil, Column{}, err
		}
	} else if root != nil {
		primary, found := root.GetPrimaryColumn()
		if !found {
			return nil, Column{}, fmt.Errorf("root table %s has no single-column primary key: name the tenant key column", root.Name)
		}
		config.rootKey.name = primary.Name
	}
	binder := &binder{config: config, catalog: unbound.catalog, schema: &Schema{}}
	if !binder.bindRoot() {
		return nil, Column{}, fmt.Errorf("invalid root: %s", binder.errorList[0].Cause)
	}
	return root, binder.schema.RootKey, nil
}

// GetPrimaryColumn returns the column of a single-column primary key.
func (table *UnboundTable) GetPrimaryColumn() (Column, bool) {
	return table.relation.getPrimaryColumn()
}

// HasUniqueKey reports whether a unique index on NOT NULL columns identifies each row.
func (table *UnboundTable) HasUniqueKey() bool {
	return slices.ContainsFunc(table.relation.candidateKeys, candidateKey.isNotNull)
}

// IsReferenceable reports whether a parent rule can lead from column, of any table, to key of this table.
func (table *UnboundTable) IsReferenceable(key, column Column) bool {
	_, hasIndex := table.relation.findLookupKey(key.Name)
	return hasIndex && !table.relation.isInherited && !column.virtual && areComparable(column, key)
}

// IsString reports whether the column's base type is a character type.
func (column Column) IsString() bool { return column.dataType.getClass().isString() }

// IsTime reports whether the column's base type is a date, a time or a timestamp.
func (column Column) IsTime() bool { return column.dataType.getClass() == classTime }

// ListEnumLabels returns nothing unless the column's base type is an enum.
func (column Column) ListEnumLabels() []string { return column.dataType.base.Labels }

// GetText returns the SQL for the column's value as text, in the row called alias.
func (column Column) GetText(alias string) string { return getText(column, alias) }
