package global

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// The home's rows replace what a migration has written on a replica, which can derive from that cell's tenants.
// So the replica records those writes in cellshift.global_migrated_write, and keeps and reports each that the final rows lack.

const recordWriteSource = `
-- @oid@
DECLARE
    updated_key text[];
BEGIN
    BEGIN
        updated_key := CASE WHEN TG_OP = 'UPDATE' AND @old_key@ = @new_key@ THEN @new_key@ END;
    EXCEPTION WHEN undefined_column THEN
        updated_key := NULL;
    END;
    PERFORM cellshift.record_migrated_write(coalesce(pg_partition_root(TG_RELID), TG_RELID), TG_RELID, updated_key,
        CASE WHEN TG_OP <> 'INSERT' THEN cellshift.format_value(OLD) END, CASE WHEN TG_OP <> 'DELETE' THEN cellshift.format_value(NEW) END);
    RETURN NULL;
END`

func newRecordingTrigger(table *tenancy.Table) trigger {
	key := listKeyColumns(table)
	source := pg.FormatSQL(recordWriteSource, pg.Operands{"oid": formatOID(table.OID), "old_key": formatValues(key, "OLD"), "new_key": formatValues(key, "NEW")})
	return trigger{"cellshift_global_migration", "AFTER INSERT OR UPDATE OR DELETE", `ROW WHEN (pg_catalog.current_setting('cellshift.migration', true) <> ''
	AND pg_catalog.current_setting('cellshift.discard_replica_writes', true) IS DISTINCT FROM 'on')`, source}
}

// hasEndedWritesSQL is true if a migration has ended, and its writes await checkMigratedWrites.
const hasEndedWritesSQL = `EXISTS (SELECT FROM cellshift.global_migrated_write WHERE NOT is_discarded) AND NOT EXISTS (TABLE cellshift.open_migration)`

type (
	columnNumber = int16
	valueHash    = uint64
)

// writtenValue has a column's values before the first and after the last write of a migration.
type writtenValue struct {
	number   columnNumber
	old, new valueHash
}

// writtenRow combines a migration's writes of one row.
type writtenRow struct {
	records    []pgtype.TID
	isInserted bool
	values     []writtenValue
}

// recordLayout describes the records of a replica's table.
type recordLayout struct {
	// numbers has the fields of the table's records, and keyNumbers those of its key.
	numbers, keyNumbers []columnNumber
	// columns has the replicated columns.
	columns map[columnNumber]column
}

// writeCheck compares the recorded writes of one table with its rows.
type writeCheck struct {
	recordLayout
	seed maphash.Seed
	rows map[valueHash]*writtenRow
	// followsTenantAccess is false if no write is known to follow a use of a tenants' table. Different values are then taken for generated ones.
	followsTenantAccess bool
}

// varyingColumnsSQL selects, by table, the written columns that count as volatile: their type
// has changed since, or they reference a table into which the migration has inserted rows.
const varyingColumnsSQL = `
	WITH written AS MATERIALIZED (SELECT DISTINCT relation::oid, column_numbers, column_types, old_row IS NULL AS is_insertion FROM cellshift.global_migrated_write WHERE NOT is_discarded)
	SELECT json_object_agg(relation, numbers) FROM (
		SELECT relation, array_agg(number) AS numbers FROM (
			SELECT relation, number FROM written, unnest(column_numbers, column_types) AS field(number, type_oid), pg_attribute
			WHERE (attrelid, attnum) = (relation, number) AND atttypid <> type_oid
			UNION SELECT conrelid, unnest(conkey) FROM pg_constraint
			WHERE conrelid IN (SELECT relation FROM written) AND confrelid IN (SELECT relation FROM written WHERE is_insertion)) columns
		GROUP BY 1) tables`

