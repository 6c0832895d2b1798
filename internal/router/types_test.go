package router_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func (f *fixture) describeType(conn *pgx.Conn, name string) uint32 {
	f.t.Helper()
	description, err := conn.PgConn().Prepare(f.ctx, "", "SELECT $1::"+name, nil)
	require.NoError(f.t, err)
	return description.ParamOIDs[0]
}

func TestCatalogQueriesAgreeWithDescriptionsOfAnotherCellAndRouter(t *testing.T) {
	f := newFixture(t)
	number := f.describeType(f.connectClient("app@1"), "mood")
	f.startRouter()
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeDescribeExec, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		conn := f.connectClient("app@3")
		for _, sql := range []string{
			"SELECT oid FROM pg_type WHERE oid = $1",
			"SELECT typelem FROM pg_type WHERE typelem = $1::int8 UNION SELECT 0 WHERE false",
			"SELECT t.oid::int AS id FROM pg_catalog.pg_type t WHERE t.oid::regtype = $1::oid",
			"SELECT CAST(enumtypid AS bigint) FROM pg_enum WHERE enumtypid = $1::int4",
			"SELECT to_regtype(format_type($1, NULL))::oid::int8",
			fmt.Sprintf("SELECT atttypid FROM pg_attribute WHERE atttypid = $1 AND atttypid IN (%d) AND atttypid = ANY ('{23,%[1]d}')", number),
		} {
			var actual uint32
			require.NoError(t, conn.QueryRow(f.ctx, sql, mode, number).Scan(&actual), "%v: %s", mode, sql)
			require.Equal(t, number, actual, "%v: %s", mode, sql)
		}
	}
	conn := f.connectClient("app@3")
	var numbers []uint32
	require.NoError(t, conn.QueryRow(f.ctx, "SELECT array_agg(oid ORDER BY oid) FROM pg_type WHERE oid = ANY ($1)", []uint32{23, number}).Scan(&numbers))
	require.Equal(t, []uint32{23, number}, numbers)
	for _, sql := range []string{
		"PREPARE lookup AS SELECT oid FROM pg_type WHERE oid = $1; EXECUTE lookup('%d')",
		"DECLARE lookup CURSOR FOR SELECT oid::text FROM pg_type WHERE oid = %d; FETCH ALL FROM lookup",
	} {
		require.Equal(t, fmt.Sprint(number), f.queryText(conn, fmt.Sprintf(sql, number)))
	}
}

func TestValuesThatEqualTheOIDOfATypeAreUnchanged(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	number, oid := fmt.Sprint(f.describeType(conn, "mood")), f.queryText(f.admins[0], "SELECT 'mood'::regtype::oid")
	f.executeSQL(conn, "CREATE TEMP TABLE upload AS SELECT "+oid+"::oid AS content", "SELECT pg_advisory_lock("+oid+")")
	for _, sql := range []string{
		"SELECT " + oid + "::oid", "SELECT " + oid + "::int8 AS size, oid::int8 AS id FROM pg_type", "SELECT content FROM upload, pg_type",
		"SELECT objid FROM pg_locks JOIN pg_database ON database = oid WHERE locktype = 'advisory' AND pid = pg_backend_pid() AND classid = 0",
	} {
		require.Equal(t, oid, f.queryText(conn, sql), sql)
	}
	f.executeSQL(conn, "PREPARE assign AS UPDATE item SET n = $1 WHERE org_id = '1' AND EXISTS (SELECT FROM pg_type)", "EXECUTE assign("+number+")")
	require.Equal(t, number, f.queryText(conn, counterSQL+" AND n = "+number))
}

func TestClientKeepsTheNumberOfACommittedOrRecreatedType(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	f.executeSQL(conn, "BEGIN", "CREATE TYPE colour AS ENUM ()")
	uncommitted := f.queryText(conn, "SELECT 'colour'::regtype::oid")
	f.executeSQL(conn, "COMMIT")
	require.Equal(t, uncommitted, fmt.Sprint(f.describeType(conn, "colour")))

	f.executeSQL(conn, "BEGIN ISOLATION LEVEL REPEATABLE READ")
	number := f.queryText(conn, "SELECT 'mood'::regtype::oid")
	pgtest.Exec(t, f.cells[0].AppDSN, "DROP TYPE mood CASCADE; CREATE TYPE mood AS ENUM ('new')")
	require.Equal(t, number, f.queryText(f.connectClient("app@1"), "SELECT 'mood'::regtype::oid"))
	labelSQL := "SELECT min(enumlabel::text) FROM pg_enum WHERE enumtypid = " + number
	require.Equal(t, "busy", f.queryText(conn, labelSQL))
	require.Equal(t, number, f.queryText(conn, "SELECT enumtypid FROM pg_enum WHERE enumlabel = 'busy'"))
	f.executeSQL(conn, "COMMIT")
	require.Equal(t, "new", f.queryText(conn, labelSQL))
}

