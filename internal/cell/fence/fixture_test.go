package fence_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// Tenant 1 moves, and tenant 2 is its neighbour.
const (
	defaultTables = `
CREATE TABLE org (id bigint PRIMARY KEY);
CREATE TABLE account (id bigint PRIMARY KEY, name text);
CREATE TABLE project (id bigint PRIMARY KEY, org_id bigint REFERENCES org ON DELETE CASCADE, n int DEFAULT 0);
CREATE TABLE note (id bigint PRIMARY KEY, project_id bigint REFERENCES project ON DELETE CASCADE, n int DEFAULT 0);
CREATE TABLE attachment (id bigint PRIMARY KEY, note_id bigint, n int DEFAULT 0);
INSERT INTO org VALUES (1), (2);
INSERT INTO account VALUES (1, 'a'), (2, 'b');
INSERT INTO project VALUES (10, 1), (11, 1), (20, 2);
INSERT INTO note VALUES (100, 10), (200, 20);
INSERT INTO attachment VALUES (1000, 100), (2000, 200);
`
	defaultTenancy = `
root: {table: public.org, key: id}
default_columns: [org_id]
tables:
  public.account: {kind: shared, synchronized: true}
  public.note: {parent: {column: project_id, table: public.project}}
  public.attachment: {parent: {column: note_id, table: public.note}}
`
	tenantWrite    = "UPDATE project SET n = n + 1 WHERE id = 10"
	neighbourWrite = "UPDATE project SET n = n + 1 WHERE id = 20"
	tenantCheck    = "SELECT cellshift.check_owner('1')"

	testTimeout = time.Minute
)

var (
	lease           = fence.Lease{Tenant: "1", Epoch: 1, Generation: 1}
	freezeOptions   = fence.FreezeOptions{LockTimeout: testTimeout, IdleTimeout: testTimeout}
	isolationLevels = []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}
)

// fixture is a cell with the fence installed and tenants 1 and 2 active.
type fixture struct {
	pgtest.Database
	t      *testing.T
	ctx    context.Context
	config *tenancy.Config
	schema *tenancy.Schema
	admin  *pgx.Conn
	app    *pgx.Conn
	// decoder owns the temporary slot that startLog creates.
	decoder *pgx.Conn
}

// newFixture adds extraTables and extraRules to the default schema.
func newFixture(t *testing.T, extraTables, extraRules string) *fixture {
	t.Helper()
	return newFixtureIn(t, pgtest.NewDatabase(t), extraTables, extraRules)
}

func newFixtureIn(t *testing.T, database pgtest.Database, extraTables, extraRules string) *fixture {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	t.Cleanup(cancel)
	f := &fixture{Database: database, t: t, ctx: ctx, app: pgtest.Connect(t, database.AppDSN)}
	f.execute(f.app, defaultTables+extraTables)
	f.admin = f.connectAdmin()
	f.applyTenancy(defaultTenancy + extraRules)
	require.NoError(t, fence.Register(ctx, f.admin, []fence.Status{
		{Tenant: "1", State: fence.StateActive, Epoch: 1}, {Tenant: "2", State: fence.StateActive, Epoch: 1},
	}))
	return f
}

func (f *fixture) applyTenancy(file string) {
	f.t.Helper()
	var err error
	f.config, err = tenancy.Parse([]byte(file))
	require.NoError(f.t, err)
	f.install()
}

func (f *fixture) loadSchema() *tenancy.Schema {
	f.t.Helper()
	var err error
	f.schema, err = tenancy.LoadSchema(f.ctx, f.admin, f.config)
	require.NoError(f.t, err)
	return f.schema
}

func (f *fixture) install() {
	f.t.Helper()
	require.NoError(f.t, fence.Install(f.ctx, f.admin, f.loadSchema(), "cell-1"))
	require.NoError(f.t, fence.CheckInstalled(f.ctx, f.admin, f.schema))
}

func (f *fixture) connectAdmin() *pgx.Conn {
	f.t.Helper()
	conn, err := pg.Connect(f.ctx, f.AdminDSN)
	require.NoError(f.t, err)
	f.execute(conn, "SET search_path = pg_catalog, public") // The tests' own statements do not qualify their tables.
	f.t.Cleanup(func() { pg.Close(conn) })
	return conn
}

func (f *fixture) connectMover() *pgx.Conn {
	f.t.Helper()
	conn := f.connectAdmin()
	require.NoError(f.t, fence.EnableMoverSession(f.ctx, conn))
	return conn
}

// connectApp opens an application session and runs sql in it.
func (f *fixture) connectApp(sql string) *pgx.Conn {
	f.t.Helper()
	conn := pgtest.Connect(f.t, f.AppDSN)
	f.execute(conn, sql)
	return conn
}

