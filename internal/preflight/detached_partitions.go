package preflight

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// describeTableDifference returns the problems for difference. The first has no declaration, since the later checks need equal tables.
// The retention of pg_partman keeps expired partitions as tables, which a newer cell never had, and which no migration creates.
func (r *run) describeTableDifference(difference tenancy.Difference) []*problem {
	for _, pair := range [][2]*tenancy.Schema{{r.SourceSchema, r.TargetSchema}, {r.TargetSchema, r.SourceSchema}} {
		table := pair[0].GetTable(difference.Table)
		if table == nil || pair[1].GetTable(difference.Table) != nil {
			continue
		}
		if index := slices.IndexFunc(pair[0].Tables, func(root *tenancy.Table) bool { return resemblesPartition(table, root) }); index >= 0 {
			const remedy = "to move the rows of a detached partition, create it as a table on both cells; otherwise drop it, or declare it local"
			return []*problem{
				newBlocker("schema", difference.String(), remedy),
				newUndeclared("schema", fmt.Sprintf("%s appears to be a detached partition of %s", table.Name, pair[0].Tables[index].Name), remedy,
					tenancy.Declaration{Section: "tables", Entry: tenancy.FormatScalar(table.Name.String()) + ": local", Comment: "The rows of these detached partitions stay on their cell when a tenant moves."},
					tenancy.NewListDeclaration(tenancy.AllowedDifferencesKey, "table "+table.Name.String(), "Tenants need these detached partitions on no other cell.")),
			}
		}
	}
	return []*problem{newBlocker("schema", difference.String(), fmt.Sprintf("run the same migrations on cells %s and %s", r.SourceName, r.TargetName))}
}

func resemblesPartition(table, root *tenancy.Table) bool {
	return root.Partitioned && strings.HasPrefix(table.Name.Name, root.Name.Name+"_") &&
		slices.EqualFunc(table.Columns, root.Columns, func(left, right tenancy.Column) bool { return left.Name == right.Name })
}
