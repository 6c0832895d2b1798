package refcheck

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// checkOrphans searches for the children that the tenant has left by deleting their parent, or changing its key. They have no tenant,
// and nothing tells a row of a history from one whose parent the tenant will insert again on the target.
func (checker *Checker) checkOrphans(ctx context.Context, parents writtenRows) (violations []Violation, err error) {
	values := map[string][]string{}
	for _, key := range parents.keys {
		// A migration can have renamed or retyped the column since.
		fields := key.GetValues()
		if len(fields) == 2 && slices.ContainsFunc(parents.table.Children, func(link *tenancy.ParentLink) bool { return link.ParentColumn.Name == fields[0] }) {
			values[fields[0]] = append(values[fields[0]], fields[1])
		} else {
			values = nil
			break
		}
	}
	references := slices.DeleteFunc(slices.Clone(parents.table.ReferencedBy), func(reference *tenancy.Reference) bool {
		return reference.Link == nil || !reference.Link.CanAwaitParent() || values != nil && values[reference.Link.ParentColumn.Name] == nil
	})
	for group := range slices.Chunk(references, statementsPerScript) {
		results, err := checker.Source.runScript(ctx, "", sliceutil.Map(group, func(reference *tenancy.Reference) string {
			return formatOrphanQuery(reference, values[reference.Link.ParentColumn.Name])
		}))
		if err != nil {
			return nil, err
		}
		for index, reference := range group {
			if len(results[index]) > 0 {
				violations = append(violations, checker.describeOrphans(reference, results[index]))
			}
		}
	}
	return violations, nil
}

// formatOrphanQuery selects those of parentValues, or of all values if it is nil, that orphans name.
func formatOrphanQuery(reference *tenancy.Reference, parentValues []string) string {
	link, predicate := reference.Link, reference.GetNamingPredicate(alias)
	if parentValues != nil {
		predicate = link.GetKeysCondition(alias, fmt.Sprintf("%s::text[]::%s[]", pg.QuoteArray(parentValues), link.ParentColumn.GetBaseType()))
	}
	if link.Enforced {
		predicate += " AND (SELECT cellshift.has_replica_writes())"
	}
	// OFFSET keeps the limit from selecting a scan, and the planner from resolving the owner of every child.
	return pg.FormatSQL("SELECT @value@::text FROM (SELECT * FROM @child@ @alias@ WHERE @predicate@ OFFSET 0) @alias@ WHERE @is_orphaned@ LIMIT @limit@", pg.Operands{
		"value": link.Column.Qualify(alias), "child": link.Child.GetRelation(), "alias": alias, "predicate": predicate,
		"is_orphaned": link.GetOrphanedPredicate(alias), "limit": fmt.Sprint(maxSampleCount),
	})
}

func (checker *Checker) describeOrphans(reference *tenancy.Reference, rows []resultRow) Violation {
	return Violation{
		Description: fmt.Sprintf("table %s has rows whose parent in %s the tenant has deleted, so they would stay on cell %s, such as %s",
			reference.Child.Name, reference.Parent.Name, checker.Source.Name, formatOrphanSamples(reference, rows)),
		Remedy: describeOrphanRemedy(reference),
	}
}

// formatOrphanSamples takes rows that start with the key of an absent parent.
func formatOrphanSamples(reference *tenancy.Reference, rows []resultRow) string {
	return "those with " + strings.Join(slices.Compact(sliceutil.Map(rows, func(row resultRow) string { return formatSample(reference.Columns, string(row[0]), "") })), ", ")
}

func describeOrphanRemedy(reference *tenancy.Reference) string {
	return "insert the parent again, or delete the rows; or if such rows may stay, add under references: `" + reference.FormatEntry("dangling: true") + "`"
}
