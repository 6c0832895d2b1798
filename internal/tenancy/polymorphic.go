package tenancy

import (
	"slices"
	"strings"
)

// PolymorphicKey is a column whose table depends on TypeColumn, and through which its rows have an owner.
type PolymorphicKey struct {
	Table              *Table
	Column, TypeColumn Column
}

// HasOtherOwner reports whether a row can have a tenant although no rule follows the key for its type.
func (key PolymorphicKey) HasOtherOwner() bool {
	return slices.ContainsFunc(key.Table.alternatives, func(rule *alternative) bool {
		return rule.link == nil || rule.column != key.Column && !rule.link.Parent.IsAssigned
	})
}

// ListPolymorphicKeys omits a column that an entry of `references` declares for all types.
func (schema *Schema) ListPolymorphicKeys() (keys []PolymorphicKey) {
	for _, table := range schema.Tables {
		for _, rule := range table.alternatives {
			if len(rule.conditions) != 1 {
				continue
			}
			key := PolymorphicKey{table, rule.column, rule.conditions[0].column}
			isName := key.TypeColumn.IsString() || len(key.TypeColumn.ListEnumLabels()) > 0
			if isName && !slices.Contains(keys, key) && table.isColumnUnresolved(key.Column.Name) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// FindUndeclaredType returns the reference that rows of the type typeName imply, if it is
// the name of an owned table, as Ci::Build is of ci_builds or builds, and nothing declares it.
func (schema *Schema) FindUndeclaredType(key PolymorphicKey, typeName string) *Reference {
	implied := conditions{{column: key.TypeColumn, values: []string{typeName}}}
	// conditions.excludes does not decide for a citext or char column, whose different constants can be equal.
	namesOtherTypes := func(declared condition) bool {
		return declared.column == key.TypeColumn && !slices.ContainsFunc(declared.values, func(value string) bool { return strings.EqualFold(strings.TrimRight(value, " "), typeName) })
	}
	if slices.ContainsFunc(key.Table.References, func(declared *Reference) bool {
		return slices.Contains(declared.Columns, key.Column) && !declared.conditions.excludes(implied) && !slices.ContainsFunc(declared.conditions, namesOtherTypes)
	}) {
		return nil
	}
	segments := strings.FieldsFunc(typeName, func(character rune) bool { return strings.ContainsRune(`:\./`, character) })
	for index := range segments {
		names := listPluralForms(foldName(strings.Join(segments[index:], "")))
		for _, parent := range schema.Tables {
			if parent.Kind == KindOwned && !parent.IsOwnedByAssignment() && len(parent.Key) == 1 && areComparable(key.Column, parent.Key[0]) && slices.Contains(names, foldName(parent.Name.Name)) {
				return &Reference{Child: key.Table, Parent: parent, Columns: []Column{key.Column}, ParentColumns: parent.Key, conditions: implied}
			}
		}
	}
	return nil
}

// FormatRuleWithType returns the entry of `tables` that has the result of FindUndeclaredType as its last parent.
// At that position it changes no row's tenant, so it can be applied during a move.
func (reference *Reference) FormatRuleWithType() string {
	return reference.Child.formatRule(append(slices.Clone(reference.Child.alternatives), reference.createAlternative()))
}
