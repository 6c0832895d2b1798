package refcheck

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// filter is the one statement that reads a part for all of its references. It collects the distinct keys that the tenant's rows
// name, and those that other rows name, and counts the tenant's rows among each set: all of the first, and none of the second.
type filter struct {
	part
	outgoing, childSearches, parentSearches []*tenancy.Reference
	// maxRowCount, if not 0, bounds the rows of all tenants that the statement reads.
	maxRowCount int64
}

// filterResult has the references that the filter has not cleared.
type filterResult struct {
	outgoing, childSearches   []*tenancy.Reference
	hasOwnedRows, isTruncated bool
}

func (scan *cellScan) newFilter(current part) *filter {
	table := current.side.Table
	result := &filter{part: current, outgoing: scan.listOutgoingReferences(table), childSearches: scan.listChildSearches(table), parentSearches: scan.listParentSearches(table)}
	if size := scan.sizes[table.Name]; len(result.childSearches) > 0 && current.keyRange.Pages == nil {
		result.maxRowCount = 2 * maxReadAmplification * max(chunk.GetChunkRowCount(table, scan.getChunkBytes()), size.RowCount/int64(max(1, size.ChunkCount)))
	}
	return result
}

func (filter *filter) isEmpty() bool {
	return len(filter.outgoing)+len(filter.childSearches)+len(filter.parentSearches) == 0
}

// isCountable reports whether a filter can clear the reference.
func isCountable(reference *tenancy.Reference) bool {
	return reference.Parent.Kind == tenancy.KindOwned && reference.HasSimpleKey()
}

const (
	filterSQL = `WITH by_owner AS MATERIALIZED (@groups@)
		SELECT (SELECT coalesce(sum(cellshift_row_count), 0) FROM by_owner), EXISTS (SELECT FROM by_owner WHERE cellshift_is_owned)@tests@`
	keysSQL = `ARRAY(SELECT DISTINCT unnest(@keys@) FROM by_owner WHERE cellshift_is_owned = @is_owned@)`
	// The tests yield whether a reference is cleared.
	outgoingTestSQL = `, (SELECT (@count@) = cardinality(named.keys) FROM (SELECT @keys@ OFFSET 0) named(keys))`
	incomingTestSQL = `, (SELECT (@count@) = 0 FROM (SELECT @keys@ OFFSET 0) named(keys))`
)

// getFilterSQL returns a query for the row that parseResult reads.
func (scan *cellScan) getFilterSQL(current *filter) string {
	aggregates, tests := []string{"count(*) AS cellshift_row_count"}, ""
	names := map[*tenancy.Reference]string{}
	for index, reference := range slices.Concat(current.outgoing, current.childSearches) {
		if !isCountable(reference) {
			continue
		}
		if names[reference] == "" {
			names[reference] = fmt.Sprintf("cellshift_keys_%d", index)
			aggregates = append(aggregates, fmt.Sprintf("array_agg(%s) FILTER (WHERE %s) AS %s",
				reference.GetParentValues(tenancy.ReferrerAlias)[0], reference.GetNamingPredicate(tenancy.ReferrerAlias), names[reference]))
		}
		template, isOutgoing := incomingTestSQL, index < len(current.outgoing)
		if isOutgoing {
			template = outgoingTestSQL
		}
		tests += pg.FormatSQL(template, pg.Operands{
			"count": scan.getOwnedCountSQL(reference, "named.keys"), "keys": pg.FormatSQL(keysSQL, pg.Operands{"keys": names[reference], "is_owned": strconv.FormatBool(isOutgoing)}),
		})
	}
	selectReferrers := func(fromSQL, limit string) string {
		return fmt.Sprintf("FROM (SELECT %s.* %s%s) %s", alias, fromSQL, limit, tenancy.ReferrerAlias)
	}
	var groups string
	switch fromSQL := scan.selectRows(current.part); {
	case len(current.childSearches) > 0:
		limit := ""
		if current.maxRowCount > 0 {
			limit = fmt.Sprintf(" LIMIT %d", current.maxRowCount+1)
		}
		groups = scan.groupByOwner(current.side.Table, tenancy.ReferrerAlias, selectReferrers(current.side.GetTableRangeSQL(current.keyRange), limit), aggregates)
	case tests == "":
		return "SELECT 0, count(*) > 0 " + limitRows("true", fromSQL, 1)
	default:
		groups = "SELECT true AS cellshift_is_owned, " + strings.Join(aggregates, ", ") + " " + selectReferrers(fromSQL, "") + " HAVING count(*) > 0"
	}
	return pg.FormatSQL(filterSQL, pg.Operands{"groups": groups, "tests": tests})
}