// checkMigratedWrites must follow a batch whose snapshot of the home was taken after the end of the migration.
func (batch *batch) checkMigratedWrites(ctx context.Context) error {
	return pgx.BeginTxFunc(ctx, batch.replica, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) error {
		var relations []uint32
		err := tx.QueryRow(ctx, `WITH dropped AS (DELETE FROM cellshift.global_migrated_write WHERE NOT is_discarded AND relation NOT IN (SELECT relation FROM cellshift.global_table))
			SELECT array_agg(relation::oid) FROM cellshift.global_table AS t WHERE NOT EXISTS (TABLE cellshift.open_migration)
				AND EXISTS (SELECT FROM cellshift.global_migrated_write WHERE relation = t.relation AND NOT is_discarded)
				AND NOT EXISTS (SELECT FROM cellshift.global_modification WHERE relation = t.relation)`).Scan(&relations)
		var varying map[uint32][]columnNumber
		if err == nil && len(relations) > 0 {
			err = tx.QueryRow(ctx, varyingColumnsSQL).Scan(&varying)
		}
		for _, current := range batch.tables {
			if err == nil && slices.Contains(relations, current.replica.OID) {
				err = markDiscardedWrites(ctx, tx, current, varying[current.replica.OID])
			}
		}
		if err != nil {
			return fmt.Errorf("compare a migration's writes of global tables with the home's rows: %w", err)
		}
		return nil
	})
}

// markDiscardedWrites deletes the records of table whose values its rows have, and sets is_discarded in the others.
func markDiscardedWrites(ctx context.Context, tx pgx.Tx, table *table, varyingNumbers []columnNumber) error {
	layout, err := readRecordLayout(ctx, tx, table)
	if err != nil {
		return err
	}
	for number, current := range layout.columns {
		current.IsVolatile = current.IsVolatile || slices.Contains(varyingNumbers, number)
		layout.columns[number] = current
	}
	check := &writeCheck{recordLayout: layout, seed: maphash.MakeSeed(), rows: map[valueHash]*writtenRow{}}
	var record pgtype.TID
	var numbers []columnNumber
	var oldRow, newRow string
	var followsTenantAccess bool
	rows, _ := tx.Query(ctx, `SELECT ctid, column_numbers, coalesce(old_row, ''), coalesce(new_row, ''), follows_tenant_access FROM cellshift.global_migrated_write
		WHERE relation = $1::oid AND NOT is_discarded ORDER BY wal_position`, table.replica.OID) // ForEachRow reports the error.
	if _, err := pgx.ForEachRow(rows, []any{&record, &numbers, &oldRow, &newRow, &followsTenantAccess}, func() error {
		check.followsTenantAccess = check.followsTenantAccess || followsTenantAccess
		check.addWrite(record, check.hashFields(numbers, oldRow), check.hashFields(numbers, newRow))
		return nil
	}); err != nil {
		return err
	}
	discarded, err := check.listDiscardedRecords(ctx, tx, table)
	if err != nil {
		return err
	}
	for page := range slices.Chunk(discarded, 20*keysPerStatement) {
		if _, err := tx.Exec(ctx, `UPDATE cellshift.global_migrated_write SET is_discarded = true WHERE ctid = ANY ($1)`, page); err != nil {
			return err
		}
	}
	_, err = tx.Exec(ctx, `DELETE FROM cellshift.global_migrated_write WHERE relation = $1::oid AND NOT is_discarded`, table.replica.OID)
	return err
}

func readRecordLayout(ctx context.Context, querier pg.Querier, table *table) (recordLayout, error) {
	layout := recordLayout{columns: map[columnNumber]column{}}
	var number columnNumber
	var name string
	rows, _ := querier.Query(ctx, `SELECT attnum, attname::text FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY 1`, table.replica.OID) // ForEachRow reports the error.
	_, err := pgx.ForEachRow(rows, []any{&number, &name}, func() error {
		layout.numbers = append(layout.numbers, number)
		if index := table.findColumn(name); index >= 0 {
			layout.columns[number] = table.columns[index]
		}
		if table.isKeyColumn(column{Name: name}) {
			layout.keyNumbers = append(layout.keyNumbers, number)
		}
		return nil
	})
	return layout, err
}

// hashFields returns nil for an empty record.
func (check *writeCheck) hashFields(numbers []columnNumber, record string) map[columnNumber]valueHash {
	if record == "" {
		return nil
	}
	fields := make(map[columnNumber]valueHash, len(numbers))
	for number, field := range parseRowFields(numbers, record) {
		fields[number] = maphash.String(check.seed, field)
	}
	return fields
}

func (check *writeCheck) hashColumns(numbers []columnNumber, fields map[columnNumber]valueHash) (hash valueHash) {
	for _, number := range numbers {
		hash = maphash.Comparable(check.seed, [2]valueHash{hash, fields[number]})
	}
	return hash
}

