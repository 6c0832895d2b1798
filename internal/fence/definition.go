package fence

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/sliceutil"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// imageAlias stands for OLD or NEW in the expressions of a tableDefinition.
	imageAlias = "cellshift_image"
	nullArray  = "NULL::pg_catalog.text[]"
)

// variablePattern matches a column with the name of a variable in the function that evaluates UsualOwner.
var variablePattern = regexp.MustCompile(`"(root|tg_op|found|old|new|cellshift_\w*)"`)

// tableDefinition is the input of sql/trigger_function.sql.
type tableDefinition struct {
	referenceDefinition
	oldIDDefinition
	Name string `json:"name"`
	// IsShared is true if the rows have no owner.
	IsShared bool `json:"is_shared"`
	// IsLocal is true for a local or reference table, whose trigger only guards its references.
	IsLocal bool `json:"is_local,omitempty"`
	IsRoot  bool `json:"is_root,omitempty"`
	// HasQualifiedOwner is true if UsualOwner does not depend on search_path.
	HasQualifiedOwner bool `json:"has_qualified_owner,omitempty"`
	// Columns has the columns of this table that any definition reads.
	Columns     []string `json:"columns"`
	ColumnTypes []string `json:"column_types"`
	Ancestors   []uint32 `json:"ancestors"`
	// HasEnforcedAncestors is true if the table has a parent, and foreign keys enforce every link to its ancestors.
	HasEnforcedAncestors bool `json:"has_enforced_ancestors,omitempty"`
	// OwnerForeignKeys reference a row of the same tenant, so they never cascade from a neighbour.
	OwnerForeignKeys []string `json:"owner_foreign_keys"`
	// Rule is for CompareRules.
	Rule *tenancy.OwnerRule `json:"rule,omitempty"`

	// The following fields are SQL expressions.
	Owner string `json:"owner"`
	// UsualOwner is NULL or equals Owner, and can be cheaper. It is empty for an unassigned shared row and its descendants.
	UsualOwner string `json:"usual_owner"`
	// OwnerColumns is text that changes if a column that Owner reads changes.
	OwnerColumns string `json:"owner_columns"`
	IsDangling   string `json:"is_dangling"`
	Key          string `json:"key"`
	// Links has the values of LinkColumns.
	Links string `json:"links"`
	// Successor is NULL, or an array with the owner of a row that has a deleted row's link value.
	Successor string `json:"successor"`
	// LinkHashes has the hashes of Links, followed by their digests. It is absent if the table has no children.
	LinkHashes string `json:"link_hashes,omitempty"`
	// ParentOwners is the result of Table.GetParentOwnersExpression.
	ParentOwners string `json:"parent_owners,omitempty"`
	// Claimant is the result of Table.GetClaimantExpression.
	Claimant string `json:"claimant,omitempty"`

	// LinkColumns are the columns that children reference.
	LinkColumns  []string `json:"link_columns"`
	LinkEnforced []bool   `json:"link_enforced"`
	// HasFallbackDescendants makes a change of any tenant's row matter to the exporting tenants.
	HasFallbackDescendants bool `json:"has_fallback_descendants"`
}

// isFenced reports whether the table needs a trigger.
func isFenced(table *tenancy.Table) bool {
	return !isLocal(table) || len(tenancy.ListUnenforcedReferences(table.References)) > 0
}

func isLocal(table *tenancy.Table) bool {
	return table.Kind != tenancy.KindOwned && table.Kind != tenancy.KindShared
}

