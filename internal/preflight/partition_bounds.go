package preflight

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// partitionTreeSQL lists the partitions of table $1, and locks none of them. A key's column is empty for an expression.
const partitionTreeSQL = `
	WITH RECURSIVE tree(oid, path, bound, columns) AS (
		SELECT $1::oid, '' COLLATE "C", '' COLLATE "C", '{}'::text[] COLLATE "C"
		UNION ALL SELECT inhrelid, concat(path, pg_get_partkeydef(partrelid), pg_get_expr(c.relpartbound, 0)), pg_get_expr(c.relpartbound, 0),
			ARRAY(SELECT coalesce(attname::text, '') FROM unnest(partattrs) WITH ORDINALITY key(number, position)
				LEFT JOIN pg_attribute ON attrelid = partrelid AND attnum = number ORDER BY position)
		FROM tree JOIN pg_partitioned_table ON partrelid = tree.oid JOIN pg_inherits ON inhparent = tree.oid JOIN pg_class c ON c.oid = inhrelid)
	SELECT oid, oid::regclass::text, path, bound, columns, relkind <> 'p' FROM tree JOIN pg_class USING (oid) ORDER BY 2`

// maxProbeCount bounds the combinations of values that are tried for one table.
const maxProbeCount = 100_000

var boundValuePattern = regexp.MustCompile(`'(?:[^']|'')*'|[0-9.]+|MINVALUE|MAXVALUE|NULL|true|false`)

// partitionNode is a row of partitionTreeSQL.
type partitionNode struct {
	OID uint32
	// Path has the keys and bounds from the root. Leaves with equal paths accept the same rows, unless one is a default partition.
	Name, Path, Bound string
	Columns           []string
	IsLeaf            bool
}

// checkPartitionBounds requires a partition on the target for each row that the source would accept from the tenant. The layouts may differ.
func (r *run) checkPartitionBounds(ctx context.Context) ([]*problem, error) {
	tables := slices.DeleteFunc(listTables(r.SourceSchema, tenancy.KindOwned, tenancy.KindShared), func(table *tenancy.Table) bool {
		target := r.TargetSchema.GetTable(table.Name)
		return target == nil || !target.Partitioned || !table.Partitioned || r.SourceSchema.AllowedDifferences.Matches(getPartitionsName(table))
	})
	return collectProblems(ctx, tables, func(ctx context.Context, table *tenancy.Table) (problems []*problem, err error) {
		var uncovered string
		if err := r.sessions.useSession(ctx, func(current session) (err error) {
			uncovered, err = r.findUncoveredRow(ctx, current, table)
			return err
		}); err != nil {
			return nil, fmt.Errorf("compare the partitions of %s: %w", table.Name, err)
		}
		if uncovered != "" {
			problems = append(problems, newBlocker("schema", fmt.Sprintf("table %s has no partition on cell %s for %s, which cell %s accepts", table.Name, r.TargetName, uncovered, r.SourceName),
				fmt.Sprintf("create the partition on cell %s; or, if the tenant never writes such rows, add %q to allowed_differences in the tenancy file", r.TargetName, getPartitionsName(table))))
		}
		return problems, nil
	})
}

func getPartitionsName(table *tenancy.Table) string {
	return "table " + table.Name.String() + ": partitions"
}

// findUncoveredRow describes a row that only the source has a partition for, or returns "".
// Every gap of the target begins at a bound of one of the cells, so it tries those values.
func (r *run) findUncoveredRow(ctx context.Context, current session, table *tenancy.Table) (string, error) {
	sourceNodes, err := listPartitionNodes(ctx, current.source, table)
	if err != nil {
		return "", err
	}
	targetNodes, err := listPartitionNodes(ctx, current.target, r.TargetSchema.GetTable(table.Name))
	if err != nil {
		return "", err
	}
	targetLeaves := map[string]bool{}
	for _, node := range targetNodes {
		targetLeaves[node.Path] = node.IsLeaf
	}
	unmatched := slices.DeleteFunc(slices.Clone(sourceNodes), func(node partitionNode) bool { return !node.IsLeaf || targetLeaves[node.Path] })
	if len(unmatched) == 0 {
		return "", nil
	}
	nodes := slices.Concat(sourceNodes, targetNodes)
	if slices.ContainsFunc(nodes, func(node partitionNode) bool { return slices.Contains(node.Columns, "") }) {
		// No column's value follows from the bound of an expression, so only a default partition covers another layout.
		if slices.ContainsFunc(targetNodes, func(node partitionNode) bool { return node.IsLeaf && node.Bound == "DEFAULT" }) {
			return "", nil
		}
		return "the rows of " + unmatched[0].Name, nil
	}
	columns, probesSQL := r.getProbesSQL(table, nodes)
	accepted, err := listAcceptedProbes(ctx, current.source, unmatched, columns, probesSQL)
	if err != nil {
		return "", err
	}
	covered, err := listAcceptedProbes(ctx, current.target, slices.DeleteFunc(targetNodes, func(node partitionNode) bool { return !node.IsLeaf }), columns, probesSQL)
	slices.Sort(covered)
	for _, probe := range accepted {
		if _, isCovered := slices.BinarySearch(covered, probe); !isCovered && err == nil {
			return fmt.Sprintf("a row with (%s) = %s", strings.Join(columns, ", "), probe), nil
		}
	}
	return "", err
}

