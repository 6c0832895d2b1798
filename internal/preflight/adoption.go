package preflight

import (
	"fmt"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// listAdoptionComparisons finds rows on the target whose dangling reference names one of the
// tenant's rows in parent. The move would make them the tenant's, and then delete them as surplus.
// A validated foreign key does not exclude such rows: replica role and disabled triggers bypass it.
func (r *run) listAdoptionComparisons(parent *tenancy.Table) []*comparison {
	var comparisons []*comparison
	for _, link := range r.TargetSchema.GetTable(parent.Name).Children {
		source := r.newOwnedSet(parent)
		source.expressions = []string{link.ParentColumn.Quote()}

		target := r.newResidentSet(link.Child)
		target.expressions = []string{link.GetSearchValue(rowAlias)}
		target.predicate = joinConditions(link.GetCondition(rowAlias), rowAlias+"."+link.Column.Quote()+" IS NOT NULL", fmt.Sprintf(
			"NOT EXISTS (SELECT FROM %s AS cellshift_parent WHERE %s)", link.Parent.GetRelation(), link.GetJoinCondition(rowAlias, "cellshift_parent")))
		target.isIndexed = r.catalog.indexedColumns[columnName{link.Child.OID, link.Column.Name}] && isLookupPossible(link)

		keyType := link.ParentColumn.GetBaseType()
		if link.ParentColumn.IsInteger() {
			keyType = "bigint" // The child's column can be wider than the parent's.
		}
		comparisons = append(comparisons, &comparison{
			source: source, target: target, operators: []string{link.GetOperator()}, types: []string{keyType},
			report: func(matches *matchSummary) *problem {
				found := r.newConflictProblem(danglingReferenceCheck, fmt.Sprintf(
					"column %s of table %s on cell %s has %s to missing rows of %s whose keys tenant %s uses, such as %s; the move would attach those rows to the tenant",
					link.Column.Name, link.Child.Name, r.TargetName, matches.formatCount("reference"), parent.Name, r.Tenant, matches.formatSamples()),
					parent, []tenancy.Column{link.ParentColumn})
				if found.Blocking {
					found.Remedy = "delete the orphaned rows on the target, or " + found.Remedy
				}
				return found
			},
		})
	}
	return comparisons
}

// isLookupPossible is false if the link converts the child's column, which an index on it cannot serve.
func isLookupPossible(link *tenancy.ParentLink) bool {
	return link.Column.GetBaseType() == link.ParentColumn.GetBaseType() || link.Column.IsInteger() && link.ParentColumn.IsInteger()
}
