package global

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// maxRefusalCount bounds the statements that one search for the rows which a constraint refuses may roll back.
const maxRefusalCount = 2000

// updateRows gives the rows with keys the home's values in place, so that a locking read finds them and the replica's other columns stay.
// A row whose new unique value another row still has is retried after that one.
func (batch *batch) updateRows(ctx context.Context, table *table, keys []rowKey) error {
	search := refusalSearch{batch: batch, isRefusal: isDuplicateError, write: func(rows []rowText) error { return batch.assignColumns(ctx, table, table.columns, rows) }}
	if err := table.readRows(ctx, batch.home, table.home, keys, func(rows []rowText) error { return search.writeRows(ctx, rows) }); err != nil {
		return err
	}
	for previousCount := -1; len(search.refused) != previousCount && search.refusalCount < maxRefusalCount; {
		rows := search.refused
		previousCount, search.refused = len(rows), nil
		slices.Reverse(rows)
		if err := splitRows(rows, func(page []rowText) error { return search.writeRows(ctx, page) }); err != nil {
			return err
		}
	}
	return batch.replaceRows(ctx, table, search.refused)
}

// replaceRows deletes and inserts rows that exchange unique values. Its table lock makes a locking read start before or after that.
// The lock's short timeout limits the wait of the tenants that queue behind it.
func (batch *batch) replaceRows(ctx context.Context, table *table, rows []rowText) error {
	if len(rows) == 0 {
		return nil
	}
	if _, err := batch.replica.Exec(ctx, `SELECT set_config('lock_timeout', least(setting::int, 3000)::text, true) FROM pg_settings WHERE name = 'lock_timeout';
		LOCK TABLE `+table.replica.Relation+` IN EXCLUSIVE MODE`); err != nil {
		return err
	}
	complete := *table
	complete.columns = table.replica.Columns
	rows, err := queryTexts(ctx, batch.replica, table.formatSQL(table.replica, `DELETE FROM @relation@ cellshift_row USING @input@ WHERE @matches_row@ RETURNING `)+
		formatArray(sliceutil.Map(complete.columns, func(current column) string {
			if index := table.findColumn(current.Name); index >= 0 {
				return getElement(index, "pg_catalog.text")
			}
			return qualifyColumn(current.Name)
		})), rows)
	if err != nil {
		return err
	}
	return batch.insertRows(ctx, &complete, rows)
}

// tryUpdateRows writes as much of rows as the constraints admit before the batch's other changes: all columns, those that no unique index reads, or none.
func (batch *batch) tryUpdateRows(ctx context.Context, table *table, rows []rowText) (err error) {
	for _, columns := range [][]column{table.columns, table.withColumns(func(candidate column) bool { return !candidate.IsUnique }).columns} {
		if rows, err = batch.tryWriteRows(ctx, rows, func(page []rowText) error { return batch.assignColumns(ctx, table, columns, page) }); err != nil {
			return err
		}
	}
	return nil
}

// tryWriteRows returns the rows that a constraint or a column's type refuses.
func (batch *batch) tryWriteRows(ctx context.Context, rows []rowText, write func([]rowText) error) ([]rowText, error) {
	search := refusalSearch{batch: batch, write: write, isRefusal: func(err error) bool {
		serverError, ok := errors.AsType[*pgconn.PgError](err)
		return ok && (pgerrcode.IsIntegrityConstraintViolation(serverError.Code) || pgerrcode.IsDataException(serverError.Code))
	}}
	err := splitRows(rows, func(page []rowText) error { return search.writeRows(ctx, page) })
	return search.refused, err
}

// assignColumns waits for a tenant's foreign key lock only if it changes a unique value.
// The replica's BEFORE trigger makes an UPDATE that assigns a unique column lock its rows FOR UPDATE, even if the value stays.
func (batch *batch) assignColumns(ctx context.Context, table *table, columns []column, rows []rowText) error {
	columns = slices.DeleteFunc(slices.Clone(columns), func(current column) bool { return current.IsIdentity })
	unique := slices.DeleteFunc(slices.Clone(columns), func(current column) bool { return !current.IsUnique })
	keepsUniqueValues := "true"
	if len(unique) > 0 {
		keepsUniqueValues = formatArray(sliceutil.Map(unique, func(current column) string { return qualifyColumn(current.Name) })) + " OPERATOR(pg_catalog.=) " +
			formatArray(sliceutil.Map(unique, func(current column) string { return table.getValue(table.replica, current.Name) }))
	}
	update := func(assigned []column, condition string) (rowCount int, err error) {
		if len(assigned) == 0 {
			return 0, nil
		}
		assignments := joinItems(assigned, ", ", func(current column) string {
			return pg.QuoteIdentifier(current.Name) + " = " + table.getValue(table.replica, current.Name)
		})
		return batch.writeRows(ctx, table, table.formatSQL(table.replica, `UPDATE @relation@ cellshift_row SET `)+assignments+
			table.formatSQL(table.replica, ` FROM @input@ WHERE @matches_row@ AND `)+condition+` RETURNING ''`, rows)
	}
	rowCount, err := update(slices.DeleteFunc(slices.Clone(columns), func(current column) bool { return current.IsUnique }), keepsUniqueValues)
	if err == nil && rowCount < len(rows) {
		_, err = update(columns, "NOT ("+keepsUniqueValues+")")
	}
	return err
}

func isDuplicateError(err error) bool {
	return pg.HasCode(err, pgerrcode.UniqueViolation, pgerrcode.ExclusionViolation)
}

// refusalSearch writes rows, and collects those for which write fails with an error that isRefusal accepts.
type refusalSearch struct {
	batch        *batch
	write        func([]rowText) error
	isRefusal    func(error) bool
	refused      []rowText
	refusalCount int
}

// writeRows bisects rows until maxRefusalCount is reached. From then on, one refused row counts for its whole page.
func (search *refusalSearch) writeRows(ctx context.Context, rows []rowText) error {
	isRefused, err := runInSavepoint(ctx, search.batch.replica, search.isRefusal, func() error { return search.write(rows) })
	if !isRefused {
		return err
	}
	if search.refusalCount++; len(rows) == 1 || search.refusalCount >= maxRefusalCount {
		search.refused = append(search.refused, rows...)
		return nil
	}
	if err := search.writeRows(ctx, rows[:len(rows)/2]); err != nil {
		return err
	}
	return search.writeRows(ctx, rows[len(rows)/2:])
}

// runInSavepoint rolls work back, and returns true, if it fails with an error that isRefusal accepts.
func runInSavepoint(ctx context.Context, conn *pgx.Conn, isRefusal func(error) bool, work func() error) (isRefused bool, err error) {
	if _, err := conn.Exec(ctx, "SAVEPOINT attempt"); err != nil {
		return false, err
	}
	endSQL := "RELEASE attempt"
	if err = work(); isRefusal(err) {
		isRefused, endSQL = true, "ROLLBACK TO attempt; "+endSQL
	} else if err != nil {
		return false, err
	}
	_, err = conn.Exec(ctx, endSQL)
	return isRefused && err == nil, err
}
