package global

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// keysPerStatement and bytesPerStatement bound the rows in a mover's memory.
const (
	keysPerStatement  = 500
	bytesPerStatement = 8 << 20
)

// rowKey is the text of an array of a row's key columns, and rowText that of its replicated columns.
type (
	rowKey  = string
	rowText = string
)

// cellTable is a global table on one cell.
type cellTable struct {
	OID uint32
	// Name is quoted, and Relation is its form for FROM.
	Name, Relation string
	Definition     definition
	Columns        []column
	// Signature is empty while the table's triggers are incomplete.
	Signature string
	// ComparedSignature is nil until the replica's first comparison.
	ComparedSignature *string
	PrefersHome       bool
	// IsModified is true if a migration or an operator has written the replica's table.
	IsModified bool
	// ID, HomeID and IsCreated are the columns of cellshift.global_table.
	ID, HomeID string
	IsCreated  bool
	Owner      uint32
	// IsMigrationOpen is read in the snapshot of the other fields, so it is true if they show the changes of a running migration.
	IsMigrationOpen bool
	// HasUnloggedDeletions is that column of cellshift.global_table.
	HasUnloggedDeletions bool
	// ReplacedOIDs has the home's earlier tables with this name.
	ReplacedOIDs []uint32
}

// column is not generated.
type column struct {
	Name, Type string
	// IsUnique is true if a unique index or an exclusion constraint reads the column.
	IsUnique bool
	// IsIdentity is true if no UPDATE can assign the column.
	IsIdentity bool
	// IsVolatile is true if a migration that inserts one row on every cell is likely to give it a different value on each.
	IsVolatile bool
}

// isGeneratedIdentifier is true if a tenant's row can name a row by a value that differs between the runs of a migration.
func (current column) isGeneratedIdentifier() bool {
	return current.IsVolatile && (current.IsUnique || current.Type == "uuid")
}

const listTablesSQL = `
	SELECT c.oid, cellshift.quote_table(c.oid), concat(CASE relkind WHEN 'r' THEN 'ONLY ' END, cellshift.quote_table(c.oid)), definition,
		(SELECT json_agg(json_build_object('Name', attname, 'Type', format_type(atttypid, -1), 'IsUnique', EXISTS (
				SELECT FROM pg_index WHERE indrelid = c.oid AND (indisunique OR indisexclusion) AND (attnum = ANY (indkey) OR EXISTS (
					SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND refobjid = c.oid AND refobjsubid = attnum))),
				'IsIdentity', attidentity = 'a', 'IsVolatile', attidentity <> '' OR atttypid IN ('timestamp'::regtype, 'timestamptz'::regtype)
					OR atttypid = 'uuid'::regtype AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype = 'f' AND attnum = ANY (conkey))
					OR EXISTS (SELECT FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum) AND adbin::text ~ ':funcformat 0')) ORDER BY attnum)
			FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''),
		coalesce(cellshift.get_global_signature(relation), ''), signature, prefers_home,
		EXISTS (SELECT FROM cellshift.global_modification m WHERE m.relation = t.relation), id::text, coalesce(home_id::text, ''), is_created, relowner,
		EXISTS (TABLE cellshift.open_migration), has_unlogged_deletions, replaced_relations::oid[]
	FROM cellshift.global_table t JOIN pg_class c ON c.oid = relation ORDER BY 2`

func listCellTables(ctx context.Context, querier pg.Querier) ([]*cellTable, error) {
	rows, _ := querier.Query(ctx, listTablesSQL) // CollectRows reports the error.
	tables, err := pgx.CollectRows(rows, pgx.RowToAddrOfStructByPos[cellTable])
	if err != nil {
		return nil, fmt.Errorf("list the global tables: %w", err)
	}
	return tables, nil
}

// table is a global table on both cells, with the work of one synchronization.
type table struct {
	home, replica *cellTable
	// columns are the replica's columns that the home has too. They differ only during a migration.
	columns []column

	// changed has the keys to synchronize.
	changed map[rowKey]bool
	// tombstones has the first unapplied deletion of those whose referential actions must run.
	tombstones map[rowKey]entry
	// laterTombstones has the other deletions of those keys.
	laterTombstones []entry
	// lostDeletions has the keys whose deletion the replica has applied, and the home has lost.
	lostDeletions map[rowKey]bool
	// operations has the letters of each key's log entries that the replica has not applied.
	operations      map[rowKey]string
	needsComparison bool
	// isAltered is true if DDL has changed the table on either cell since its last comparison.
	isAltered bool
	// foreignKeys caches the result of listForeignKeys.
	foreignKeys        []foreignKey
	hasReadForeignKeys bool
}