// addWrite takes nil for the old fields of an insertion, and for the new ones of a deletion.
func (check *writeCheck) addWrite(record pgtype.TID, oldFields, newFields map[columnNumber]valueHash) {
	oldKey := check.hashColumns(check.keyNumbers, oldFields)
	row := check.rows[oldKey]
	if row == nil || oldFields == nil {
		row = &writtenRow{isInserted: oldFields == nil}
	}
	if oldFields != nil {
		delete(check.rows, oldKey)
	}
	if newFields == nil {
		return
	}
	check.rows[check.hashColumns(check.keyNumbers, newFields)] = row
	row.records = append(row.records, record)
	for number, value := range newFields {
		if index := slices.IndexFunc(row.values, func(written writtenValue) bool { return written.number == number }); index >= 0 {
			row.values[index].new = value
		} else if _, isReplicated := check.columns[number]; isReplicated && (row.isInserted || value != oldFields[number]) {
			row.values = append(row.values, writtenValue{number, oldFields[number], value})
		}
	}
}

// listStableNumbers returns the columns that are not volatile, and that every inserted row has. Without followsTenantAccess, they are those of the key.
func (check *writeCheck) listStableNumbers() []columnNumber {
	numbers := slices.DeleteFunc(slices.Clone(check.numbers), func(number columnNumber) bool {
		return check.columns[number].IsVolatile || !check.followsTenantAccess && !slices.Contains(check.keyNumbers, number)
	})
	for _, row := range check.rows {
		numbers = slices.DeleteFunc(numbers, func(number columnNumber) bool {
			return row.isInserted && !slices.ContainsFunc(row.values, func(written writtenValue) bool { return written.number == number })
		})
	}
	return numbers
}

// listDiscardedRecords reads the whole table. An insertion is kept if any row has its stable columns. An update is
// kept if its row has been deleted or has the written values. In a volatile column, or without followsTenantAccess, any value but the old one counts.
func (check *writeCheck) listDiscardedRecords(ctx context.Context, tx pgx.Tx, table *table) (discarded []pgtype.TID, err error) {
	stableNumbers, insertions := check.listStableNumbers(), map[valueHash][]pgtype.TID{}
	for _, row := range check.rows {
		if row.isInserted {
			fields := map[columnNumber]valueHash{}
			for _, written := range row.values {
				fields[written.number] = written.new
			}
			hash := check.hashColumns(stableNumbers, fields)
			insertions[hash] = append(insertions[hash], row.records...)
		}
	}
	var record string
	rows, _ := tx.Query(ctx, "SELECT cellshift.format_value(cellshift_row.*) FROM "+table.replica.Relation+" cellshift_row", pgx.QueryExecModeExec) // ForEachRow reports the error.
	_, err = pgx.ForEachRow(rows, []any{&record}, func() error {
		fields := check.hashFields(check.numbers, record)
		delete(insertions, check.hashColumns(stableNumbers, fields))
		row := check.rows[check.hashColumns(check.keyNumbers, fields)]
		if row != nil && !row.isInserted && slices.ContainsFunc(row.values, func(written writtenValue) bool {
			value := fields[written.number]
			return written.old != written.new && value != written.new && (value == written.old || check.followsTenantAccess && !check.columns[written.number].IsVolatile)
		}) {
			discarded = append(discarded, row.records...)
		}
		return nil
	})
	for _, records := range insertions {
		discarded = append(discarded, records...)
	}
	return discarded, err
}

// CheckDiscardedWrites returns an ErrConflict while the cell has a migration's write of a global table that the home's rows have replaced.
func CheckDiscardedWrites(ctx context.Context, cell pg.Querier) error {
	var writeCount int
	var tableNames string
	err := cell.QueryRow(ctx, `SELECT count(*), coalesce(string_agg(DISTINCT relation::text, ', '), '') FROM cellshift.global_migrated_write WHERE is_discarded`).Scan(&writeCount, &tableNames)
	if err != nil {
		return fmt.Errorf("count the rows of cellshift.global_migrated_write: %w", err)
	} else if writeCount > 0 {
		return fmt.Errorf("%w: the home's rows have replaced %d different writes of a migration to %s; read them on this cell in cellshift.global_migrated_write, "+
			"repeat on the home those that it needs, and delete them", ErrConflict, writeCount, tableNames)
	}
	return nil
}
