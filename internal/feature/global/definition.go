package global

import (
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// The aliases of a reference's two rows.
const (
	childAlias  = "cellshift_child"
	parentAlias = "cellshift_parent"
)

// definition is what a mover needs to know of a table's rule. It is stored in the cell,
// so that replication continues while a migration has outdated the tenancy file.
type definition struct {
	// Relation is the table as its references name it.
	Relation string      `json:"relation"`
	Key      []keyColumn `json:"key"`
	// Referrers lead here from tables that are not global.
	Referrers []reference `json:"referrers"`
	// ForeignKeys are the table's own, and Parents the validated ones.
	ForeignKeys []reference `json:"foreign_keys"`
	Parents     []reference `json:"parents"`
	// DeferrableIndexes are the constraints that replica role does not check, besides Parents.
	DeferrableIndexes []tenancy.UniqueIndex `json:"deferrable_indexes"`
	// Name is the table's quoted name, and Function that of its triggers' function. Only the home has them, for its event triggers.
	Name     string `json:"name,omitempty"`
	Function string `json:"function,omitempty"`
}

type keyColumn struct {
	Name     string `json:"name"`
	Type     string `json:"type"`
	Operator string `json:"operator"`
}

// reference is a tenancy.Reference by its SQL. Relation is the table at its other end.
type reference struct {
	Description string `json:"description"`
	Relation    string `json:"relation"`
	Join        string `json:"join"`
	// NamingPredicate is true for a child row that names a parent.
	NamingPredicate string `json:"naming_predicate"`
}

// ListTables returns the global tables of schema.
func ListTables(schema *tenancy.Schema) []*tenancy.Table {
	return slices.DeleteFunc(slices.Clone(schema.Tables), func(table *tenancy.Table) bool { return table.Kind != tenancy.KindGlobal })
}

func newDefinition(table *tenancy.Table, triggers ...trigger) definition {
	describe := func(origin *tenancy.Reference, other *tenancy.Table) reference {
		return reference{origin.String(), other.GetRelation(), origin.GetJoinCondition(childAlias, parentAlias), origin.GetNamingPredicate(childAlias)}
	}
	result := definition{Relation: table.GetRelation(), DeferrableIndexes: slices.DeleteFunc(slices.Clone(table.UniqueIndexes), func(index tenancy.UniqueIndex) bool { return !index.Deferrable })}
	if index := slices.IndexFunc(triggers, func(candidate trigger) bool { return candidate.name == logTriggerName }); index >= 0 {
		result.Name, result.Function = table.Name.Quote(), triggers[index].getFunctionName()
	}
	for _, column := range listKeyColumns(table) {
		result.Key = append(result.Key, keyColumn{column.Name, column.GetBaseType(), column.GetOperator("=")})
	}
	for _, origin := range listReferrers(table) {
		result.Referrers = append(result.Referrers, describe(origin, origin.Child))
	}
	for _, origin := range table.References {
		if origin.ForeignKey != nil {
			result.ForeignKeys = append(result.ForeignKeys, describe(origin, origin.Parent))
		}
		if origin.IsValidated() {
			result.Parents = append(result.Parents, describe(origin, origin.Parent))
		}
	}
	return result
}

// listKeyColumns includes the identity columns, which no UPDATE could replicate.
func listKeyColumns(table *tenancy.Table) []tenancy.Column {
	return sliceutil.AppendDistinct(slices.Clone(table.Key), slices.DeleteFunc(slices.Clone(table.Columns), func(column tenancy.Column) bool { return !column.Identity })...)
}

// listReferrers returns the references to a global table from rows of which the home may know nothing.
func listReferrers(table *tenancy.Table) []*tenancy.Reference {
	return slices.DeleteFunc(slices.Clone(table.ReferencedBy), func(origin *tenancy.Reference) bool {
		return origin.Child.Kind == tenancy.KindGlobal || origin.AllowsDangling && origin.ForeignKey == nil
	})
}

// CheckSchema returns an error for the first global table of schema that cannot be replicated.
func CheckSchema(schema *tenancy.Schema) error {
	for _, table := range ListTables(schema) {
		if err := checkTable(table); err != nil {
			return err
		}
	}
	return nil
}

func checkTable(table *tenancy.Table) error {
	switch {
	case !table.KeyIsUnique:
		return fmt.Errorf("global table %s has no primary key, and no unique index on NOT NULL columns", table.Name)
	case table.Unlogged:
		return fmt.Errorf("global table %s is unlogged, so a crash would empty it on one cell: run ALTER TABLE ... SET LOGGED", table.Name)
	}
	for _, origin := range table.References {
		if kind := origin.Parent.Kind; origin.ForeignKey != nil && kind != tenancy.KindGlobal && kind != tenancy.KindReference {
			return fmt.Errorf("%s leads from a global table to rows that only one cell has: declare %s `global` too, or drop the foreign key", origin, origin.Parent.Name)
		}
	}
	return nil
}
