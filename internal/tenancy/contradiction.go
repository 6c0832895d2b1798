package tenancy

import (
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// Contradiction is a rule that reads a column as the key of one table, while a foreign key makes it the key of another.
// Such a rule gives rows to the wrong tenant. A foreign key of only some partitions, which the file does not mention, is one too.
type Contradiction struct {
	Description, Remedy string
}

// tableColumn is a node of the graph of references.
type tableColumn struct {
	table  *Table
	column Column
}

// ListContradictions returns the rules that contradict a foreign key. They do not prevent LoadSchema,
// because a migration can add the foreign key at any time, and the fence must outlast that.
func (schema *Schema) ListContradictions() (contradictions []Contradiction) {
	for _, table := range schema.Tables {
		for index, rule := range table.alternatives {
			if constraint := schema.findContradictingConstraint(table, rule); constraint != nil {
				contradictions = append(contradictions, schema.describeContradiction(table, index, constraint))
			}
		}
	}
	return slices.Concat(contradictions, schema.partialKeys, schema.listUncopiedChildren(), schema.listCopyContradictions())
}

// getRuleTarget returns the column whose values the rule expects.
func (schema *Schema) getRuleTarget(rule *alternative) tableColumn {
	if rule.link != nil {
		return tableColumn{rule.link.Parent, rule.link.ParentColumn}
	}
	return tableColumn{schema.Root, schema.RootKey}
}

// findContradictingConstraint returns a foreign key on the rule's column, unless some foreign key or entry of `references` agrees with the rule.
func (schema *Schema) findContradictingConstraint(table *Table, rule *alternative) (constraint *Reference) {
	var expected []tableColumn
	for _, reference := range table.References {
		index := slices.Index(reference.Columns, rule.column)
		if index < 0 || reference.ForeignKey == nil && !reference.IsDeclared {
			continue
		}
		if expected == nil {
			expected = schema.listKeySources(schema.getRuleTarget(rule), rule)
		}
		actual := schema.listKeySources(tableColumn{reference.Parent, reference.ParentColumns[index]}, rule)
		if slices.ContainsFunc(actual, func(source tableColumn) bool { return slices.Contains(expected, source) }) {
			return nil
		}
		if constraint == nil && reference.ForeignKey != nil {
			constraint = reference
		}
	}
	return constraint
}

// listKeySources returns start and the columns from which its values come, by references and by rules other than ignored.
func (schema *Schema) listKeySources(start tableColumn, ignored *alternative) []tableColumn {
	sources := []tableColumn{start}
	for position := 0; position < len(sources); position++ {
		current := sources[position]
		for _, reference := range current.table.References {
			if index := slices.Index(reference.Columns, current.column); index >= 0 && (reference.ForeignKey != nil || reference.IsDeclared) {
				sources = sliceutil.AppendDistinct(sources, tableColumn{reference.Parent, reference.ParentColumns[index]})
			}
		}
		for _, rule := range current.table.alternatives {
			if rule != ignored && rule.column == current.column {
				sources = sliceutil.AppendDistinct(sources, schema.getRuleTarget(rule))
			}
		}
	}
	return sources
}

func (schema *Schema) describeContradiction(table *Table, ruleIndex int, constraint *Reference) Contradiction {
	rule := table.alternatives[ruleIndex]
	target := schema.getRuleTarget(rule)
	remedy := "correct the rule of " + table.Name.String()
	if len(constraint.Columns) == 1 && constraint.Parent.Kind == KindOwned {
		corrected := slices.Clone(table.alternatives)
		corrected[ruleIndex] = constraint.createAlternative()
		remedy = "write under tables: `" + table.formatRule(corrected) + "`"
	}
	confirmation := &Reference{Child: table, Parent: target.table, Columns: []Column{rule.column}, ParentColumns: []Column{target.column}, conditions: rule.conditions}
	return Contradiction{
		Description: fmt.Sprintf("the rule of %s reads column %s as %s.%s, which contradicts %s",
			table.Name, formatIdentifier(rule.column.Name), target.table.Name, formatIdentifier(target.column.Name), constraint),
		Remedy: remedy + "; if the column does name a row of both tables, add under references: `" + confirmation.FormatEntry() + "`",
	}
}
