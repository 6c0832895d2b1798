package preflight

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/feature/assignment"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkUnreferencedRows refuses the shared rows without a reference and without a creator. The tenant can be the next to use one, and would not find it on the target.
func (r *run) checkUnreferencedRows(ctx context.Context) ([]*problem, error) {
	tables := slices.DeleteFunc(assignment.ListTables(r.SourceSchema), func(table *tenancy.Table) bool { return table.LeavesUnreferencedRows })
	return collectProblems(ctx, tables, func(ctx context.Context, table *tenancy.Table) ([]*problem, error) {
		key, err := r.findUnreferencedRow(ctx, table)
		if err != nil {
			return nil, fmt.Errorf("search table %s for unreferenced rows: %w", table.Name, err)
		}
		if key == "" {
			return nil, nil
		}
		return []*problem{newUndeclared("shared-row",
			fmt.Sprintf("shared table %s has rows that nothing references and that no known tenant has created, such as the one with the key %s; they would stay on cell %s, even if the tenant needs them later",
				table.Name, key, r.SourceName),
			"reference or delete those rows; or if they may stay, write under tables: `"+table.FormatUnreferencedStayRule()+"`", table.GetUnreferencedStayDeclaration())}, nil
	})
}

// findUnreferencedRow returns the text of such a row's key, or "".
func (r *run) findUnreferencedRow(ctx context.Context, table *tenancy.Table) (key string, err error) {
	var ranges []tenancy.RowFilter
	err = r.useSource(ctx, func(conn *pgx.Conn) (err error) {
		ranges, err = keySet{table: table, relation: table.GetRelation(), expressions: []string{"true"}}.splitIntoRanges(ctx, conn)
		return err
	})
	for index := 0; index < len(ranges) && err == nil && key == ""; index++ {
		err = r.useSource(ctx, func(conn *pgx.Conn) error {
			return conn.QueryRow(ctx, fmt.Sprintf("SELECT '(' || array_to_string(%s, ', ', 'NULL') || ')' FROM %s AS %s WHERE %s AND %s LIMIT 1", table.GetAssignmentKey(rowAlias),
				table.GetRelation(), rowAlias, ranges[index](rowAlias), table.GetUnattributedPredicate(rowAlias)), pgx.QueryExecModeExec).Scan(&key)
		})
		if errors.Is(err, pgx.ErrNoRows) {
			err = nil
		}
	}
	return key, err
}