// groupByOwner returns a query for cellshift_is_owned and aggregates, over groups of the rows of fromSQL that have one owner.
func (scan *cellScan) groupByOwner(table *tenancy.Table, rowAlias, fromSQL string, aggregates []string) string {
	operands := pg.Operands{
		"is_owned": table.GetOwnerExpression(rowAlias) + " = " + pg.QuoteLiteral(scan.Tenant), "aggregates": strings.Join(aggregates, ", "), "from": fromSQL, "alias": rowAlias,
		"owner_columns": strings.Join(sliceutil.Map(table.OwnerColumns, func(column tenancy.Column) string { return column.Qualify(rowAlias) }), ", "),
	}
	if table.IsOwnedByParentKey() { // Siblings share the lookups of their ancestors.
		return pg.FormatSQL("SELECT (@is_owned@) IS TRUE AS cellshift_is_owned, @alias@.* FROM (SELECT @owner_columns@, @aggregates@ @from@ GROUP BY @owner_columns@ OFFSET 0) @alias@", operands)
	}
	if len(table.Parents) == 0 && !table.IsAssigned { // This compares no text.
		operands["is_owned"] = table.GetOwnedPredicate(rowAlias, scan.Tenant)
	}
	return pg.FormatSQL("SELECT (@is_owned@) IS TRUE AS cellshift_is_owned, @aggregates@ @from@ GROUP BY 1", operands)
}

// getOwnedCountSQL returns a query for the number of the tenant's rows that the elements of arraySQL name.
// The planner does not know the array's length, so it reads the index, in the order of the keys.
func (scan *cellScan) getOwnedCountSQL(reference *tenancy.Reference, arraySQL string) string {
	fromSQL := fmt.Sprintf("FROM %s %s WHERE %s", reference.Parent.GetRelation(), alias, reference.GetMembershipCondition(alias, arraySQL))
	if parent := reference.Parent; len(parent.Parents) == 0 && !parent.IsAssigned {
		return "SELECT count(*) FILTER (WHERE " + parent.GetOwnedPredicate(alias, scan.Tenant) + ") " + fromSQL
	}
	return "SELECT coalesce(sum(cellshift_row_count), 0) FROM (" + scan.groupByOwner(reference.Parent, alias, fromSQL, []string{"count(*) AS cellshift_row_count"}) + ") parents WHERE cellshift_is_owned"
}

func (filter *filter) parseResult(row resultRow) (result filterResult) {
	rowCount, _ := strconv.ParseInt(string(row[0]), 10, 64) // It is a sum of the server's counts.
	result.isTruncated, result.hasOwnedRows = filter.maxRowCount > 0 && rowCount > filter.maxRowCount, string(row[1]) == "t"
	tests := row[2:]
	isCleared := func(reference *tenancy.Reference) bool {
		if !isCountable(reference) {
			return false
		}
		test := tests[0]
		tests = tests[1:]
		return string(test) == "t"
	}
	for _, reference := range filter.outgoing {
		if !isCleared(reference) && result.hasOwnedRows {
			result.outgoing = append(result.outgoing, reference)
		}
	}
	for _, reference := range filter.childSearches {
		if !isCleared(reference) && rowCount > 0 {
			result.childSearches = append(result.childSearches, reference)
		}
	}
	return result
}
