package preflight

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/feature/remap"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// The names of the checks whose problems a new, empty database resolves.
const (
	collisionCheck         = "collision"
	danglingReferenceCheck = "dangling-reference"
)

// NeedsIsolation reports whether the plan has a problem that --on-collision isolate resolves.
func NeedsIsolation(plan *cellshiftv1.Plan) bool {
	return slices.ContainsFunc(plan.GetProblems(), func(found *problem) bool {
		return found.Check == collisionCheck || found.Check == danglingReferenceCheck
	})
}

// listCollisionComparisons returns one comparison for each unique index and exclusion
// constraint on which a row of the tenant can conflict with another tenant's row.
func (r *run) listCollisionComparisons(table *tenancy.Table) []*comparison {
	target := r.TargetSchema.GetTable(table.Name)
	var comparisons []*comparison
	for _, index := range target.UniqueIndexes {
		if !target.IsScopedToOwner(index) {
			residents := r.newResidentSet(target)
			if others := r.catalog.coReplicated; len(others) > 0 && table.Kind == tenancy.KindOwned && !table.IsAssigned &&
				slices.ContainsFunc(table.UniqueIndexes, func(own tenancy.UniqueIndex) bool { return own.Name == index.Name }) {
				// The copy waits for an outdated row of theirs.
				residents.rowFilter = joinConditions(residents.rowFilter, "("+target.GetOwnerExpression(rowAlias)+" = ANY ("+pg.QuoteArray(others)+")) IS NOT TRUE")
			}
			current := r.newIndexComparison(r.newOwnedSet(table), residents, index)
			current.isRepeatedByCopy = !table.IsAssigned
			comparisons = append(comparisons, current)
		}
	}
	for _, index := range target.PartitionIndexes {
		if target.IsScopedToOwner(index.UniqueIndex) || !slices.Contains(table.Partitions, index.Partition) {
			continue
		}
		current := r.newIndexComparison(r.newOwnedSet(table), r.newResidentSet(target), index.UniqueIndex)
		current.source.predicate = joinConditions(current.source.predicate, fmt.Sprintf(
			"%s.tableoid IN (SELECT relid FROM pg_partition_tree(%s))", rowAlias, pg.QuoteLiteral(index.Partition.Quote())))
		current.target.relation, current.hasIntegerPrefix = index.Partition.Quote(), false
		// The source need not have the index.
		current.source.isIndexed = false
		comparisons = append(comparisons, current)
	}
	return comparisons
}

// newOwnedSet returns the tenant's rows on the source.
func (r *run) newOwnedSet(table *tenancy.Table) keySet {
	return keySet{
		table: table, relation: table.GetRelation(), isIndexed: true,
		rowFilter:     table.GetOwnerExpression(rowAlias) + " = " + pg.QuoteLiteral(r.Tenant),
		getScanFilter: func(filter tenancy.RowFilter) string { return table.GetOwnedRangePredicate(rowAlias, r.Tenant, filter) },
	}
}

// newResidentSet returns the rows on the target that are not a retained or partial copy of the tenant.
func (r *run) newResidentSet(table *tenancy.Table) keySet {
	set := keySet{table: table, relation: table.GetRelation(), isIndexed: true}
	if r.catalog.mayHaveCopy {
		set.rowFilter = "(" + table.GetImportedPredicate(rowAlias, r.Tenant) + ") IS NOT TRUE"
	}
	return set
}

func (r *run) newIndexComparison(source, target keySet, index tenancy.UniqueIndex) *comparison {
	result := &comparison{operators: slices.Clone(index.Operators), nullsNotDistinct: index.NullsNotDistinct,
		isUnique: !index.Exclusion, types: make([]string, len(index.Expressions))}
	result.callsApplicationCode = r.targetContexts[target.table.OID].CallsApplicationCode && target.table.HasExpressions(index)
	expressions := slices.Clone(index.Expressions)
	for position, expression := range expressions {
		columnIndex := slices.IndexFunc(source.table.Columns, func(column tenancy.Column) bool { return column.IsExpression(expression) })
		if columnIndex < 0 {
			continue
		}
		column := source.table.Columns[columnIndex]
		result.types[position] = column.GetBaseType()
		if column.Type != column.GetBaseType() {
			// No equality operator accepts a domain over an enum.
			expressions[position] += "::" + column.GetBaseType()
		}
		if position == 0 && !index.Exclusion && (column.NotNull || !index.NullsNotDistinct) {
			result.hasIntegerPrefix = column.IsInteger()
		}
	}
	source.expressions, source.predicate = expressions, index.Predicate
	target.expressions, target.predicate = expressions, index.Predicate
	result.source, result.target = source, target
	result.report = func(matches *matchSummary) *problem {
		return r.newConflictProblem(collisionCheck, fmt.Sprintf("constraint %s of table %s: %s of tenant %s already in use on cell %s, such as (%s) = %s",
			index.Name, source.table.Name, matches.formatCount("key"), r.Tenant, r.TargetName, strings.Join(index.Expressions, ", "), matches.formatSamples()),
			source.table, slices.DeleteFunc(slices.Clone(source.table.Columns), func(column tenancy.Column) bool { return !mentionsColumn(index, column) }))
	}
	return result
}

func mentionsColumn(index tenancy.UniqueIndex, column tenancy.Column) bool {
	pattern := regexp.MustCompile(`(^|[^\pL\pN_])(` + regexp.QuoteMeta(column.Name) + "|" + regexp.QuoteMeta(column.Quote()) + `)($|[^\pL\pN_])`)
	return slices.ContainsFunc(index.Expressions, pattern.MatchString)
}

// newConflictProblem returns a problem that --on-collision isolate resolves. It offers a remap only if that would shift one of columns of table.
func (r *run) newConflictProblem(checkName, description string, table *tenancy.Table, columns []tenancy.Column) *problem {
	if r.OnCollision == cellshiftv1.CollisionPolicy_COLLISION_POLICY_ISOLATE {
		r.needsIsolation = true
		return newAdvisory(checkName, description, "none needed: the tenant moves into a new database on the target's servers")
	}
	remedy := "run `" + r.formatMoveCommand("isolate") + "` to keep every value in a new database"
	origins := remap.ListOrigins(r.SourceSchema, table, columns)
	if r.OnCollision == cellshiftv1.CollisionPolicy_COLLISION_POLICY_REMAP {
		origins = slices.DeleteFunc(origins, func(origin *tenancy.Table) bool { return origin.Remap })
	}
	if len(origins) == 0 {
		return newBlocker(checkName, description, "change the conflicting values on one of the cells, or "+remedy)
	}
	names := sliceutil.Map(origins, func(origin *tenancy.Table) string { return origin.Name.String() })
	return newBlocker(checkName, description+"; a remap of "+strings.Join(names, " and ")+" would shift them",
		remedy+"; or give the rule of each table to remap `remap: true`, run `cellshift tenancy apply`, and then `"+r.formatMoveCommand("remap")+"`")
}
