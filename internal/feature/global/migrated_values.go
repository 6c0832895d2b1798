package global

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// A later step of a replica's run can read what an earlier one has written. The application's
// update on the unmigrated home replaces the whole row, so the replicator then repeats the run's writes.

// rowFields has elements of an array's text, by the number of their column.
type rowFields map[columnNumber]string

// migratedRow combines the records of one row. before has the first old value of each column that the run has changed, and after the last new one.
type migratedRow struct {
	before, after rowFields
	isRunOnHome   bool
}

// matchesRecordsSQL selects the pending records of table $1 that have one of the keys $2.
const matchesRecordsSQL = `md5(row_key) = ANY (ARRAY(SELECT md5(unnest($2::text[] COLLATE "C")))) AND row_key IS NOT NULL AND relation = $1::oid AND NOT is_discarded`

func parseRowFields(numbers []columnNumber, record string) rowFields {
	fields := rowFields{}
	for index, field := range convertRecordFields(record) {
		if index < len(numbers) { // A concurrent migration can have added a column.
			fields[numbers[index]] = field
		}
	}
	return fields
}

// repeatMigratedWrites follows writeChanges while a migration is open.
func (batch *batch) repeatMigratedWrites(ctx context.Context, table *table) error {
	if !table.replica.IsMigrationOpen {
		return nil
	}
	for keys := range slices.Chunk(table.selectLiveKeys(slices.Sorted(maps.Keys(table.changed))), keysPerStatement) {
		rows, err := batch.readMigratedRows(ctx, table, keys)
		if err == nil && len(rows) > 0 {
			err = batch.repeatMigratedRows(ctx, table, rows)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readMigratedRows omits the rows that the home has inserted, which are other rows than the run's.
func (batch *batch) readMigratedRows(ctx context.Context, table *table, keys []rowKey) (map[rowKey]*migratedRow, error) {
	migrated := map[rowKey]*migratedRow{}
	var key rowKey
	var numbers []columnNumber
	var oldRow, newRow string
	var isRunOnHome bool
	rows, _ := batch.replica.Query(ctx, `SELECT row_key, column_numbers, old_row, new_row, is_run_on_home FROM cellshift.global_migrated_write
		WHERE `+matchesRecordsSQL+` ORDER BY wal_position`, pgx.QueryExecModeExec, table.replica.OID,
		slices.DeleteFunc(slices.Clone(keys), func(key rowKey) bool { return strings.Contains(table.operations[key], "I") })) // ForEachRow reports the error.
	_, err := pgx.ForEachRow(rows, []any{&key, &numbers, &oldRow, &newRow, &isRunOnHome}, func() error {
		if migrated[key] == nil {
			migrated[key] = &migratedRow{before: rowFields{}, after: rowFields{}}
		}
		row, oldFields := migrated[key], parseRowFields(numbers, oldRow)
		row.isRunOnHome = row.isRunOnHome || isRunOnHome
		for number, value := range parseRowFields(numbers, newRow) {
			if value != oldFields[number] {
				if _, isChanged := row.before[number]; !isChanged {
					row.before[number] = oldFields[number]
				}
				row.after[number] = value
			}
		}
		return nil
	})
	return migrated, err
}

// repeatMigratedRows assigns each column that has its value from before the run again, until the home's run has updated the row.
// From that update, it keeps only the replica's identifiers, for checkReferencedValues.
func (batch *batch) repeatMigratedRows(ctx context.Context, table *table, migrated map[rowKey]*migratedRow) error {
	layout, err := readRecordLayout(ctx, batch.replica, table)
	if err != nil {
		return err
	}
	type assignment struct {
		names []string
		row   rowText
	}
	var assignments []assignment
	// The home's run has updated the rows with these keys, to the replica's values or to others.
	var equalKeys, differentKeys []rowKey
	var key rowKey
	var record string
	rows, _ := batch.replica.Query(ctx, table.formatSQL(table.replica, `SELECT cellshift_input.element, cellshift.format_value(cellshift_row.*) FROM @input@ JOIN @relation@ cellshift_row ON @matches_key@`),
		pgx.QueryExecModeExec, slices.Collect(maps.Keys(migrated))) // ForEachRow reports the error.
	if _, err := pgx.ForEachRow(rows, []any{&key, &record}, func() error {
		var names, values []string
		fields, row := parseRowFields(layout.numbers, record), migrated[key]
		hasMigratedUpdate, isEqual := strings.Contains(table.operations[key], migratedUpdate), true
		for _, number := range layout.numbers {
			current, isReplicated := layout.columns[number]
			value, isChanged := row.after[number]
			isDifferent := isReplicated && isChanged && fields[number] != value
			isEqual = isEqual && !isDifferent
			isUnmigrated := !hasMigratedUpdate && !row.isRunOnHome && fields[number] == row.before[number]
			if table.isKeyColumn(current) {
				names, values = append(names, current.Name), append(values, fields[number])
			} else if isDifferent && (isUnmigrated || hasMigratedUpdate && !table.hasApplicationUpdate(key) && current.isGeneratedIdentifier()) {
				names, values = append(names, current.Name), append(values, value)
			}
		}
		if hasMigratedUpdate && isEqual {
			equalKeys = append(equalKeys, key)
		} else if hasMigratedUpdate {
			differentKeys = append(differentKeys, key)
		}
		if len(names) > len(layout.keyNumbers) {
			assignments = append(assignments, assignment{names, "{" + strings.Join(values, ",") + "}"})
		}
		return nil
	}); err != nil {
		return err
	}
	if _, err := batch.replica.Exec(ctx, `DELETE FROM cellshift.global_migrated_write WHERE `+matchesRecordsSQL, pgx.QueryExecModeExec, table.replica.OID, equalKeys); err != nil {
		return err
	}
	if _, err := batch.replica.Exec(ctx, `UPDATE cellshift.global_migrated_write SET is_run_on_home = true WHERE NOT is_run_on_home AND `+matchesRecordsSQL,
		pgx.QueryExecModeExec, table.replica.OID, differentKeys); err != nil {
		return err
	}
	for _, group := range sliceutil.GroupBy(assignments, func(current assignment) string { return strings.Join(current.names, "\x00") }) {
		view := table.withColumns(func(candidate column) bool { return slices.Contains(group[0].names, candidate.Name) })
		if err := batch.tryUpdateRows(ctx, view, sliceutil.Map(group, func(current assignment) rowText { return current.row })); err != nil {
			return err
		}
	}
	return nil
}
