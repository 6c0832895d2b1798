package fence

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// rowAlias stands for OLD or NEW in a template.
const rowAlias = tenancy.TemplateRow

// tableDefinition is the input of sql/trigger_function.sql.
type tableDefinition struct {
	Name string `json:"name"`
	// IsShared is true if the rows have no owner.
	IsShared bool `json:"is_shared"`
	// IsLocal is true for a table that does not move, whose trigger only has the guard of sql/boundary.sql.
	IsLocal     bool `json:"is_local,omitempty"`
	IsReference bool `json:"is_reference,omitempty"`
	IsRoot      bool `json:"is_root,omitempty"`
	IsImmutable bool `json:"is_immutable,omitempty"`
	// CopiesAllRows is the result of Table.CopiesAllRows.
	CopiesAllRows bool `json:"copies_all_rows,omitempty"`
	// IsOwnedByAssignment is the result of Table.IsOwnedByAssignment.
	IsOwnedByAssignment bool `json:"is_owned_by_assignment,omitempty"`
	// HasUniqueAssignmentKey is true for an assigned table in which an assignment names at most one row.
	HasUniqueAssignmentKey bool `json:"has_unique_assignment_key,omitempty"`

	// Columns has the columns of this table that any definition reads.
	Columns          []string `json:"columns"`
	ColumnTypes      []string `json:"column_types"`
	OwnerColumnNames []string `json:"owner_column_names"`
	KeyColumnNames   []string `json:"key_column_names"`
	// TypeOIDs has the types of Columns that are not built in. A migration can replace one and keep its name.
	TypeOIDs []uint32 `json:"type_oids,omitempty"`
	// EnumTypes has the base types of Columns that are enums. A migration can rename one, or one of its labels.
	EnumTypes []tenancy.EnumType `json:"enum_types,omitempty"`
	// LinkColumns are the columns that children reference.
	LinkColumns  []string `json:"link_columns"`
	LinkEnforced []bool   `json:"link_enforced"`
	// RecordedName is the table's name in cellshift.detached_parent. It is absent if foreign keys let no descendant outlive its parent.
	RecordedName string `json:"recorded_name,omitempty"`
	// ZonedKeySpace is the key space of the only link column, if that is an integer with a unique index.
	ZonedKeySpace string `json:"zoned_key_space,omitempty"`

	// Rule is for CompareRules.
	Rule *tenancy.OwnerRule `json:"rule,omitempty"`
	// Chain is the result of Table.GetChain. It is empty for a plain column rule, and nil if the rule is no chain.
	Chain []chainStep `json:"chain,omitzero"`
	// LinkChain leads from a value of the only link column to the tenant of its row. It is nil if no chain does.
	LinkChain []chainStep `json:"link_chain,omitempty"`
	// RootLinks is the result of Schema.ListRootLinks.
	RootLinks []rootLink `json:"root_links,omitempty"`
	Ancestors []uint32   `json:"ancestors"`
	// Referenced has the tables that the guards of references and old IDs read.
	Referenced         []uint32            `json:"referenced,omitempty"`
	CrossingReferences []crossingReference `json:"crossing_references,omitempty"`
	// ReferenceChains has an element for each of CrossingReferences, or is nil if one of them is no chain.
	ReferenceChains []referenceChain `json:"reference_chains,omitempty"`
	// HasEnforcedAncestors is true if the table has a parent, and foreign keys enforce every link to its ancestors.
	HasEnforcedAncestors bool `json:"has_enforced_ancestors,omitempty"`
	// HasFallbackDescendants makes a change of any tenant's row matter to the exporting tenants.
	HasFallbackDescendants bool `json:"has_fallback_descendants"`
	// CanFallBack is true if a row can get its tenant from a later alternative because an ancestor is absent or has none.
	CanFallBack bool `json:"can_fall_back,omitempty"`
	// OwnerForeignKeys reference a row of the same tenant, so they never cascade from a neighbour.
	OwnerForeignKeys []string `json:"owner_foreign_keys"`

	Templates expressionTemplates `json:"templates"`
	Operands  tenancy.Operands    `json:"operands"`
}

