package copyaudit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// writePages returns errDecisionOutdated if it has added refusals. contexts are those of the owner's tables.
func (restoration *Restoration) writePages(ctx context.Context, owner *pgx.Conn, writes []page, contexts map[uint32]pg.ExpressionContext) error {
	refusalCount := len(restoration.refusals)
	for _, current := range writes {
		// The input of money must have the settings of the output.
		if err := restoration.writePage(ctx, owner, current, contexts[current.table.Source.OID].WithoutSetting("lc_monetary")); err != nil {
			return fmt.Errorf("write to %s: %w", current.table.GetName(), err)
		}
	}
	for _, current := range writes {
		if err := restoration.checkConstraints(ctx, owner, current); err != nil {
			return fmt.Errorf("check the constraints of %s: %w", current.table.GetName(), err)
		}
	}
	if len(restoration.refusals) > refusalCount {
		return errDecisionOutdated
	}
	return nil
}

// writePage repeats the page without each key that fails. A savepoint per key would overflow the session's subtransaction cache.
func (restoration *Restoration) writePage(ctx context.Context, owner *pgx.Conn, current page, scope pg.ExpressionContext) error {
	prologue := []string{"SAVEPOINT page;", scope.GetEnterSQL()}
	for {
		var written []*candidate
		statements := slices.Clone(prologue)
		for _, candidate := range current.candidates {
			if statement, refusal := candidate.getWriteSQL(); refusal != "" {
				restoration.refusals[candidate.ID] = refusal
			} else if restoration.refusals[candidate.ID] == "" {
				written, statements = append(written, candidate), append(statements, statement)
			}
		}
		results, err := owner.PgConn().Exec(ctx, strings.Join(statements, "")+scope.GetLeaveSQL()+"RELEASE page").ReadAll()
		if err == nil {
			for index, candidate := range written {
				if results[len(prologue)+index].CommandTag.RowsAffected() == 0 {
					restoration.refusals[candidate.ID] = "the owner's row has changed during the restoration"
				}
			}
			return nil
		}
		serverError, isServerError := errors.AsType[*pgconn.PgError](err)
		failedIndex := len(slices.DeleteFunc(results, func(result *pgconn.Result) bool { return result.Err != nil })) - len(prologue)
		if !isServerError || failedIndex < 0 || failedIndex >= len(written) {
			return err
		}
		if _, rollbackErr := owner.Exec(ctx, "ROLLBACK TO page; RELEASE page"); rollbackErr != nil {
			return errors.Join(err, rollbackErr)
		}
		restoration.refusals[written[failedIndex].ID] = serverError.Message
	}
}

func formatValue(value *string) string {
	if value == nil {
		return "NULL"
	}
	return pg.QuoteLiteral(*value)
}

// getWriteSQL returns one statement that inserts the missing rows, or updates the columns that differ.
func (candidate *candidate) getWriteSQL() (statement, refusal string) {
	table, columns := candidate.table.Source, listStoredColumns(candidate.table)
	if !table.KeyIsUnique || len(candidate.owned) == 0 {
		rows := sliceutil.Map(subtractRows(candidate.preserved, candidate.owned), func(row rowValues) string { return "(" + strings.Join(sliceutil.Map(row, formatValue), ", ") + ")" })
		return fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES %s;", table.Name.Quote(), transfer.JoinColumns(columns, tenancy.Column.Quote), strings.Join(rows, ", ")), ""
	}
	if table.Kind == tenancy.KindShared {
		return "", "the owner has another row with this key, and the table is immutable"
	}
	var assignments []string
	for index, column := range columns {
		if isSameValue(candidate.preserved[0][index], candidate.owned[0][index]) {
			continue
		}
		for _, reference := range table.ReferencedBy {
			if slices.Contains(reference.ParentColumns, column) {
				return "", fmt.Sprintf("column %s would change, and the %s names it", column.Name, reference)
			}
		}
		assignments = append(assignments, column.Quote()+" = "+formatValue(candidate.preserved[0][index]))
	}
	return fmt.Sprintf("UPDATE %s SET %s WHERE %s;", table.GetRelation(), strings.Join(assignments, ", "), candidate.ownerVersion), ""
}

// checkConstraints does the checks that the replica role skips, and locks the referenced rows.
func (restoration *Restoration) checkConstraints(ctx context.Context, owner *pgx.Conn, current page) error {
	side := current.table.Source
	violations, err := side.ListViolationPredicates(ctx, owner)
	if err != nil {
		return err
	}
	for refusal, predicate := range violations {
		query := "SELECT " + side.GetKeySQL(side.Key) + " " + side.GetKeysSQL(current.listKeys()) + " AND " + predicate
		if err := current.visitRows(ctx, owner, query, nil, func(candidate *candidate) { restoration.refusals[candidate.ID] = refusal }); err != nil {
			return err
		}
	}
	return nil
}