// pairTables skips a table that only one cell has.
func pairTables(homeTables, replicaTables []*cellTable) (tables []*table, err error) {
	for _, replica := range replicaTables {
		home := findHomeTable(replica, homeTables, replicaTables)
		if home == nil {
			continue
		}
		paired := &table{home: home, replica: replica, changed: map[rowKey]bool{}, tombstones: map[rowKey]entry{}, lostDeletions: map[rowKey]bool{}, operations: map[rowKey]string{}}
		if paired.home.Signature == "" || replica.Signature == "" {
			return nil, fmt.Errorf("a trigger of global table %s is missing or disabled, or its key has changed, until the controllers restore it", replica.Name)
		}
		if !slices.EqualFunc(paired.home.Definition.Key, replica.Definition.Key, func(left, right keyColumn) bool { return left.Name == right.Name }) {
			return nil, fmt.Errorf("global table %s has another key on the home", replica.Name)
		}
		paired.columns = slices.DeleteFunc(slices.Clone(replica.Columns), func(candidate column) bool {
			return !slices.ContainsFunc(paired.home.Columns, func(other column) bool { return other.Name == candidate.Name })
		})
		paired.needsComparison = paired.isJoining() || *replica.ComparedSignature == "" || replica.HomeID != home.ID
		paired.isAltered = !paired.isJoining() && *replica.ComparedSignature != paired.getSignature()
		tables = append(tables, paired)
	}
	return tables, nil
}

// findHomeTable returns the table that replica has followed, also under another name, or else one with its name that no other table follows.
func findHomeTable(replica *cellTable, homeTables, replicaTables []*cellTable) *cellTable {
	index := slices.IndexFunc(homeTables, func(home *cellTable) bool { return home.ID == replica.HomeID })
	if index < 0 {
		index = slices.IndexFunc(homeTables, func(home *cellTable) bool {
			return home.Name == replica.Name && !slices.ContainsFunc(replicaTables, func(other *cellTable) bool { return other.HomeID == home.ID })
		})
	}
	if index < 0 {
		return nil
	}
	return homeTables[index]
}

// withColumns returns a view of table whose rowText has only the columns that isIncluded accepts.
func (table *table) withColumns(isIncluded func(column) bool) *table {
	view := *table
	view.columns = slices.DeleteFunc(slices.Clone(table.columns), func(candidate column) bool { return !isIncluded(candidate) })
	return &view
}

func (table *table) isKeyColumn(candidate column) bool {
	return slices.ContainsFunc(table.replica.Definition.Key, func(part keyColumn) bool { return part.Name == candidate.Name })
}

// isJoining is true until the first comparison. The replica's rows are then no copies of the home's.
func (table *table) isJoining() bool { return table.replica.ComparedSignature == nil }

func (table *table) getSignature() string {
	return table.home.Signature + "/" + table.replica.Signature + "/" + table.replica.Name
}

func (table *table) isReferenced() bool {
	return len(table.replica.Definition.Referrers)+len(table.home.Definition.Referrers) > 0
}

// formatSQL fills in a template for side, in which cellshift_row is a row of the table and cellshift_input an element of the text array $1:
//
//	@relation@, @name@, @columns@  the table and its replicated columns
//	@input@                        a FROM item for $1
//	@key@, @row@                   the rowKey and the rowText of cellshift_row
//	@matches_key@, @matches_row@   the conditions that cellshift_row has the key of cellshift_input, which is a rowKey or a rowText
//	@values@                       the columns of cellshift_input, which is a rowText
//
// Every name is qualified, because a statement can run with the application's search_path.
func (table *table) formatSQL(side *cellTable, template string) string {
	key := side.Definition.Key
	getMatch := func(getIndex func(keyColumn) int) string {
		return joinItems(key, " AND ", func(part keyColumn) string {
			return fmt.Sprintf("%s %s %s", qualifyColumn(part.Name), part.Operator, getElement(getIndex(part), part.Type))
		})
	}
	return pg.FormatSQL(template, pg.Operands{
		"relation": side.Relation, "name": side.Name,
		"columns":     joinItems(table.columns, ", ", func(part column) string { return pg.QuoteIdentifier(part.Name) }),
		"input":       "(SELECT element::pg_catalog.text[] AS fields, element FROM pg_catalog.unnest($1::pg_catalog.text[]) element OFFSET 0) cellshift_input",
		"key":         formatArray(sliceutil.Map(key, func(part keyColumn) string { return "pg_catalog.concat(" + qualifyColumn(part.Name) + ")" })),
		"row":         formatArray(sliceutil.Map(table.columns, func(part column) string { return qualifyColumn(part.Name) })),
		"matches_key": getMatch(func(part keyColumn) int { return slices.Index(key, part) }),
		"matches_row": getMatch(func(part keyColumn) int { return table.findColumn(part.Name) }),
		"values":      joinItems(table.columns, ", ", func(part column) string { return table.getValue(side, part.Name) }),
	})
}