func TestRecreatedCompositeTypeHasAnotherNumber(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	f.executeSQL(conn, "CREATE TYPE price AS (net int, tax int)")
	number := f.describeType(conn, "price")
	f.executeSQL(conn, "DROP TYPE price; CREATE TYPE price AS (tax int, net int)")
	require.NotEqual(t, number, f.describeType(conn, "price"))
}

func TestBinaryRowsOfAnUndescribedPortalHaveTypeNumbers(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	number := binary.BigEndian.AppendUint32(nil, f.describeType(conn, "mood"))
	frontend := conn.PgConn().Frontend()
	for _, portal := range []string{"", "named"} {
		frontend.Send(&pgproto3.Parse{Query: "SELECT ARRAY['calm'::mood]"})
		frontend.Send(&pgproto3.Bind{DestinationPortal: portal, ResultFormatCodes: []int16{1}})
		frontend.Send(&pgproto3.Execute{Portal: portal})
	}
	frontend.Send(&pgproto3.Sync{})
	require.NoError(t, frontend.Flush())
	var messageTypes []byte
	for !bytes.HasSuffix(messageTypes, []byte("Z")) {
		message, err := conn.PgConn().ReceiveMessage(f.ctx)
		require.NoError(t, err)
		if row, isRow := message.(*pgproto3.DataRow); isRow {
			require.Equal(t, number, row.Values[0][8:12])
		}
		encoded, err := message.Encode(nil)
		require.NoError(t, err)
		messageTypes = append(messageTypes, encoded[0])
	}
	require.Equal(t, "12DC12DCZ", string(messageTypes))
}

func TestBinaryCopyHasTypeNumbers(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	// The bytea has the bytes of an array, and must keep the cell's OID. The text makes the row too large for a buffer without a reservation.
	f.executeSQL(conn, `CREATE TABLE "Diary" (derived int GENERATED ALWAYS AS (1) STORED, encoded bytea, moods mood[], body text)`,
		`INSERT INTO "Diary" VALUES (DEFAULT, array_send('{calm}'::mood[]), '{busy}', repeat('x', 200000)), (DEFAULT, NULL, NULL, NULL), (DEFAULT, NULL, '{}', '')`)
	var cellOID uint32
	require.NoError(t, f.admins[0].QueryRow(f.ctx, "SELECT 'mood'::regtype::oid").Scan(&cellOID))
	number := binary.BigEndian.AppendUint32(nil, f.describeType(conn, "mood"))
	for _, sql := range []string{
		`COPY public."Diary" TO STDOUT (FORMAT 'binary')`, `COPY BINARY "Diary" (moods, encoded) TO STDOUT`,
		"COPY (SELECT ROW(moods::text, 1), moods, encoded FROM \"Diary\" -- comment\n) TO STDOUT WITH BINARY;",
		`COPY (UPDATE "Diary" SET body = body RETURNING *) TO STDOUT (FORMAT BINARY)`,
	} {
		for _, requests := range [][]messages{{newQuery(sql)}, {newQuery("BEGIN"), newQuery(sql)}, {newPipeline(sql, "COPY (SELECT 1) TO STDOUT")}} {
			responses := strings.Join(recordResponses(t, conn, requests), "\n")
			countOccurrences := func(oid []byte) int { return strings.Count(responses, " "+strings.Trim(fmt.Sprintf("%d", oid), "[]")) }
			require.Equal(t, 2, countOccurrences(number), sql)
			require.Equal(t, 1, countOccurrences(append(binary.BigEndian.AppendUint32(nil, cellOID), 0, 0, 0, 1, 0, 0, 0, 1)), sql)
		}
	}
	f.requireCode(pgerrcode.UndefinedTable, f.trySQL(conn, "COPY absent TO STDOUT (FORMAT binary)"))
	f.requireCode(pgerrcode.UndefinedColumn, f.trySQL(conn, "COPY item (absent) TO STDOUT (FORMAT binary)"))
	f.executeSQL(conn, "COPY ("+incrementSQL+" RETURNING n) TO STDOUT (FORMAT binary)")
	require.Equal(t, "1", f.queryText(f.admins[0], counterSQL))
}