// expressionTemplates are format strings over the definition's Operands. Each yields an SQL expression for one row.
type expressionTemplates struct {
	referenceTemplates
	boundaryTemplates
	oldIDTemplates
	Owner string `json:"owner"`
	// UsualOwner is NULL or equals Owner, and can be cheaper. It is the empty string for an unassigned
	// shared row and its descendants. The template is absent for a chain.
	UsualOwner string `json:"usual_owner,omitempty"`
	// OwnerColumns is text that changes if a column that Owner reads changes.
	OwnerColumns string `json:"owner_columns,omitempty"`
	// OwnerValues is an array of those columns' values. It is absent if the table has no parent.
	OwnerValues string `json:"owner_values,omitempty"`
	// HasUnknownOwner is true if Owner has read an outdated edge, or has fallen back from an absent parent. It is absent if the table has no parent.
	HasUnknownOwner string `json:"has_unknown_owner,omitempty"`
	IsDangling      string `json:"is_dangling"`
	Key             string `json:"key"`
	// KeyValue is the only element of Key. It is absent if there are more or none.
	KeyValue string `json:"key_value,omitempty"`
	// Links has the values of LinkColumns.
	Links string `json:"links"`
	// Successor is NULL, or an array with the owner of a row that has a deleted row's link value.
	Successor string `json:"successor"`
	// HasSuccessor is true if Successor is not NULL. Like LinkHashes, it is absent if the table has no children.
	HasSuccessor string `json:"has_successor,omitempty"`
	// LinkHashes has the hashes of Links, followed by their digests.
	LinkHashes string `json:"link_hashes,omitempty"`
	// LocksZone is true if it has locked a key zone that has the link value. It is absent without ZonedKeySpace.
	LocksZone string `json:"locks_zone,omitempty"`
	// ParentOwners is the result of Table.GetParentOwnersTemplate.
	ParentOwners string `json:"parent_owners,omitempty"`
	// ParentDigests is the result of Table.GetParentDigestsTemplate.
	ParentDigests string `json:"parent_digests,omitempty"`
	// Claimant is the result of Table.GetClaimantTemplate.
	Claimant string `json:"claimant,omitempty"`
}

// chainStep is a tenancy.ChainStep by its names.
type chainStep struct {
	Relation    string `json:"relation"`
	Key         string `json:"key"`
	OwnerColumn string `json:"owner_column"`
}

func describeChain(steps []tenancy.ChainStep) []chainStep {
	return sliceutil.Map(steps, func(step tenancy.ChainStep) chainStep {
		return chainStep{step.Table.GetRelation(), step.Key.Name, step.OwnerColumn.Name}
	})
}

// rootLink is a foreign key from Column of the table Child to ParentColumn of Parent. The tables' names are quoted.
type rootLink struct {
	Child        string `json:"child"`
	Column       string `json:"column"`
	Parent       string `json:"parent"`
	ParentColumn string `json:"parent_column"`
}

// isFenced reports whether the table needs a trigger.
func isFenced(table *tenancy.Table) bool {
	return !isLocal(table) || table.Kind == tenancy.KindReference || len(tenancy.ListCrossingReferences(table.References)) > 0
}

func isLocal(table *tenancy.Table) bool {
	return table.Kind != tenancy.KindOwned && table.Kind != tenancy.KindShared
}

// encodeDefinition returns the JSON definition of a fenced table.
func encodeDefinition(schema *tenancy.Schema, table *tenancy.Table) string {
	links := listDistinctLinks(table)
	linkColumns := sliceutil.Map(links, func(link tenancy.ParentLink) tenancy.Column { return link.ParentColumn })
	definition := &tableDefinition{
		Name:                table.Name.Quote(),
		IsShared:            table.Kind != tenancy.KindOwned,
		IsLocal:             isLocal(table),
		IsReference:         table.Kind == tenancy.KindReference,
		IsRoot:              table == schema.Root,
		IsImmutable:         table.Sharing == tenancy.SharingImmutable,
		CopiesAllRows:       table.CopiesAllRows(),
		IsOwnedByAssignment: table.IsOwnedByAssignment(),
		Columns:             []string{},
		OwnerColumnNames:    []string{},
		KeyColumnNames:      listNames(table.Key),
		LinkColumns:         listNames(linkColumns),
		LinkEnforced:        sliceutil.Map(links, func(link tenancy.ParentLink) bool { return link.Enforced }),
		Rule:                schema.GetOwnerRule(table),
		Ancestors:           appendAncestors([]uint32{}, table),
		OwnerForeignKeys:    listOwnerForeignKeys(schema, table),
		Operands:            tenancy.Operands{},
	}
	compile := definition.Operands.Compile
	definition.Templates = expressionTemplates{
		Owner:      "NULL::pg_catalog.text",
		IsDangling: "false",
		Key:        compile(formatValues(table.Key, rowAlias)),
		Links:      compile(formatValues(linkColumns, rowAlias)),
		Successor:  "NULL::pg_catalog.text[]",
	}
	if len(table.Key) == 1 {
		definition.Templates.KeyValue = compile(formatValue(table.Key[0], rowAlias))
	}
	definition.addColumns(slices.Concat(table.OwnerColumns, table.Key, linkColumns)...)
	if !definition.IsShared {
		definition.addOwner(schema, table)
		definition.addLinks(table, links)
	}
	definition.addReferences(table)
	definition.addBoundary(table)
	definition.addOldIDs(table)
	encoded, _ := json.Marshal(definition) // Strings, booleans and integers cannot fail.
	return string(encoded)
}