func (table *table) findColumn(name string) int {
	return slices.IndexFunc(table.columns, func(candidate column) bool { return candidate.Name == name })
}

// getValue returns a column of cellshift_input, which is a rowText, in its type on side.
func (table *table) getValue(side *cellTable, name string) string {
	return getElement(table.findColumn(name), side.Columns[slices.IndexFunc(side.Columns, func(candidate column) bool { return candidate.Name == name })].Type)
}

func getElement(index int, typeName string) string {
	return fmt.Sprintf("cellshift_input.fields[%d]::%s", index+1, typeName)
}

func qualifyColumn(name string) string { return "cellshift_row." + pg.QuoteIdentifier(name) }

// formatArray returns the text of an array with the texts of expressions.
func formatArray(expressions []string) string {
	return "ARRAY[" + joinItems(expressions, ", ", func(expression string) string { return "(" + expression + `)::pg_catalog.text COLLATE pg_catalog."C"` }) + "]::pg_catalog.text"
}

// queryTexts runs sql for each page of inputs, and returns the values of its one column.
func queryTexts(ctx context.Context, conn *pgx.Conn, sql string, inputs []string) (texts []string, err error) {
	err = splitRows(inputs, func(page []string) (err error) {
		// The statement is planned for each call: a cached plan would outlive a migration.
		rows, _ := conn.Query(ctx, sql, pgx.QueryExecModeExec, page) // AppendRows reports the error.
		texts, err = pgx.AppendRows(texts, rows, pgx.RowTo[string])
		return err
	})
	return texts, err
}

// readRows calls write for each page of side's rows that have one of keys. write must not use conn.
func (table *table) readRows(ctx context.Context, conn *pgx.Conn, side *cellTable, keys []rowKey, write func([]rowText) error) error {
	sql := table.formatSQL(side, `SELECT @row@ FROM (SELECT DISTINCT ON (cellshift_row.tableoid, cellshift_row.ctid) cellshift_row.*
		FROM @input@ JOIN @relation@ cellshift_row ON @matches_key@) cellshift_row`)
	for keyPage := range slices.Chunk(keys, keysPerStatement) {
		page := rowPage{write: write}
		var row rowText
		rows, _ := conn.Query(ctx, sql, pgx.QueryExecModeExec, keyPage) // ForEachRow reports the error.
		if _, err := pgx.ForEachRow(rows, []any{&row}, func() error { return page.addRow(row) }); err != nil {
			return err
		}
		if err := page.flushRows(); err != nil {
			return err
		}
	}
	return nil
}

// rowPage collects the rows of one statement.
type rowPage struct {
	rows      []rowText
	byteCount int
	write     func([]rowText) error
}

func (page *rowPage) addRow(row rowText) error {
	page.rows, page.byteCount = append(page.rows, row), page.byteCount+len(row)
	if len(page.rows) < keysPerStatement && page.byteCount < bytesPerStatement {
		return nil
	}
	return page.flushRows()
}

func (page *rowPage) flushRows() error {
	rows := page.rows
	if page.rows, page.byteCount = nil, 0; len(rows) == 0 {
		return nil
	}
	return page.write(rows)
}

// splitRows calls write for each page of rows.
func splitRows(rows []rowText, write func([]rowText) error) error {
	page := rowPage{write: write}
	for _, row := range rows {
		if err := page.addRow(row); err != nil {
			return err
		}
	}
	return page.flushRows()
}

// listAbsentKeys returns those of keys for which side has no row.
func (table *table) listAbsentKeys(ctx context.Context, conn *pgx.Conn, side *cellTable, keys []rowKey) ([]rowKey, error) {
	return queryTexts(ctx, conn, table.formatSQL(side, `SELECT cellshift_input.element FROM @input@ WHERE NOT EXISTS (SELECT FROM @relation@ cellshift_row WHERE @matches_key@)`), keys)
}
