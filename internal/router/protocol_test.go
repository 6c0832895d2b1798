package router_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

type messages = []pgproto3.FrontendMessage

const noticeSQL = "DO $$ BEGIN RAISE NOTICE 'progress'; END $$"

var syncMessage, flushMessage = &pgproto3.Sync{}, &pgproto3.Flush{}

func newQuery(sql string) messages { return messages{&pgproto3.Query{String: sql}} }

func newUnnamed(statements ...string) (result messages) {
	for _, sql := range statements {
		result = append(result, &pgproto3.Parse{Query: sql}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{})
	}
	return result
}

func newPipeline(statements ...string) messages {
	return append(newUnnamed(statements...), syncMessage)
}

func newCopyData(data string) messages {
	return messages{&pgproto3.CopyData{Data: []byte(data)}, &pgproto3.CopyDone{}}
}

func newExecution(name string) messages {
	return messages{&pgproto3.Bind{PreparedStatement: name}, &pgproto3.Execute{}, syncMessage}
}

// recordResponses sends the requests at once, and returns the responses in a form that does not depend on the database.
func recordResponses(t testing.TB, conn *pgx.Conn, requests []messages) []string {
	require.NoError(t, conn.PgConn().Conn().SetDeadline(time.Now().Add(testTimeout)))
	frontend := conn.PgConn().Frontend()
	const marker = "end of requests"
	for _, request := range append(requests, messages{syncMessage}, newQuery("ROLLBACK"), newQuery("SELECT '"+marker+"'")) {
		for _, message := range request {
			frontend.Send(message)
		}
	}
	require.NoError(t, frontend.Flush())
	var responses []string
	for hasMarker, status := false, byte('I'); ; {
		message, err := frontend.Receive()
		require.NoError(t, err, responses)
		switch typed := message.(type) {
		case *pgproto3.ErrorResponse:
			// In a failed transaction the guard's error precedes the parsing of a Query.
			if status == 'E' && typed.Code == pgerrcode.SyntaxError {
				typed.Code, typed.Position = pgerrcode.InFailedSQLTransaction, 0
			}
			responses = append(responses, fmt.Sprint("error ", typed.Code, " at ", typed.Position))
		case *pgproto3.RowDescription:
			responses = append(responses, fmt.Sprint("columns ", len(typed.Fields)))
		case *pgproto3.DataRow:
			responses = append(responses, fmt.Sprintf("row %s", typed.Values))
			hasMarker = string(typed.Values[0]) == marker
		case *pgproto3.CommandComplete:
			responses = append(responses, string(typed.CommandTag))
		case *pgproto3.NoticeResponse:
			if typed.Code == pgerrcode.SuccessfulCompletion || typed.Code == pgerrcode.NameTooLong {
				responses = append(responses, "notice "+typed.Code)
			}
		case *pgproto3.ParameterStatus:
		case *pgproto3.ReadyForQuery:
			responses, status = append(responses, "ready "+string(typed.TxStatus)), typed.TxStatus
			if hasMarker {
				return responses
			}
		default:
			responses = append(responses, fmt.Sprintf("%T%v", message, message))
		}
	}
}