func (definition *tableDefinition) addColumns(columns ...tenancy.Column) {
	for _, column := range columns {
		if !slices.Contains(definition.Columns, column.Name) {
			definition.Columns = append(definition.Columns, column.Name)
			definition.ColumnTypes = append(definition.ColumnTypes, column.Type)
			if oid, isBuiltIn := column.GetTypeOID(); !isBuiltIn {
				definition.TypeOIDs = append(definition.TypeOIDs, oid)
			}
			if enumType, isEnum := column.GetEnumType(); isEnum {
				definition.EnumTypes = sliceutil.AppendDistinct(definition.EnumTypes, enumType)
			}
		}
	}
}

// addOwner describes how a row of an owned table finds its tenant.
func (definition *tableDefinition) addOwner(schema *tenancy.Schema, table *tenancy.Table) {
	templates, compile := &definition.Templates, definition.Operands.Compile
	ownerColumns := table.OwnerColumns
	if table.IsAssigned {
		ownerColumns = table.Key
	}
	definition.OwnerColumnNames, templates.OwnerColumns = listNames(ownerColumns), compile(formatOwnerColumns(ownerColumns))
	templates.Owner, templates.IsDangling = compile(table.GetFenceOwnerTemplate()), compile(table.GetDanglingTemplate())
	templates.Claimant, templates.ParentOwners = compile(table.GetClaimantTemplate()), compile(table.GetParentOwnersTemplate())
	templates.ParentDigests = compile(table.GetParentDigestsTemplate())
	if len(table.Parents) > 0 {
		templates.OwnerValues = compile(formatValues(ownerColumns, rowAlias))
		templates.HasUnknownOwner = compile(formatUnknownOwner(table))
	}
	definition.HasFallbackDescendants, definition.CanFallBack = table.HasFallbackDescendants(), canFallBack(table) || table.CanFallBackFromPresentParent()
	definition.HasEnforcedAncestors = len(table.Parents) > 0 && areLinksEnforced(table)
	definition.RootLinks = sliceutil.Map(schema.ListRootLinks(table), func(link *tenancy.ParentLink) rootLink {
		return rootLink{link.Child.Name.Quote(), link.Column.Name, link.Parent.Name.Quote(), link.ParentColumn.Name}
	})
	switch steps, isChain := table.GetChain(); {
	case isChain:
		definition.Chain = describeChain(steps)
	case table.GetMarkedOwnerTemplate() != "":
		templates.UsualOwner = compile(table.GetMarkedOwnerTemplate())
	case len(definition.Rule.Alternatives) > 1:
		templates.UsualOwner = templates.Owner // An import's claim on an absent parent precedes a later alternative.
	default:
		templates.UsualOwner = compile(table.GetOwnerTemplate(rowAlias))
	}
}

func formatUnknownOwner(table *tenancy.Table) string {
	if !canFallBack(table) && !table.CanFallBackFromPresentParent() {
		return table.GetReplacedAncestorTemplate()
	}
	condition := "cellshift.uses_transaction_snapshot() AND " + table.GetReplacedAncestorTemplate()
	if canFallBack(table) {
		condition += fmt.Sprintf(" OR %s AND %s IS NOT NULL", table.GetDanglingTemplate(), table.GetOwnerTemplate(rowAlias))
	}
	// The parent can be deleted or lose its tenant before the row commits, and a mover's listing of its subtree then lacks the row.
	if owners := table.GetFallbackOwnersTemplate(); owners != "" {
		condition += " OR cellshift.includes_exporting_tenant(" + owners + ")"
	}
	return "(" + condition + ")"
}

