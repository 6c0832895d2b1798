package tenancy

import (
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// bindReferences sets References and ReferencedBy. The tables' rules must be bound.
func (binder *binder) bindReferences() {
	rulesByChild := map[TableName][]referenceRule{}
	for _, rule := range binder.config.references {
		if root, isPartition := binder.catalog.partitionRoots[rule.child]; isPartition {
			binder.addError(rule.line, "table %s is a partition: name its root table %s in from", rule.child, root)
		}
		binder.checkTableCase(rule.child, rule.line)
		rulesByChild[rule.child] = append(rulesByChild[rule.child], rule)
	}
	for _, child := range binder.catalog.relations {
		for _, key := range child.listForeignKeys() {
			reference := child.findOrAddReference(binder.catalog.byName[key.Referenced.Name], key.Columns, key.ReferencedColumns, nil)
			if key.IsUnenforced {
				reference.IsDeclared = true
			} else if reference.ForeignKey == nil || key.Validated && !reference.ForeignKey.Validated {
				reference.ForeignKey = &key
			}
		}
		for _, link := range child.Parents {
			child.findOrAddReference(binder.catalog.byName[link.Parent.Name], []Column{link.Column}, []Column{link.ParentColumn}, link.conditions).Link = link
		}
		for _, rule := range listReferenceRules(child, rulesByChild) {
			binder.bindReferenceRule(child, rule)
		}
		child.References = slices.DeleteFunc(child.References, func(reference *Reference) bool { return binder.schema.GetTable(reference.Parent.Name) == nil })
		binder.schema.partialKeys = append(binder.schema.partialKeys, child.listPartialKeys(binder.schema)...)
		for _, reference := range child.References {
			reference.Parent.ReferencedBy = append(reference.Parent.ReferencedBy, reference)
		}
	}
}

// listReferenceRules returns the entries of child's inheritance ancestors, and then its own.
func listReferenceRules(child *relation, rulesByChild map[TableName][]referenceRule) (rules []referenceRule) {
	for _, ancestor := range child.inherits {
		rules = append(rules, listReferenceRules(ancestor, rulesByChild)...)
	}
	return append(rules, rulesByChild[child.Name]...)
}

func (binder *binder) bindReferenceRule(child *relation, rule referenceRule) {
	errorCount := len(binder.errorList)
	columns := binder.findColumns(child, rule.columns)
	if rule.parent == (TableName{}) {
		child.addOpaqueColumns(columns, binder.bindConditions(child, rule.when))
		return
	}
	if binder.catalog.byName[rule.parent] == nil && binder.config.tables[rule.parent] != nil {
		return // A later migration creates the parent; until then it has no rows.
	}
	parent := binder.findAncestor(rule.parent, "referenced", rule.line)
	if parent == nil {
		return
	}
	conditions, compared := binder.bindConditions(child, rule.when), binder.findColumns(parent, rule.compared)
	parentColumns := binder.findReferencedColumns(child, columns, parent, rule)
	if len(binder.errorList) > errorCount {
		return
	}
	reference := child.findOrAddReference(parent, columns, parentColumns, conditions)
	if reference.ForeignKey == nil && reference.Link == nil {
		for index, column := range columns {
			binder.checkComparable(rule.line, child, column, parent, parentColumns[index])
		}
		if _, isUnique := parent.findKeyWithin(parentColumns); !isUnique {
			binder.addError(rule.line, "table %s has no unique index on %s, so the reference does not identify one row", parent.Name, strings.Join(getColumnNames(parentColumns), ", "))
		}
	}
	reference.IsDeclared, reference.AllowsDangling = true, reference.AllowsDangling || rule.allowsDangling
	if rule.compared != nil {
		reference.ComparedColumns = compared
	}
}

// addOpaqueColumns binds an entry with `to: none`.
func (relation *relation) addOpaqueColumns(columns []Column, when conditions) {
	if len(when) == 0 {
		relation.OpaqueColumns = sliceutil.AppendDistinct(relation.OpaqueColumns, columns...)
	}
	for _, rule := range relation.alternatives {
		if slices.Contains(columns, rule.column) {
			rule.opaqueConditions = append(rule.opaqueConditions, when)
		}
	}
}

// findReferencedColumns returns the rule's key, or else that of the foreign key or parent rule on columns, or else the primary key.
func (binder *binder) findReferencedColumns(child *relation, columns []Column, parent *relation, rule referenceRule) []Column {
	if rule.key != nil {
		return binder.findColumns(parent, rule.key)
	}
	for _, existing := range child.References {
		if existing.Parent == parent.Table && slices.Equal(existing.Columns, columns) {
			return existing.ParentColumns
		}
	}
	if keys := parent.candidateKeys; len(keys) > 0 && keys[0].Primary && len(keys[0].columns) == len(columns) {
		return keys[0].columns
	}
	binder.addError(rule.line, "table %s has no primary key of %d columns: name the referenced columns with key", parent.Name, len(columns))
	return nil
}

func (binder *binder) findColumns(relation *relation, references []columnReference) []Column {
	return sliceutil.Map(references, func(reference columnReference) Column {
		column, _ := binder.findColumn(relation, reference)
		return column
	})
}

// findKeyWithin returns a unique index that finds one row by columns.
func (relation *relation) findKeyWithin(columns []Column) (candidateKey, bool) {
	for _, key := range relation.candidateKeys {
		if !slices.ContainsFunc(key.columns, func(column Column) bool { return !slices.Contains(columns, column) }) {
			return key, true
		}
	}
	return relation.findLookupKey(columns[0].Name)
}

// getEqualityOperator returns the operator of a unique index on column, or else that of its type.
func (relation *relation) getEqualityOperator(column Column) string {
	for _, key := range relation.candidateKeys {
		if index := slices.Index(key.columns, column); index >= 0 {
			return key.Operators[index]
		}
	}
	return column.GetOperator("=")
}

func (relation *relation) findOrAddReference(parent *relation, columns, parentColumns []Column, conditions conditions) *Reference {
	for _, existing := range relation.References {
		if existing.Parent == parent.Table && slices.Equal(existing.Columns, columns) && slices.Equal(existing.ParentColumns, parentColumns) &&
			existing.GetCondition("t") == conditions.getPredicate("t") {
			return existing
		}
	}
	added := &Reference{Child: relation.Table, Parent: parent.Table, Columns: columns, ParentColumns: parentColumns, ComparedColumns: parent.Columns, conditions: conditions}
	for index, column := range columns {
		added.pairs = append(added.pairs, &ParentLink{Column: column, ParentColumn: parentColumns[index], operator: parent.getEqualityOperator(parentColumns[index])})
	}
	relation.References = append(relation.References, added)
	return added
}
