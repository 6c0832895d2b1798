package tenancy

import (
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// SharedOptions declares what a move does with the rows of a shared table that the tenant does not reference.
type SharedOptions struct {
	// CopiesOnlyReferencedRows is `copy: referenced`, for an immutable table.
	CopiesOnlyReferencedRows bool
	// LeavesUnreferencedRows is `unreferenced: stay`, for an assigned table.
	LeavesUnreferencedRows bool
}

// parseSharedOptions reads copy and unreferenced. rule must have its kind and sharing.
func (parser *parser) parseSharedOptions(values fields, subject string, rule *tableRule) {
	if node := values["copy"]; node != nil {
		rule.options.CopiesOnlyReferencedRows = node.Value == "referenced"
		if rule.sharing != SharingImmutable {
			parser.addError(node.Line, "%s has copy, which needs `kind: shared, immutable: true`", subject)
		} else if node.Value != "all" && node.Value != "referenced" {
			parser.addError(node.Line, "invalid copy %q in %s: expected all or referenced", node.Value, subject)
		}
	}
	if node := values["unreferenced"]; node != nil {
		rule.options.LeavesUnreferencedRows = true
		if !rule.isAssigned() {
			parser.addError(node.Line, "%s has unreferenced, which needs `kind: shared` without immutable", subject)
		} else if node.Value != "stay" {
			parser.addError(node.Line, "invalid unreferenced %q in %s: expected stay", node.Value, subject)
		}
	}
}

// amendRule reads a further entry of a table. It may only have copy or unreferenced, so that those can be appended to a file.
func (parser *parser) amendRule(entry mappingEntry, name TableName, rule *tableRule) {
	if content := entry.value.Content; entry.value.Kind == yaml.MappingNode && len(content) == 2 && slices.Contains([]string{"copy", "unreferenced"}, content[0].Value) {
		parser.parseSharedOptions(fields{content[0].Value: resolveAlias(content[1])}, "the rule of "+name.String(), rule)
	} else {
		parser.addError(entry.key.Line, "duplicate rule for table %s: the first is on line %d", name, rule.line)
	}
}

// CopiesAllRows reports whether a move gives the target every row of the table, since no trigger sees which ones the tenant has read.
func (table *Table) CopiesAllRows() bool {
	return table.Sharing == SharingImmutable && !table.CopiesOnlyReferencedRows
}

// FormatReferencedCopyRule returns the entry under `tables` that gives the table `copy: referenced`.
func (table *Table) FormatReferencedCopyRule() string {
	return FormatScalar(table.Name.String()) + ": {kind: shared, immutable: true, copy: referenced}"
}

// FormatUnreferencedStayRule returns the entry under `tables` that gives the table `unreferenced: stay`.
func (table *Table) FormatUnreferencedStayRule() string {
	return FormatScalar(table.Name.String()) + ": {kind: shared, unreferenced: stay}"
}

// GetUnreferencedStayDeclaration returns the entry that adds `unreferenced: stay` to the table's rule.
func (table *Table) GetUnreferencedStayDeclaration() Declaration {
	return Declaration{
		Section: "tables", Entry: FormatScalar(table.Name.String()) + ": {unreferenced: stay}",
		Comment: "No tenant needs a row of these shared tables that nothing references, unless it has inserted that row.",
	}
}

// listCopyContradictions returns the immutable tables whose references do not permit their `copy`.
func (schema *Schema) listCopyContradictions() (contradictions []Contradiction) {
	for _, table := range schema.Tables {
		if table.CopiesOnlyReferencedRows {
			contradictions = append(contradictions, table.listUnenforcedReferrers()...)
		} else if references := ListBindingReferences(table.References); table.CopiesAllRows() && len(references) > 0 {
			contradictions = append(contradictions, Contradiction{
				Description: fmt.Sprintf("%s: a move copies all rows of immutable table %s, but not the other tenants' rows that they reference", references[0], table.Name),
				Remedy: fmt.Sprintf("write under tables: `%s`; or if the copies may dangle, add under references: `%s`",
					table.FormatReferencedCopyRule(), references[0].FormatEntry("dangling: true")),
			})
		}
	}
	return contradictions
}

// listUnenforcedReferrers requires foreign keys to the table, so that a later reference to a row which was not copied is an error.
func (table *Table) listUnenforcedReferrers() []Contradiction {
	var unenforced []string
	for _, reference := range table.ReferencedBy {
		if reference.ForeignKey == nil && !reference.AllowsDangling {
			unenforced = append(unenforced, reference.String())
		}
	}
	if !slices.ContainsFunc(table.ReferencedBy, func(reference *Reference) bool { return reference.ForeignKey != nil }) && len(unenforced) == 0 {
		unenforced = []string{"any table that references it"}
	}
	if len(unenforced) == 0 {
		return nil
	}
	return []Contradiction{{
		Description: fmt.Sprintf("table %s has `copy: referenced`, which needs a foreign key for %s: without one, a reference to a row that was not copied would dangle",
			table.Name, strings.Join(unenforced, ", and for ")),
		Remedy: fmt.Sprintf("add the foreign key; or to copy all rows, write under tables: `%s: {kind: shared, immutable: true}`", FormatScalar(table.Name.String())),
	}}
}