// canFallBack reports whether a later alternative can apply to a row, or to one of its ancestors, because a row above that is absent.
func canFallBack(table *tenancy.Table, descendants ...*tenancy.Table) bool {
	return !slices.Contains(descendants, table) && slices.ContainsFunc(table.Parents, func(link *tenancy.ParentLink) bool {
		return link.HasFallback() && (!link.Enforced || !areLinksEnforced(link.Parent)) || canFallBack(link.Parent, append(descendants, table)...)
	})
}

// addLinks describes the keys that the children of an owned table name.
func (definition *tableDefinition) addLinks(table *tenancy.Table, links []tenancy.ParentLink) {
	const alias = "cellshift_successor"
	if len(links) == 0 {
		return
	}
	formatSuccessors := func(selectList string) string {
		return "COALESCE(" + formatList(links, func(link tenancy.ParentLink) string {
			link.Column = link.ParentColumn // The copy compares the referenced column with itself.
			return fmt.Sprintf("(SELECT %s FROM %s AS %s WHERE %s LIMIT 1)", selectList, table.GetRelationTemplate(), alias, link.GetJoinCondition(rowAlias, alias))
		}) + ")"
	}
	templates, compile := &definition.Templates, definition.Operands.Compile
	templates.Successor = compile(formatSuccessors("ARRAY[" + table.GetOwnerTemplate(alias) + "]"))
	templates.HasSuccessor = compile(formatSuccessors("true"))
	if hasUnenforcedDescendant(table) {
		definition.RecordedName = table.Name.String()
	}
	if len(links) == 1 {
		definition.LinkChain = describeChain(table.GetKeyChain(links[0].ParentColumn, links[0].ParentColumn))
	}
	if link := links[0]; len(links) == 1 && link.ParentColumn.IsInteger() && link.HasUniqueParent() {
		definition.ZonedKeySpace = link.GetKeySpace()
		templates.LocksZone = compile(fmt.Sprintf("cellshift.lock_zone('%s', %s::bigint)", definition.ZonedKeySpace, qualifyColumn(link.ParentColumn)))
	}
	hashes, digests := make([]string, len(links)), make([]string, len(links))
	for index, link := range links {
		hashes[index], digests[index] = link.GetKeyHashTemplates()
	}
	templates.LinkHashes = compile("ARRAY[" + strings.Join(slices.Concat(hashes, digests), ", ") + "]")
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
// rows only by the end of an edge, after which its cutover waits for their writers.
func areLinksEnforced(table *tenancy.Table, descendants ...*tenancy.Table) bool {
	return slices.Contains(descendants, table) || !slices.ContainsFunc(table.Parents, func(link *tenancy.ParentLink) bool {
		return !link.Enforced || !areLinksEnforced(link.Parent, append(descendants, table)...)
	})
}

func hasUnenforcedDescendant(table *tenancy.Table, ancestors ...*tenancy.Table) bool {
	return !slices.Contains(ancestors, table) && slices.ContainsFunc(table.Children, func(link *tenancy.ParentLink) bool {
		return !link.Enforced || detachesChildren(link) || hasUnenforcedDescendant(link.Child, append(ancestors, table)...)
	})
}

// detachesChildren reports whether the children of link survive the deletion of their parent by a foreign key's action.
func detachesChildren(link *tenancy.ParentLink) bool {
	return slices.ContainsFunc(link.Child.ForeignKeys, func(key tenancy.ForeignKey) bool {
		return key.Referenced == link.Parent && slices.Contains(key.Columns, link.Column) && (key.OnDelete == tenancy.ActionSetNull || key.OnDelete == tenancy.ActionSetDefault)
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

func listNames(columns []tenancy.Column) []string {
	return sliceutil.Map(columns, func(column tenancy.Column) string { return column.Name })
}

func qualifyColumn(column tenancy.Column) string { return column.Qualify(rowAlias) }

// formatValues returns a text array of the columns' values in the row called alias.
func formatValues(columns []tenancy.Column, alias string) string {
	return "ARRAY[" + formatList(columns, func(column tenancy.Column) string { return formatValue(column, alias) }) + "]::pg_catalog.text[]"
}

func formatValue(column tenancy.Column, alias string) string {
	if column.HasPlainType() {
		return column.Qualify(alias) + `::pg_catalog.text COLLATE pg_catalog."default"`
	}
	return "cellshift.format_value(" + column.Qualify(alias) + `) COLLATE pg_catalog."default"`
}

func formatOwnerColumns(columns []tenancy.Column) string {
	if len(columns) == 1 {
		return qualifyColumn(columns[0]) + "::pg_catalog.text"
	}
	return "ROW(" + formatList(columns, qualifyColumn) + ")::pg_catalog.text"
}
