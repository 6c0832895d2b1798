package tenancy

import (
	"slices"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// OwnerRule describes an owned table's rule by quoted names. The fence stores it, so that a new
// tenancy file can be compared with it after a migration has made the previous file unloadable.
type OwnerRule struct {
	// RootKey is empty except for the root table.
	RootKey                string             `json:"root_key,omitempty"`
	Alternatives           []OwnerAlternative `json:"alternatives"`
	HasFallbackDescendants bool               `json:"has_fallback_descendants"`
}

// OwnerAlternative is a `column` rule, or a `parent` rule if Parent is set.
type OwnerAlternative struct {
	Column       string           `json:"column"`
	Parent       string           `json:"parent,omitempty"`
	ParentColumn string           `json:"parent_column,omitempty"`
	Conditions   []OwnerCondition `json:"conditions,omitempty"`
}

// OwnerCondition is one entry of a `when` mapping.
type OwnerCondition struct {
	Column      string   `json:"column"`
	Values      []string `json:"values"`
	MatchesNull bool     `json:"matches_null"`
}

// GetOwnerRule returns the rule of table, or nil unless it is owned.
func (schema *Schema) GetOwnerRule(table *Table) *OwnerRule {
	if table.Kind != KindOwned {
		return nil
	}
	rule := &OwnerRule{HasFallbackDescendants: table.HasFallbackDescendants()}
	if table == schema.Root {
		rule.RootKey = schema.RootKey.Quote()
	}
	for _, bound := range table.alternatives {
		described := OwnerAlternative{Column: bound.column.Quote()}
		if bound.link != nil {
			described.Parent, described.ParentColumn = bound.link.Parent.Name.Quote(), bound.link.ParentColumn.Quote()
		}
		for _, term := range bound.conditions {
			described.Conditions = append(described.Conditions, OwnerCondition{term.column.Quote(), term.values, term.matchesNull})
		}
		rule.Alternatives = append(rule.Alternatives, described)
	}
	return rule
}

func (schema *Schema) addMissingRule(name TableName, rule *tableRule) {
	if rule.kind != KindOwned && rule.kind != KindShared {
		schema.MissingRules[name.Quote()] = []OwnerAlternative{}
	}
	for _, alternative := range rule.alternatives {
		described := OwnerAlternative{Column: pg.QuoteIdentifier(alternative.column.name)}
		if parent := alternative.parent; parent != nil {
			described.Parent = parent.table.Quote()
			if parent.key.name != "" {
				described.ParentColumn = pg.QuoteIdentifier(parent.key.name)
			}
		}
		for _, term := range alternative.when {
			described.Conditions = append(described.Conditions, OwnerCondition{pg.QuoteIdentifier(term.column.name), append([]string{}, term.values...), term.matchesNull})
		}
		schema.MissingRules[name.Quote()] = append(schema.MissingRules[name.Quote()], described)
	}
}

// FollowLabels gives the conditions of the alternative, whose columns must have their current names, the current labels of table.
// It returns false if a condition has lost all of its labels.
func (described OwnerAlternative) FollowLabels(table *Table) bool {
	for index := range described.Conditions {
		term := &described.Conditions[index]
		if columnIndex := slices.IndexFunc(table.Columns, func(column Column) bool { return column.Quote() == term.Column }); columnIndex >= 0 {
			term.Values = table.followLabels(table.Columns[columnIndex].Name, term.Values)
		}
	}
	return !slices.ContainsFunc(described.Conditions, func(term OwnerCondition) bool { return len(term.Values) == 0 && !term.MatchesNull })
}

// CanReassignRows reports whether next, which may be nil, can take a row from the tenant that rule gives it. Alternatives that are
// appended to an any_of only give unowned rows a tenant, unless a descendant row had passed over such a row to its own next alternative.
func (rule *OwnerRule) CanReassignRows(next *OwnerRule) bool {
	count := len(rule.Alternatives)
	return next == nil || len(next.Alternatives) < count ||
		!slices.EqualFunc(rule.Alternatives, next.Alternatives[:count], OwnerAlternative.isEqual) ||
		len(next.Alternatives) > count && (count == 0 || rule.HasFallbackDescendants)
}

// GetNewlyOwnedPredicate is true for the tenant's rows that the first previousCount alternatives do not give to it, also in an import.
func (table *Table) GetNewlyOwnedPredicate(alias string, tenant domain.TenantKey, previousCount int) string {
	previousOwner := newResolver(resolveImport, pg.QuoteLiteral(tenant)).resolveAlternatives(table, table.alternatives[:previousCount], alias)
	return joinAnd(table.GetOwnedPredicate(alias, tenant), previousOwner+" IS NULL")
}

func (described OwnerAlternative) isEqual(other OwnerAlternative) bool {
	return described.Column == other.Column && described.Parent == other.Parent && described.ParentColumn == other.ParentColumn &&
		slices.EqualFunc(described.Conditions, other.Conditions, func(left, right OwnerCondition) bool {
			return left.Column == right.Column && left.MatchesNull == right.MatchesNull && slices.Equal(left.Values, right.Values)
		})
}
