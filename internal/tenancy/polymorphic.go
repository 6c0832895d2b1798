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

// ListPolymorphicKeys omits a column that an entry of `references` declares for all types.
func (schema *Schema) ListPolymorphicKeys() (keys []PolymorphicKey) {
	for _, table := range schema.Tables {
		keys = append(keys, table.listPolymorphicKeys()...)
	}
	return keys
}

func (table *Table) listPolymorphicKeys() (keys []PolymorphicKey) {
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
	return keys
}

// listDeclaredConditions returns the conditions of the rules and of the entries of `references` for the key's column.
func (key PolymorphicKey) listDeclaredConditions() []conditions {
	declared := key.Table.listExemptions()
	for _, rule := range key.Table.alternatives {
		if rule.column == key.Column {
			declared = append(declared, rule.conditions)
		}
	}
	return declared
}

// GetUndeclaredPredicate is true if the row has the key, with a type that no rule and no entry of `references` covers.
func (key PolymorphicKey) GetUndeclaredPredicate(alias string) string {
	return joinAnd(key.Column.Qualify(alias)+" IS NOT NULL", key.TypeColumn.Qualify(alias)+" IS NOT NULL", negateConditions(key.listDeclaredConditions(), alias))
}

// IsTypeDeclared is true only if GetUndeclaredPredicate is false for every row of the type typeName.
func (key PolymorphicKey) IsTypeDeclared(typeName string) bool {
	return slices.ContainsFunc(key.listDeclaredConditions(), func(declared conditions) bool {
		return len(declared) == 1 && declared[0].column == key.TypeColumn && slices.Contains(declared[0].values, typeName)
	})
}

// FormatOpaqueEntry returns the item of `references` under which rows of the type typeName may lack a tenant.
func (key PolymorphicKey) FormatOpaqueEntry(typeName string) string {
	return key.Table.formatOpaqueEntry(key.Column, key.selectType(typeName))
}

func (key PolymorphicKey) selectType(typeName string) conditions {
	return conditions{{column: key.TypeColumn, values: []string{typeName}}}
}

// GuessReference returns the reference that rows of the type typeName imply, if it is
// the name of an owned table, as Ci::Build is of ci_builds or builds. Otherwise it returns nil.
func (schema *Schema) GuessReference(key PolymorphicKey, typeName string) *Reference {
	segments := strings.FieldsFunc(typeName, func(character rune) bool { return strings.ContainsRune(`:\./`, character) })
	for index := range segments {
		names := listPluralForms(foldName(strings.Join(segments[index:], "")))
		for _, parent := range schema.Tables {
			if parent.Kind == KindOwned && !parent.IsOwnedByAssignment() && len(parent.Key) == 1 && areComparable(key.Column, parent.Key[0]) && slices.Contains(names, foldName(parent.Name.Name)) {
				return &Reference{Child: key.Table, Parent: parent, Columns: []Column{key.Column}, ParentColumns: parent.Key, conditions: key.selectType(typeName)}
			}
		}
	}
	return nil
}

// FormatRuleWithType returns the entry of `tables` that has the result of GuessReference as its last parent.
// At that position it changes no row's tenant, so it can be applied during a move.
func (reference *Reference) FormatRuleWithType() string {
	return reference.Child.formatRule(append(slices.Clone(reference.Child.alternatives), reference.createAlternative()))
}