func listPartitionNodes(ctx context.Context, conn *pgx.Conn, table *tenancy.Table) ([]partitionNode, error) {
	rows, _ := conn.Query(ctx, partitionTreeSQL, table.OID)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[partitionNode])
}

// getProbesSQL returns the quoted names of the partition columns, and a query for the combinations of their values in the bounds of nodes.
func (r *run) getProbesSQL(table *tenancy.Table, nodes []partitionNode) (columns []string, query string) {
	literals := map[string][]string{}
	for _, node := range nodes {
		for _, name := range node.Columns { // A default partition accepts NULL, which so stands for the values that no bound names.
			literals[name] = append(literals[name], "NULL")
		}
		if strings.HasPrefix(node.Bound, "FOR VALUES WITH") {
			continue
		}
		for position, literal := range boundValuePattern.FindAllString(node.Bound, -1) {
			name := node.Columns[position%len(node.Columns)]
			literals[name] = append(literals[name], literal)
		}
	}
	var items []string
	for _, column := range table.Columns {
		values := slices.Compact(slices.Sorted(slices.Values(sliceutil.Map(literals[column.Name], func(literal string) string { return getProbeValue(column, literal) }))))
		if len(values) == 0 {
			continue
		}
		if len(table.Parents) == 0 && slices.Equal(table.OwnerColumns, []tenancy.Column{column}) {
			values = []string{pg.QuoteLiteral(r.Tenant)}
		}
		array := "ARRAY[" + strings.Join(values, ", ") + "]::" + column.GetBaseType() + "[]"
		if column.Collation != "" {
			array += " COLLATE " + column.Collation
		}
		columns, items = append(columns, column.Quote()), append(items, fmt.Sprintf("unnest(%s) AS %s(%[2]s)", array, column.Quote()))
	}
	return columns, fmt.Sprintf("SELECT * FROM %s ORDER BY %s LIMIT %d", strings.Join(items, ", "), strings.Join(columns, ", "), maxProbeCount)
}

// getProbeValue returns the SQL constant that stands for a literal of a bound.
func getProbeValue(column tenancy.Column, literal string) string {
	switch baseType := column.GetBaseType(); {
	case literal == "MINVALUE" && column.IsInteger():
		return fmt.Sprintf("'%d'", -column.GetIntegerLimit()-1)
	case literal == "MINVALUE" && (baseType == "date" || strings.HasPrefix(baseType, "timestamp")):
		return "'-infinity'"
	case literal == "MINVALUE" || literal == "MAXVALUE":
		return "NULL"
	case literal == "NULL" || literal[0] == '\'':
		return literal
	default:
		return pg.QuoteLiteral(literal)
	}
}

// listAcceptedProbes returns the text of each row of probesSQL that lies in one of leaves.
func listAcceptedProbes(ctx context.Context, conn *pgx.Conn, leaves []partitionNode, columns []string, probesSQL string) ([]string, error) {
	var isAccepted string
	if err := conn.QueryRow(ctx, "SELECT coalesce(string_agg(coalesce(pg_get_partition_constraintdef(oid), 'true'), ' OR '), 'false') FROM unnest($1::oid[]) AS oid",
		sliceutil.Map(leaves, func(leaf partitionNode) uint32 { return leaf.OID })).Scan(&isAccepted); err != nil {
		return nil, err
	}
	rows, _ := conn.Query(ctx, fmt.Sprintf("SELECT ROW(%s)::text FROM (%s) AS probe WHERE %s", strings.Join(columns, ", "), probesSQL, isAccepted), pgx.QueryExecModeExec)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