var protocolCases = map[string][]messages{
	"pipelined transactions": {newPipeline("BEGIN", incrementSQL), newPipeline(counterSQL, "COMMIT", "START TRANSACTION", incrementSQL), newPipeline("ROLLBACK", counterSQL)},
	"error skips to Sync":    {newPipeline(incrementSQL, "SELECT 1 / 0", incrementSQL), newPipeline(counterSQL)},
	"error skips a Query":    {newUnnamed("SELECT 1 / 0"), newQuery(incrementSQL), {syncMessage}, newQuery(counterSQL)},
	"error after Flush":      {newUnnamed(incrementSQL), {flushMessage}, newUnnamed("SELEC"), {flushMessage}, newPipeline(incrementSQL), newQuery(counterSQL)},
	"failed transaction":     {newQuery("BEGIN"), newQuery("SAVEPOINT a"), newQuery("SELEC"), newPipeline(counterSQL), newPipeline("ROLLBACK TO a", counterSQL), newQuery("COMMIT")},
	"empty transaction":      {newQuery("BEGIN"), newQuery("COMMIT"), newPipeline("BEGIN", "ABORT"), newQuery("COMMIT"), newQuery("BEGIN"), newQuery("BEGIN")},
	"invalid BEGIN":          {newQuery("BEGIN READ"), newQuery("BEGIN /* open"), newQuery("BEGIN READ ONLY,"), newQuery(incrementSQL)},
	"chained transaction":    {newQuery("BEGIN READ ONLY"), newQuery("COMMIT AND CHAIN"), newQuery(incrementSQL)},
	"isolation level": {
		newQuery("BEGIN"), newQuery("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"), newQuery("LOCK item"), newQuery("SHOW transaction_isolation"), newQuery("END"),
		newQuery("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT current_setting('transaction_isolation')"),
	},
	"several transactions in a Query": {newQuery(incrementSQL + "; COMMIT; BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE FUNCTION one() RETURNS int " +
		"BEGIN ATOMIC SELECT 1; END; SELECT one(); ROLLBACK; " + counterSQL + "; SELECT missing")},
	"notices": {
		newQuery("SELECT 1 AS " + strings.Repeat("x", 70)), newPipeline("SELECT 1 AS "+strings.Repeat("x", 70), noticeSQL, noticeSQL),
		newPipeline(noticeSQL), newQuery("SELECT 1; " + noticeSQL),
	},
	"empty queries":   {newQuery(""), newQuery(" ; -- nothing"), newPipeline("")},
	"error positions": {newQuery("SELECT 'é'; SELECT missing"), newQuery("BEGIN; SELEC"), newQuery("SET cellshift.tenant = '1'; SELECT missing")},
	"quoted text":     {newQuery(`SELECT ';', E'\';', $a$;$$;$a$ /* ; /* ; */ */; SELECT 1 AS ";"`)},
	"named statements": {
		{&pgproto3.Parse{Name: "a", Query: "SELECT 1"}, &pgproto3.Parse{Name: "b", Query: "SELECT 1"}, &pgproto3.Describe{ObjectType: 'S', Name: "a"}, syncMessage},
		{&pgproto3.Parse{Name: "a", Query: "SELECT 2"}, &pgproto3.Close{ObjectType: 'S', Name: "b"}, syncMessage},
		newExecution("a"), newExecution("b"), newExecution("missing"),
		{&pgproto3.Close{ObjectType: 'S', Name: "a"}, &pgproto3.Parse{Name: "a", Query: "SELECT 3"}, syncMessage},
		newExecution("a"), newQuery("DEALLOCATE a"), newExecution("a"), newQuery("DEALLOCATE a"),
		newPipeline("DEALLOCATE ALL", counterSQL), newExecution("b"), newQuery("DISCARD ALL"), newQuery(counterSQL),
	},
	"failed Parse": {
		{&pgproto3.Parse{Name: "a", Query: "SELEC"}, &pgproto3.Parse{Name: "b", Query: "SELECT 1"}, &pgproto3.Parse{Name: "c", Query: "BEGIN"}, syncMessage},
		newExecution("a"), newExecution("b"), newExecution("c"),
	},
	"unnamed statement outlives Sync": {{&pgproto3.Parse{Query: counterSQL}, &pgproto3.Describe{ObjectType: 'S'}, syncMessage}, newExecution(""), newExecution("")},
	"suspended portals": {
		newQuery("BEGIN"),
		{&pgproto3.Parse{Query: "SELECT generate_series(1, 3)"}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 1}, syncMessage},
		{&pgproto3.Execute{MaxRows: 1}, &pgproto3.Execute{Portal: "p", MaxRows: 2}, syncMessage},
		{&pgproto3.Execute{}, &pgproto3.Close{ObjectType: 'P', Name: "p"}, &pgproto3.Execute{Portal: "p"}, syncMessage},
	},
	"statements outside transaction blocks": {
		newQuery("VACUUM item"), newPipeline("CREATE INDEX CONCURRENTLY ON item (n)"), newPipeline("CALL insert_two(10)"),
		newQuery("DO 'BEGIN " + strings.ReplaceAll(incrementSQL, "'", "''") + "; COMMIT; END'"), newQuery("BEGIN"), newQuery("CALL insert_two(20)"),
	},
	"procedure after the end of a transaction in one pipeline": {
		newPipeline("BEGIN", incrementSQL, "COMMIT", "CALL insert_two(10)", counterSQL), newPipeline("BEGIN", incrementSQL, "ROLLBACK", "CALL insert_two(20)"),
		newPipeline("BEGIN", "SELECT 1 / 0", "COMMIT", "CALL insert_two(30)"), newPipeline("ROLLBACK", "CALL insert_two(40)"),
		newPipeline("BEGIN", incrementSQL, "COMMIT AND CHAIN", "CALL insert_two(50)"), newPipeline("ROLLBACK", "VACUUM item"),
		newQuery("SELECT count(*), sum(n) FROM item WHERE org_id = '1'"),
	},
	"simple COPY": {
		newQuery("COPY item (org_id, id) FROM STDIN"), {&pgproto3.CopyData{Data: []byte("1\t2\n")}, &pgproto3.CopyDone{}},
		newQuery("ROLLBACK"), newQuery("SELECT count(*) FROM item WHERE org_id = '1'"),
	},
	"extended COPY": {
		newPipeline("COPY item (org_id, id) FROM STDIN"), {&pgproto3.CopyData{Data: []byte("1\t2\n")}, flushMessage, &pgproto3.CopyDone{}, syncMessage},
		newPipeline("COPY item (org_id, id) FROM STDIN"), {&pgproto3.CopyFail{Message: "stop"}, syncMessage},
		newPipeline("COPY missing FROM STDIN"), {&pgproto3.CopyDone{}},
		newPipeline("COPY (SELECT id FROM item WHERE org_id = '1' ORDER BY id) TO STDOUT"),
	},
	// The function is pg_catalog.int4pl.
	"function call": {{&pgproto3.FunctionCall{Function: 177, Arguments: [][]byte{[]byte("1"), []byte("2")}}}},
}