// encodeDefinition returns the JSON definition of a fenced table.
func encodeDefinition(schema *tenancy.Schema, table *tenancy.Table) string {
	links := listDistinctLinks(table)
	linkColumns, linkEnforced := make([]tenancy.Column, len(links)), make([]bool, len(links))
	for index, link := range links {
		linkColumns[index], linkEnforced[index] = link.ParentColumn, link.Enforced
	}
	definition := tableDefinition{
		Name:             table.Name.Quote(),
		IsShared:         table.Kind != tenancy.KindOwned,
		IsLocal:          isLocal(table),
		IsRoot:           table == schema.Root,
		Columns:          []string{},
		Ancestors:        appendAncestors([]uint32{}, table),
		OwnerForeignKeys: listOwnerForeignKeys(schema, table),
		Rule:             schema.GetOwnerRule(table),
		Owner:            "NULL::pg_catalog.text",
		IsDangling:       "false",
		Key:              formatValues(table.Key),
		Links:            formatValues(linkColumns),
		Successor:        formatSuccessor(table, links),
		LinkColumns:      formatEach(linkColumns, func(column tenancy.Column) string { return column.Name }),
		LinkEnforced:     linkEnforced,
	}
	if !definition.IsShared {
		definition.Owner, definition.IsDangling = table.GetFenceOwnerExpression(imageAlias), table.GetDanglingPredicate(imageAlias)
		definition.Claimant = table.GetClaimantExpression(imageAlias)
		definition.OwnerColumns = formatOwnerColumns(table.OwnerColumns)
		definition.LinkHashes, definition.ParentOwners = formatLinkHashes(links), table.GetParentOwnersExpression(imageAlias)
		definition.HasFallbackDescendants = table.HasFallbackDescendants()
		definition.HasEnforcedAncestors = len(table.Parents) > 0 && areLinksEnforced(table)
		definition.UsualOwner, definition.HasQualifiedOwner = formatUsualOwner(table)
	}
	if table.IsAssigned {
		definition.OwnerColumns = formatOwnerColumns(table.Key)
	}
	var referenceColumns, shiftedColumns []tenancy.Column
	var remappedTables []uint32
	definition.referenceDefinition, referenceColumns = defineReferences(table)
	definition.oldIDDefinition, shiftedColumns, remappedTables = defineOldIDs(table)
	definition.Referenced = sliceutil.AppendDistinct(definition.Referenced, remappedTables...)
	for _, column := range slices.Concat(table.OwnerColumns, table.Key, linkColumns, referenceColumns, shiftedColumns) {
		if !slices.Contains(definition.Columns, column.Name) {
			definition.Columns = append(definition.Columns, column.Name)
			definition.ColumnTypes = append(definition.ColumnTypes, column.Type)
		}
	}
	encoded, _ := json.Marshal(definition) // Strings, booleans and integers cannot fail.
	return string(encoded)
}

// listDistinctLinks returns one link per referenced column, Enforced if all links to it are.
func listDistinctLinks(table *tenancy.Table) []tenancy.ParentLink {
	var links []tenancy.ParentLink
	for _, link := range table.Children {
		index := slices.IndexFunc(links, func(other tenancy.ParentLink) bool { return other.ParentColumn.Name == link.ParentColumn.Name })
		if index < 0 {
			links = append(links, *link)
		} else {
			links[index].Enforced = links[index].Enforced && link.Enforced
		}
	}
	return links
}

func appendAncestors(ancestors []uint32, table *tenancy.Table) []uint32 {
	for _, link := range table.Parents {
		if !slices.Contains(ancestors, link.Parent.OID) {
			ancestors = appendAncestors(append(ancestors, link.Parent.OID), link.Parent)
		}
	}
	return ancestors
}

// areLinksEnforced also holds for a tree. Its rows can form a cycle without a tenant, but a tenant gets such
// rows only by a transfer, after which its cutover waits for their writers.
func areLinksEnforced(table *tenancy.Table, descendants ...*tenancy.Table) bool {
	return slices.Contains(descendants, table) || !slices.ContainsFunc(table.Parents, func(link *tenancy.ParentLink) bool {
		return !link.Enforced || !areLinksEnforced(link.Parent, append(descendants, table)...)
	})
}

func listOwnerForeignKeys(schema *tenancy.Schema, table *tenancy.Table) []string {
	names := []string{}
	if len(table.OwnerColumns) != 1 || len(table.Parents) > 1 {
		return names
	}
	parent, parentColumn := schema.Root, schema.RootKey
	if len(table.Parents) == 1 {
		parent, parentColumn = table.Parents[0].Parent, table.Parents[0].ParentColumn
	}
	for _, key := range table.ForeignKeys {
		if key.Referenced == parent && len(key.Columns) == 1 &&
			key.Columns[0].Name == table.OwnerColumns[0].Name && key.ReferencedColumns[0].Name == parentColumn.Name {
			names = append(names, key.Name)
		}
	}
	return names
}

