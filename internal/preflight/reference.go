package preflight

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkReferenceRows requires the target to have the rows of reference and local tables that the
// tenant references. It compares those tables first, so it reads the tenant's rows only if they differ.
func (r *run) checkReferenceRows(ctx context.Context) ([]*problem, error) {
	var groups [][]reference // Foreign keys to the same columns of the same table.
	for _, table := range listTables(r.SourceSchema, tenancy.KindReference, tenancy.KindLocal) {
		if r.TargetSchema.GetTable(table.Name) == nil {
			continue
		}
		for _, current := range r.listReferences(table) {
			index := slices.IndexFunc(groups, func(group []reference) bool {
				return group[0].Referenced == table && slices.Equal(group[0].ReferencedColumns, current.ReferencedColumns)
			})
			if index < 0 {
				index, groups = len(groups), append(groups, nil)
			}
			groups[index] = append(groups[index], current)
		}
	}
	return collectProblems(ctx, groups, func(ctx context.Context, group []reference) (problems []*problem, err error) {
		err = r.sessions.useSession(ctx, func(current session) (err error) {
			problems, err = r.findMissingReferenceRows(ctx, current, group)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("compare reference table %s: %w", group[0].Referenced.Name, err)
		}
		return problems, nil
	})
}

func (r *run) findMissingReferenceRows(ctx context.Context, current session, group []reference) ([]*problem, error) {
	table, columns := group[0].Referenced, group[0].ReferencedColumns
	getKeyValue := func(index int) string { return getKeyColumn(index) + "::" + columns[index].GetBaseType() }
	var outputs, conditions []string
	for index, column := range columns {
		outputs = append(outputs, rowAlias+"."+column.Quote())
		conditions = append(conditions, column.GetComparison(rowAlias, "=", getKeyValue(index)))
	}
	isAbsent := fmt.Sprintf("NOT EXISTS (SELECT FROM %s AS %s WHERE %s)", table.GetRelation(), rowAlias, joinConditions(conditions...))

	summaries := make([]matchSummary, len(group))
	// The table is read in pages, because the source's session also answers the lookups.
	var lastKey key
	for {
		page, err := readKeyPage(ctx, current.source, table, outputs, lastKey, getKeyValue)
		if err != nil {
			return nil, err
		}
		missing, err := filterKeys(ctx, current.target, page, isAbsent)
		if err != nil {
			return nil, err
		}
		for index, foreignKey := range group {
			referenced, err := filterKeys(ctx, current.source, missing, r.getReferencedCondition(foreignKey, getKeyValue))
			if err != nil {
				return nil, err
			}
			for _, found := range referenced {
				summaries[index].addKey(found)
			}
		}
		if len(page) < probeBatchSize {
			break
		}
		lastKey = page[len(page)-1]
	}

	var problems []*problem
	for index, foreignKey := range group {
		if summary := &summaries[index]; summary.count > 0 {
			problems = append(problems, newBlocker("reference",
				fmt.Sprintf("foreign key %s of table %s references %s of %s missing on cell %s, such as %s",
					foreignKey.Name, foreignKey.child.Name, summary.formatCount("row"), table.Name, r.TargetName, summary.formatSamples()),
				fmt.Sprintf("insert the rows into %s on cell %s, or mark the table `shared` so that moves copy them", table.Name, r.TargetName)))
		}
	}
	return problems, nil
}

// readKeyPage returns the next keys after lastKey, or the first ones if lastKey is nil.
func readKeyPage(ctx context.Context, conn *pgx.Conn, table *tenancy.Table, outputs []string, lastKey key, getKeyValue func(int) string) ([]key, error) {
	columnList := strings.Join(outputs, ", ")
	condition := "(" + columnList + ") IS NOT NULL"
	var arguments []any
	if lastKey != nil {
		var keyRelation string
		keyRelation, arguments = buildKeyRelation([]key{lastKey})
		bounds := make([]string, len(outputs))
		for index := range outputs {
			bounds[index] = fmt.Sprintf("(SELECT %s FROM %s)", getKeyValue(index), keyRelation)
		}
		condition += fmt.Sprintf(" AND (%s) > (%s)", columnList, strings.Join(bounds, ", "))
	}
	return queryKeys(ctx, conn, fmt.Sprintf("SELECT %[1]s FROM %[2]s AS %[3]s WHERE %[4]s ORDER BY %[1]s LIMIT %[5]d",
		columnList, table.GetRelation(), rowAlias, condition, probeBatchSize), arguments)
}

// filterKeys returns the keys for which condition is true.
func filterKeys(ctx context.Context, conn *pgx.Conn, keys []key, condition string) ([]key, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	keyRelation, arguments := buildKeyRelation(keys)
	return queryKeys(ctx, conn, "SELECT * FROM "+keyRelation+" WHERE "+condition, arguments)
}

func queryKeys(ctx context.Context, conn *pgx.Conn, sql string, arguments []any) ([]key, error) {
	rows, _ := conn.Query(ctx, sql, arguments...)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (key, error) { return copyKey(row.RawValues()), nil })
}