// TestResponsesEqualThoseOfTheServer compares the router with a direct connection to a database in the same state.
func TestResponsesEqualThoseOfTheServer(t *testing.T) {
	for name, requests := range protocolCases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			reference := pgtest.NewDatabase(t)
			pgtest.Exec(t, reference.AppDSN, schemaSQL+"; INSERT INTO item VALUES ('1', 1)")
			expected := recordResponses(t, pgtest.Connect(t, reference.AppDSN), requests)
			require.Equal(t, expected, recordResponses(t, f.connectClient("app@1"), requests))
		})
	}
}

func TestLargeMessagesAndPipelines(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	text := strings.Repeat("x", 5<<20)
	var echoed string
	require.NoError(t, conn.QueryRow(f.ctx, "SELECT $1::text", text).Scan(&echoed))
	require.Len(t, echoed, len(text))

	// Requests and responses both exceed the sockets' buffers.
	var batch pgx.Batch
	for id := 2; id < 1000; id++ {
		batch.Queue("INSERT INTO item VALUES ('1', $1) RETURNING $2::text", id, text[:20000])
	}
	require.NoError(t, conn.SendBatch(f.ctx, &batch).Close())

	var input, output bytes.Buffer
	for id := 1000; id < 20000; id++ {
		fmt.Fprintf(&input, "1\t%d\n", id)
	}
	expected := input.String()
	_, err := conn.PgConn().CopyFrom(f.ctx, &input, "COPY item (org_id, id) FROM STDIN")
	require.NoError(t, err)
	_, err = conn.PgConn().CopyTo(f.ctx, &output, "COPY (SELECT org_id, id FROM item WHERE id >= 1000 ORDER BY id) TO STDOUT")
	require.NoError(t, err)
	require.Equal(t, expected, output.String())
	require.Equal(t, "19999", f.queryText(conn, "SELECT count(*) FROM item WHERE org_id = '1'"))
}

func TestStatementsAreEvictedAndPreparedAgain(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	conn := f.connectClient("app@1")
	const count = 1200
	for index := range count {
		_, err := conn.Prepare(f.ctx, fmt.Sprint("s", index), fmt.Sprint("SELECT ", index))
		require.NoError(t, err)
	}
	require.Equal(t, "t", f.queryText(conn, "SELECT count(*) <= 1001 FROM pg_prepared_statements"))
	for index := range count {
		var value int
		require.NoError(t, conn.QueryRow(f.ctx, fmt.Sprint("s", index)).Scan(&value))
		require.Equal(t, index, value)
	}
}

func TestChangedResultTypeIsReportedOnEveryBackend(t *testing.T) {
	f := newFixture(t)
	conn, holder := f.connectClient("app@1"), f.connectClient("app@1")
	const sql = "SELECT n FROM item WHERE id = $1"
	_, err := conn.Exec(f.ctx, sql, 1)
	require.NoError(t, err)
	f.executeSQL(f.admins[0], "ALTER TABLE item ALTER n TYPE real")
	// This takes the backend that holds the statement, so the next one prepares it with the new type.
	f.executeSQL(holder, "BEGIN", "SELECT 1")
	_, err = conn.Exec(f.ctx, sql, 1)
	f.requireCode(pgerrcode.FeatureNotSupported, err)
	f.executeSQL(holder, "COMMIT")
	for range 2 {
		var value float32
		require.NoError(t, conn.QueryRow(f.ctx, sql, 1).Scan(&value))
		f.executeSQL(holder, "BEGIN", "SELECT 1")
	}
}