// formatUsualOwner omits the search for an import's claim on an absent parent, if no later alternative could apply instead.
// Only a plain column of the row or of its parent needs no unqualified operator, function or cast.
func formatUsualOwner(table *tenancy.Table) (owner string, isQualified bool) {
	owner = table.GetOwnerExpression(imageAlias)
	switch marked := table.GetMarkedOwnerExpression(imageAlias); {
	case marked != "":
		return marked, false
	case strings.Contains(owner, "COALESCE"):
		return table.GetFenceOwnerExpression(imageAlias), false
	case strings.Contains(owner, "CASE") || !hasPlainOwnerColumn(table):
		return owner, false
	case len(table.Parents) == 0:
		return owner, true
	}
	link := table.Parents[0]
	hasCast := link.Column.GetBaseType() != link.ParentColumn.GetBaseType() && (!link.Column.IsInteger() || !link.ParentColumn.IsInteger())
	if hasCast || len(link.Parent.Parents) > 0 || !hasPlainType(link.ParentColumn) || !hasPlainOwnerColumn(link.Parent) || variablePattern.MatchString(owner) {
		return owner, false
	}
	// After a rename, alias.column would call a function of that name in the caller's search_path.
	return strings.ReplaceAll(owner, `cellshift_parent_1."`, `"`), true
}

func hasPlainOwnerColumn(table *tenancy.Table) bool {
	return len(table.OwnerColumns) == 1 && hasPlainType(table.OwnerColumns[0])
}

// hasPlainType reports whether the column has a built-in type whose text depends on no setting.
func hasPlainType(column tenancy.Column) bool {
	name, _, _ := strings.Cut(strings.TrimPrefix(column.Type, "pg_catalog."), "(")
	return !strings.HasSuffix(column.Type, "]") &&
		slices.Contains([]string{"smallint", "integer", "bigint", "numeric", "uuid", "text", "character varying"}, name)
}

func qualifyColumn(column tenancy.Column) string { return imageAlias + "." + column.Quote() }

// formatValues returns a text array of the columns' values.
func formatValues(columns []tenancy.Column) string {
	return "ARRAY[" + formatList(columns, func(column tenancy.Column) string {
		if hasPlainType(column) {
			return qualifyColumn(column) + `::pg_catalog.text COLLATE pg_catalog."default"`
		}
		return "cellshift.format_value(" + qualifyColumn(column) + `) COLLATE pg_catalog."default"`
	}) + "]::pg_catalog.text[]"
}

func formatOwnerColumns(columns []tenancy.Column) string {
	if len(columns) == 1 {
		return qualifyColumn(columns[0]) + "::pg_catalog.text"
	}
	return "ROW(" + formatList(columns, qualifyColumn) + ")::pg_catalog.text"
}

func formatLinkHashes(links []tenancy.ParentLink) string {
	if len(links) == 0 {
		return ""
	}
	return "ARRAY[" + formatList(links, func(link tenancy.ParentLink) string {
		return link.GetKeyHashExpression(qualifyColumn(link.ParentColumn))
	}) + ", " + formatList(links, func(link tenancy.ParentLink) string {
		return link.GetKeyDigestExpression(qualifyColumn(link.ParentColumn))
	}) + "]"
}

func formatSuccessor(table *tenancy.Table, links []tenancy.ParentLink) string {
	const alias = "cellshift_successor"
	if len(links) == 0 {
		return nullArray
	}
	return "COALESCE(" + formatList(links, func(link tenancy.ParentLink) string {
		link.Column = link.ParentColumn // The copy compares the referenced column with itself.
		return fmt.Sprintf("(SELECT ARRAY[%s] FROM %s AS %s WHERE %s LIMIT 1)",
			table.GetOwnerExpression(alias), table.GetRelation(), alias, link.GetJoinCondition(imageAlias, alias))
	}) + ")"
}
