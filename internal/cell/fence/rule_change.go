package fence

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// RuleChange says how a tenancy file differs from the rules that a cell's fence enforces.
type RuleChange struct {
	ChangesRoot bool
	// ReassignedTable names an owned table in which the file can take a row from its tenant, or is empty.
	ReassignedTable string
	// IsUnknown is true while the fence has a table's definition from format version 2, which has no rule.
	IsUnknown  bool
	Extensions []RuleExtension
}

// installedTable is an owned table of cellshift.fenced_table that still exists.
type installedTable struct {
	RegisteredName, CurrentName string
	Name                        tenancy.TableName
	Rule                        *tenancy.OwnerRule
	// CurrentColumns maps each registered column to its current name, or to "" if it was dropped.
	CurrentColumns map[string]string
}

// installedTablesSQL also runs on the fence of an earlier release, which lacks cellshift.find_table.
const installedTablesSQL = `
	SELECT quoted_name, cellshift.quote_table(pg_class.oid), json_build_object('Schema', nspname, 'Name', relname), definition -> 'rule',
		(SELECT json_object_agg(bound.quoted_name, coalesce(bound_name, '')) FROM cellshift.bind_columns(fenced, pg_class.oid) AS bound)
	FROM cellshift.fenced_table AS fenced
	JOIN pg_class ON pg_class.oid = coalesce((SELECT oid FROM pg_class WHERE oid = to_regclass(quoted_name) AND relkind IN ('r', 'p')), relation) AND NOT relispartition
	JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE definition -> 'is_shared' = 'false' AND (definition_digest <> '' OR definition ? 'rule') ORDER BY 2`

// CompareRules compares next with the installed rules. Like the triggers, it follows renamed tables and columns.
func CompareRules(ctx context.Context, querier pg.Querier, next *tenancy.Schema) (change RuleChange, err error) {
	rows, _ := querier.Query(ctx, installedTablesSQL) // CollectRows reports the error.
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[installedTable])
	if err != nil {
		return change, fmt.Errorf("read the installed rules: %w", err)
	}
	enforcedCounts := map[tenancy.TableName]int{}
	for _, installed := range tables {
		// After a migration has dropped an alternative, its replacement selects rows that were copied.
		enforcedCounts[installed.Name] = math.MaxInt
		if installed.Rule == nil {
			change.IsUnknown = true
			continue
		}
		var nextRule *tenancy.OwnerRule
		table := next.GetTable(installed.Name)
		if table != nil {
			nextRule = next.GetOwnerRule(table)
		}
		if rootKey := installed.CurrentColumns[installed.Rule.RootKey]; rootKey != "" && (nextRule == nil || nextRule.RootKey != rootKey) {
			change.ChangesRoot = true
		}
		registeredCount := len(installed.Rule.Alternatives)
		if installed.bindRule(tables, table) && installed.Rule.CanReassignRows(nextRule) {
			change.ReassignedTable = installed.Name.String()
		}
		if len(installed.Rule.Alternatives) == registeredCount {
			enforcedCounts[installed.Name] = registeredCount
		}
	}
	change.Extensions = listExtensions(next, enforcedCounts)
	return change, nil
}

// bindRule gives Rule the current names, and removes the alternatives that read a dropped column, label or parent: the migration
// has already taken their rows from the tenants, and no file can keep them. It returns false if it has removed them all. current can be nil.
func (installed installedTable) bindRule(tables []installedTable, current *tenancy.Table) bool {
	var remaining []tenancy.OwnerAlternative
	for _, alternative := range installed.Rule.Alternatives {
		alternative.Column = installed.CurrentColumns[alternative.Column]
		exists := alternative.Column != ""
		for index := range alternative.Conditions {
			condition := &alternative.Conditions[index]
			condition.Column = installed.CurrentColumns[condition.Column]
			exists = exists && condition.Column != ""
		}
		if alternative.Parent != "" {
			parentIndex := slices.IndexFunc(tables, func(parent installedTable) bool { return parent.RegisteredName == alternative.Parent })
			if parentIndex < 0 {
				continue
			}
			alternative.Parent, alternative.ParentColumn = tables[parentIndex].CurrentName, tables[parentIndex].CurrentColumns[alternative.ParentColumn]
			exists = exists && alternative.ParentColumn != ""
		}
		if exists && (current == nil || alternative.FollowLabels(current)) {
			remaining = append(remaining, alternative)
		}
	}
	hasRule := len(remaining) > 0 || len(installed.Rule.Alternatives) == 0
	installed.Rule.Alternatives = remaining
	return hasRule
}