func TestCompositeTypeNamesEqualThoseOfRegtype(t *testing.T) {
	f := newFixture(t)
	const attributes = ` a integer, b text[], c public.mood, d public.mood[], e "char", f bit, g character, h timestamp with time zone, i information_schema.sql_identifier`
	f.executeSQL(f.admins[0], "CREATE TYPE public.sample AS ("+attributes+")")
	require.Equal(t, "public.sample"+attributes, f.queryText(f.admins[0], "SELECT cellshift.format_type_name('sample'::regtype)"))
}

// After each step's migration of both cells, newName has the numbers that name had before.
func TestTypeKeepsItsNumberThroughRenames(t *testing.T) {
	f := newFixture(t)
	migrate := func(sql string) {
		for _, cell := range f.cells {
			pgtest.Exec(t, cell.AppDSN, sql)
		}
	}
	getNumbers := func(name string) string {
		f.stopRouter()
		f.startRouter()
		sql := fmt.Sprintf("SELECT ARRAY[oid, typarray] FROM pg_type WHERE oid = '%s'::regtype", name)
		numbers := f.queryText(f.connectClient("app@1"), sql)
		require.Equal(t, numbers, f.queryText(f.connectClient("app@3"), sql), "%s on the other cell", name)
		return numbers
	}
	migrate(`CREATE VIEW summary AS SELECT 1; CREATE TYPE price AS (net int); CREATE DOMAIN feeling AS mood; CREATE TYPE span AS RANGE (subtype = int);
		CREATE TABLE draft (); CREATE SCHEMA other; CREATE EXTENSION hstore`)
	for _, step := range []struct{ name, migration, newName string }{
		{"summary", "ALTER VIEW summary RENAME TO report", "report"},
		{"draft", "ALTER TABLE draft RENAME TO old_draft; CREATE TABLE draft ()", "old_draft"},
		{"draft", "DROP TABLE old_draft", "draft"},
		{"price", "ALTER TYPE price ADD ATTRIBUTE tax int", "price"},
		{"feeling", "ALTER TYPE mood RENAME TO temper; CREATE TYPE mood AS ENUM ()", "feeling"},
		{"temper", "DROP TYPE mood; ALTER TYPE temper RENAME TO mood", "mood"},
		{"span_multirange", "ALTER TYPE span_multirange SET SCHEMA other", "other.span_multirange"},
		{"hstore", "ALTER TYPE price SET SCHEMA other; ALTER SCHEMA public RENAME TO shop", "shop.hstore"},
	} {
		expected := getNumbers(step.name)
		migrate(step.migration)
		require.Equal(t, expected, getNumbers(step.newName), step.migration)
	}
	require.Equal(t, "0", f.queryText(f.admins[0], "SELECT count(*) FROM cellshift.type_origin WHERE type NOT IN (SELECT oid FROM pg_type)"))
}

func TestLookupOfATableThatAnotherCellHasDescribedEndsTheSession(t *testing.T) {
	f := newFixture(t)
	describeTable := func(conn *pgx.Conn) uint32 {
		description, err := conn.PgConn().Prepare(f.ctx, "", counterSQL, nil)
		require.NoError(t, err)
		return description.Fields[0].TableOID
	}
	const lookupSQL = "SELECT attname FROM pg_attribute WHERE attnum = 3 AND attrelid = "
	constantClient, parameterClient := f.connectClient("app@1"), f.connectClient("app@1")
	sourceOID := describeTable(constantClient)
	require.Equal(t, sourceOID, describeTable(parameterClient))
	require.Equal(t, "n", f.queryText(constantClient, fmt.Sprint(lookupSQL, sourceOID)))
	f.moveTenant()
	require.Equal(t, "n", f.queryText(constantClient, fmt.Sprint(lookupSQL, describeTable(constantClient))))
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(constantClient, fmt.Sprint(lookupSQL, sourceOID)))
	_, err := parameterClient.Exec(f.ctx, lookupSQL+"$1", sourceOID)
	f.requireCode(pgerrcode.SerializationFailure, err)
	require.True(t, constantClient.IsClosed() && parameterClient.IsClosed())
}