// openSnapshot returns a session whose transaction has a snapshot and has written nothing.
// An earlier transaction has made the session cache the filter.
func (f *fixture) openSnapshot(mode string) *pgx.Conn {
	f.t.Helper()
	conn := f.connectApp("BEGIN; INSERT INTO project VALUES (-pg_backend_pid(), 2); ROLLBACK")
	f.execute(conn, "BEGIN ISOLATION LEVEL "+mode+"; SELECT 1")
	return conn
}

func (f *fixture) try(conn *pgx.Conn, sql string) error {
	return conn.PgConn().Exec(f.ctx, sql).Close()
}

func (f *fixture) execute(conn *pgx.Conn, sql string) {
	f.t.Helper()
	require.NoError(f.t, f.try(conn, sql), sql)
}

func (f *fixture) queryText(conn *pgx.Conn, sql string) string {
	f.t.Helper()
	var value string
	require.NoError(f.t, conn.QueryRow(f.ctx, "SELECT coalesce(("+sql+")::text, 'NULL')").Scan(&value), sql)
	return value
}

// startBlocked calls run in the background, and returns when conn waits for a lock.
func (f *fixture) startBlocked(conn *pgx.Conn, run func() error) <-chan error {
	f.t.Helper()
	pid := conn.PgConn().PID()
	result := make(chan error, 1)
	go func() { result <- run() }()
	f.waitUntil(fmt.Sprintf("EXISTS (SELECT FROM pg_locks WHERE pid = %d AND NOT granted)", pid))
	return result
}

func (f *fixture) startBlockedSQL(conn *pgx.Conn, sql string) <-chan error {
	f.t.Helper()
	return f.startBlocked(conn, func() error { return f.try(conn, sql) })
}

func (f *fixture) waitUntil(condition string) {
	f.t.Helper()
	for f.queryText(f.admin, condition) != "true" {
		time.Sleep(time.Millisecond)
	}
}

func (f *fixture) requireRefusal(err error, state fence.State) fence.Refusal {
	f.t.Helper()
	serverError, _ := errors.AsType[*pgconn.PgError](err)
	refusal, ok := fence.ParseRefusal(serverError)
	require.True(f.t, ok, "expected a refusal with state %s, got error %v", state, err)
	require.Equal(f.t, state, refusal.State)
	return refusal
}

// requireRefused runs each statement in the application's session.
func (f *fixture) requireRefused(state fence.State, statements ...string) {
	f.t.Helper()
	for _, sql := range statements {
		err := f.try(f.app, sql)
		require.Error(f.t, err, sql)
		f.requireRefusal(err, state)
	}
}

func (f *fixture) getStatus() fence.Status {
	f.t.Helper()
	status, err := fence.GetStatus(f.ctx, f.admin, "1")
	require.NoError(f.t, err)
	return status
}

func (f *fixture) beginExport() {
	f.t.Helper()
	require.NoError(f.t, fence.BeginExport(f.ctx, f.admin, lease))
}

func (f *fixture) freeze(attempt domain.Attempt) *fence.Frozen {
	f.t.Helper()
	frozen, err := fence.Freeze(f.ctx, f.connectAdmin(), lease, attempt, freezeOptions)
	require.NoError(f.t, err)
	return frozen
}

// moveAway seals tenant 1 in attempt 1.
func (f *fixture) moveAway() {
	f.t.Helper()
	f.beginExport()
	require.NoError(f.t, f.freeze(1).Seal(f.ctx, "cell-2"))
}

func (f *fixture) startLog() {
	f.t.Helper()
	f.decoder = f.connectAdmin()
	f.execute(f.decoder, "SELECT pg_create_logical_replication_slot(current_database(), 'pgoutput', true)")
}

// readLog returns the messages since the last call, as "kind tenant table value...".
func (f *fixture) readLog() []string {
	f.t.Helper()
	f.execute(f.decoder, "SELECT pg_logical_emit_message(true, 'flush', '')")
	rows, _ := f.decoder.Query(f.ctx, `SELECT data FROM pg_logical_slot_get_binary_changes(current_database(), NULL, NULL,
		'proto_version', '1', 'publication_names', $1, 'messages', 'true')`, fence.Publication)
	records, err := pgx.CollectRows(rows, pgx.RowTo[[]byte])
	require.NoError(f.t, err)
	var messages []string
	for _, record := range records {
		parsed, err := pglogrepl.Parse(record)
		require.NoError(f.t, err)
		if message, ok := parsed.(*pglogrepl.LogicalDecodingMessage); ok && message.Prefix == fence.MessagePrefix {
			require.True(f.t, message.Transactional)
			fields := strings.Split(string(message.Content), "\x00")
			fields[2] = f.queryText(f.decoder, fields[2]+"::regclass")
			messages = append(messages, strings.Join(fields, " "))
		}
	}
	return messages
}

// requireLogged runs sql in the application's session, and checks the messages that it logs.
func (f *fixture) requireLogged(sql string, expected ...string) {
	f.t.Helper()
	f.execute(f.app, sql)
	require.ElementsMatch(f.t, expected, f.readLog(), sql)
}
