package router_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const (
	drawSQL        = "SELECT nextval('ids')"
	runFunctionSQL = "CREATE FUNCTION run(query text, OUT result bigint) LANGUAGE plpgsql AS 'BEGIN EXECUTE query INTO result; END'"
)

// newSequenceFixture has one backend, so that each change of client is a hand-over.
func newSequenceFixture(t *testing.T, definitionSQL string) *fixture {
	f := newFixture(t, withPoolSize(1, 1))
	pgtest.Exec(t, f.cells[0].AppDSN, "DROP PROCEDURE insert_two; CREATE SEQUENCE ids CACHE 1000; "+definitionSQL)
	return f
}

func TestHandOverKeepsCachedSequenceValues(t *testing.T) {
	f := newSequenceFixture(t, runFunctionSQL)
	// Another application's use of lastval has no effect on these clients.
	f.executeSQL(f.connectClient("app@1", "application_name", "console"), drawSQL, "SELECT lastval()")
	conns := []*pgx.Conn{f.connectClient("app@1"), f.connectClient("app@2")}
	for value := 2; value <= 10; value++ {
		f.executeSQL(conns[value%2], "BEGIN")
		require.Equal(t, fmt.Sprint(value), f.queryText(conns[value%2], drawSQL))
		f.executeSQL(conns[value%2], "COMMIT")
	}
}

func TestKeptSequenceStateReachesNoOtherClient(t *testing.T) {
	f := newSequenceFixture(t, runFunctionSQL)
	owner := f.connectClient("app@1")
	for index, sql := range []string{
		"SELECT lastval()", `SELECT pg_catalog."currval"('ids')`, "INSERT INTO item VALUES ('2', CURRVAL('ids'))", "SELECT 1; SELECT lastval()",
		"DO $$ BEGIN PERFORM lastval(); END $$", "SELECT run('SELECT last' || 'val()')", "SELECT query_to_xml('SELECT last' || 'val()', true, true, '')",
	} {
		for style, earlierSQL := range []string{"", "SELECT 1", "BEGIN; SELECT 1", "LISTEN pinned"} {
			f.executeSQL(owner, drawSQL)
			other := f.connectClient("app@2", "application_name", fmt.Sprintf("%c%c", 'a'+index, 'a'+style))
			expected := pgerrcode.ObjectNotInPrerequisiteState
			if style >= 2 {
				expected = pgerrcode.SerializationFailure
			}
			if earlierSQL != "" {
				f.executeSQL(other, earlierSQL)
			}
			f.requireCode(expected, f.trySQL(other, sql))
			f.executeSQL(other, "ROLLBACK")
			f.requireCode(pgerrcode.ObjectNotInPrerequisiteState, f.trySQL(other, sql))
			f.executeSQL(other, "UNLISTEN *")
		}
	}
}

func TestKnownReaderOfSequenceStateGetsItsOwnValues(t *testing.T) {
	f := newSequenceFixture(t, "")
	owner := f.connectClient("app@1")
	f.executeSQL(owner, drawSQL)
	var batch pgx.Batch
	batch.Queue(drawSQL)
	batch.Queue("SELECT 1 / (lastval() = 1001)::int")
	require.NoError(t, f.connectClient("app@2", "application_name", "worker 1").SendBatch(f.ctx, &batch).Close())

	f.executeSQL(owner, drawSQL)
	reader := f.connectClient("app@2", "application_name", "worker 2")
	f.executeSQL(reader, "BEGIN")
	require.Equal(t, f.queryText(reader, drawSQL), f.queryText(reader, "SELECT currval('ids')"))
}

func TestCodeThatReadsSequenceStateGetsNoOtherClientsValue(t *testing.T) {
	for name, definitionSQL := range map[string]string{
		"default":        "CREATE TABLE log (id bigint DEFAULT currval('ids'))",
		"domain default": "CREATE DOMAIN last_id AS bigint DEFAULT lastval(); CREATE TABLE log (id last_id)",
		"constraint":     "CREATE TABLE log (id bigint CHECK (id = lastval()))",
		"rule":           "CREATE TABLE log (id bigint); CREATE RULE fill AS ON INSERT TO log DO ALSO SELECT lastval()",
		"trigger": `CREATE TABLE log (id bigint); CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := lastval(); RETURN NEW; END';
			CREATE TRIGGER fill BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION fill()`,
		"trigger with SQL from data": `CREATE TABLE log (id bigint, query text DEFAULT 'SELECT last' || 'val()');` + runFunctionSQL + `;
			CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := run(NEW.query); RETURN NEW; END';
			CREATE TRIGGER fill BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION fill()`,
		"default with SQL from data": runFunctionSQL + "; CREATE TABLE log (id bigint DEFAULT run('SELECT last' || 'val()'))",
		"rule with SQL from data":    "CREATE TABLE log (id bigint); CREATE RULE fill AS ON INSERT TO log DO ALSO SELECT query_to_xml('SELECT last' || 'val()', true, true, '')",
	} {
		t.Run(name, func(t *testing.T) {
			f := newSequenceFixture(t, definitionSQL)
			f.executeSQL(f.connectClient("app@1"), drawSQL)
			f.requireCode(pgerrcode.ObjectNotInPrerequisiteState, f.trySQL(f.connectClient("app@2"), "INSERT INTO log DEFAULT VALUES"))
		})
	}
}

func TestCompiledFunctionGetsNoOtherClientsSequenceValue(t *testing.T) {
	f := newSequenceFixture(t, "")
	f.executeSQL(f.admins[0], "CREATE FUNCTION public.get_last_id(regclass) RETURNS bigint LANGUAGE internal AS 'currval_oid'")
	f.executeSQL(f.connectClient("app@1"), drawSQL)
	f.requireCode(pgerrcode.ObjectNotInPrerequisiteState, f.trySQL(f.connectClient("app@2"), "SELECT get_last_id('ids')"))
}
