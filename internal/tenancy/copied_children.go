package tenancy

import (
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// listUncopiedChildren returns a contradiction for each shared table that holds the children of copied or global rows.
// Unless it copies all rows of a table, a move copies an immutable or synchronized row because the tenant references it, and never follows a reference
// in the opposite direction, so the row would arrive without them. A table holds children if no reference leads
// from a tenant to it, if its rows are deleted with the row that they reference, or if both tables
// are copied by reference and tenants reference the parent directly.
func (schema *Schema) listUncopiedChildren() (contradictions []Contradiction) {
	reachable := schema.listReachableTables()
	for _, parent := range schema.Tables {
		isCopied := parent.Kind == KindShared && slices.Contains(reachable, parent)
		for _, reference := range parent.ReferencedBy {
			child := reference.Child
			isCascading := isCopied && reference.ForeignKey != nil && reference.ForeignKey.OnDelete == ActionCascade
			isPartial := isCopied && child.Kind == KindShared && slices.ContainsFunc(parent.ReferencedBy, func(other *Reference) bool { return other.Child.Kind == KindOwned })
			if !isCopied && parent.Kind != KindGlobal || child == parent || child.Kind != KindShared && !child.IsAssigned ||
				reference.AllowsDangling || child.CopiesAllRows() || !isCascading && !isPartial && slices.Contains(reachable, child) {
				continue
			}
			contradictions = append(contradictions, Contradiction{
				Description: fmt.Sprintf("%s: the target would have rows of %s without their children in %s", reference, parent.Name, child.Name),
				Remedy:      child.FormatGlobalRemedy() + "; or if the target does not need them, add under references: `" + reference.FormatEntry("dangling: true") + "`",
			})
		}
	}
	return contradictions
}

// listReachableTables returns the tables of which a move can transfer a row.
func (schema *Schema) listReachableTables() []*Table {
	reachable := slices.DeleteFunc(slices.Clone(schema.Tables), func(table *Table) bool {
		return (table.Kind != KindOwned || table.IsAssigned) && !table.CopiesAllRows()
	})
	for index := 0; index < len(reachable); index++ {
		table := reachable[index]
		for _, reference := range table.References {
			if parent := reference.Parent; parent.Kind == KindShared || parent.IsAssigned {
				reachable = sliceutil.AppendDistinct(reachable, parent)
			}
		}
		for _, reference := range table.ReferencedBy {
			if table.IsAssigned && reference.Child.IsAssigned {
				reachable = sliceutil.AppendDistinct(reachable, reference.Child)
			}
		}
	}
	return reachable
}
