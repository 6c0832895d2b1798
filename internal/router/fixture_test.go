package router_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const (
	testTimeout = time.Minute

	// Tenant 1 moves from cell-1 to cell-2. Tenants 2 and the one with unusualKey stay on cell-1, and tenant 3 on cell-2.
	unusualKey = `o'Ü\x`
	schemaSQL  = `
		CREATE TYPE mood AS ENUM ('calm', 'busy');
		CREATE TABLE org (id text PRIMARY KEY);
		CREATE TABLE item (org_id text NOT NULL, id int NOT NULL, n int NOT NULL DEFAULT 0, mood mood, PRIMARY KEY (org_id, id));
		CREATE PROCEDURE insert_two(first_id int) LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO item VALUES ('1', first_id); COMMIT;
			PERFORM pg_advisory_xact_lock(first_id);
			INSERT INTO item VALUES ('1', first_id + 1);
		END $$`
	tenancyFile  = "root: {table: public.org, key: id}\ndefault_columns: [org_id]\n"
	incrementSQL = "UPDATE item SET n = n + 1 WHERE org_id = '1' AND id = 1"
	counterSQL   = "SELECT n FROM item WHERE org_id = '1' AND id = 1"
)

var (
	cellNames   = [2]domain.CellName{"cell-1", "cell-2"}
	cellTenants = [2][]domain.TenantKey{{"1", "2", unusualKey}, {"3"}}
	lease       = fence.Lease{Tenant: "1", Epoch: 1, Generation: 1}
	// fixtureSlots keeps the tests within the shared server's max_connections.
	fixtureSlots = make(chan struct{}, 8)
)

// fixture is a router in front of two fenced databases. The test plays the mover and the authority.
type fixture struct {
	// isRemap makes the published move one that changes IDs.
	isRemap   bool
	t         testing.TB
	ctx       context.Context
	cells     [2]pgtest.Database
	admins    [2]*pgx.Conn
	schemas   [2]*tenancy.Schema
	authority *fakeAuthority
	password  string
	address   string
	// stopRouter shuts the last started router down.
	stopRouter func()
}

func newFixture(t *testing.T, options ...func(*router.Config)) *fixture {
	t.Parallel()
	fixtureSlots <- struct{}{}
	t.Cleanup(func() { <-fixtureSlots })
	return newFixtureIn(t, [2]pgtest.Database{pgtest.NewDatabase(t), pgtest.NewDatabase(t)}, options...)
}

func newFixtureIn(t testing.TB, cells [2]pgtest.Database, options ...func(*router.Config)) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, cells: cells}
	f.authority = newFakeAuthority(t, []*cellshiftv1.CellAddress{f.setUpCell(0), f.setUpCell(1)})
	for index, tenants := range cellTenants {
		for _, tenant := range tenants {
			f.authority.publishRoute(&cellshiftv1.Route{Tenant: string(tenant), Cell: string(cellNames[index]), Epoch: 1})
		}
	}
	f.startRouter(options...)
	return f
}

func (f *fixture) setUpCell(index int) *cellshiftv1.CellAddress {
	database := f.cells[index]
	// The types of the two cells must have different OIDs, also on different servers.
	pgtest.Exec(f.t, database.AppDSN, strings.Repeat("CREATE TYPE unused AS ENUM (); DROP TYPE unused;", index)+schemaSQL)
	admin, err := pg.Connect(f.ctx, database.AdminDSN)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { pg.Close(admin) })
	f.admins[index] = admin
	f.executeSQL(admin, "SET search_path = pg_catalog, public") // The tests' own statements do not qualify their tables.
	var statuses []fence.Status
	for owner, tenants := range cellTenants {
		for _, tenant := range tenants {
			status := fence.Status{Tenant: tenant, State: fence.StateForeign, Epoch: 1, Owner: cellNames[owner]}
			if owner == index {
				status.State = fence.StateActive
				f.executeSQL(admin, fmt.Sprintf("INSERT INTO org VALUES (%[1]s); INSERT INTO item VALUES (%[1]s, 1, 0, 'calm')", pg.QuoteLiteral(tenant)))
			}
			statuses = append(statuses, status)
		}
	}
	rules, err := tenancy.Parse([]byte(tenancyFile))
	require.NoError(f.t, err)
	schema, err := tenancy.LoadSchema(f.ctx, admin, rules)
	require.NoError(f.t, err)
	f.schemas[index] = schema
	require.NoError(f.t, fence.Install(f.ctx, admin, schema, cellNames[index]))
	require.NoError(f.t, fence.Register(f.ctx, admin, statuses))

	config, err := pgconn.ParseConfig(string(database.AppDSN))
	require.NoError(f.t, err)
	f.password = config.Password
	hosts := []string{fmt.Sprintf("%s:%d", config.Host, config.Port)}
	for _, fallback := range config.Fallbacks {
		hosts = append(hosts, fmt.Sprintf("%s:%d", fallback.Host, fallback.Port))
	}
	return &cellshiftv1.CellAddress{Name: string(cellNames[index]), Hosts: hosts, Database: database.Name}
}

// startRouter starts a router, to which later connections go. Its timeouts are long, so that a slow machine fails no test.
func (f *fixture) startRouter(options ...func(*router.Config)) {
	config := router.GetDefaultConfig()
	config.Users, config.Pool = f.newUsers(f.password), pool.Limits{Size: 4, TenantSize: 3}
	config.BufferTimeout, config.QueueTimeout, config.MaxReplayDuration, config.DrainTimeout = testTimeout, testTimeout, testTimeout, 0
	for _, option := range options {
		option(&config)
	}
	client, err := apiclient.New(apiclient.Config{Endpoints: []string{f.authority.server.URL}})
	require.NoError(f.t, err)
	server, err := router.New(config, client)
	require.NoError(f.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		assert.NoError(f.t, server.Serve(ctx, listener))
	}()
	f.address, f.stopRouter = listener.Addr().String(), func() {
		f.authority.follower.CompareAndSwap(server, nil)
		cancel()
		<-done
	}
	f.t.Cleanup(f.stopRouter)
	require.Eventually(f.t, server.IsReady, testTimeout, time.Millisecond)
	f.authority.follower.Store(server)
}

func withPoolSize(size, tenantSize int) func(*router.Config) {
	return func(config *router.Config) { config.Pool = pool.Limits{Size: size, TenantSize: tenantSize} }
}

// tryConnect takes connection parameters as name, value pairs.
func (f *fixture) tryConnect(database string, parameters ...string) (*pgx.Conn, error) {
	conn, err := f.tryConnectUnmanaged(database, parameters...)
	if err == nil {
		f.t.Cleanup(func() { pg.Close(conn) })
	}
	return conn, err
}

// tryConnectUnmanaged returns a connection that the caller must close.
func (f *fixture) tryConnectUnmanaged(database string, parameters ...string) (*pgx.Conn, error) {
	query := url.Values{"sslmode": {"disable"}, "user": {postgres.AppRole}, "password": {f.password}, "dbname": {database}, "cellshift.session_tenant": {"on"}}
	for index := 0; index < len(parameters); index += 2 {
		query.Set(parameters[index], parameters[index+1])
	}
	return pgx.Connect(f.ctx, "postgres://"+f.address+"?"+strings.ReplaceAll(query.Encode(), "+", "%20"))
}

func (f *fixture) connectClient(database string, parameters ...string) *pgx.Conn {
	f.t.Helper()
	conn, err := f.tryConnect(database, parameters...)
	require.NoError(f.t, err)
	return conn
}

// trySQL runs sql with the simple protocol.
func (f *fixture) trySQL(conn *pgx.Conn, sql string) error {
	return conn.PgConn().Exec(f.ctx, sql).Close()
}

func (f *fixture) executeSQL(conn *pgx.Conn, statements ...string) {
	f.t.Helper()
	for _, sql := range statements {
		require.NoError(f.t, f.trySQL(conn, sql), sql)
	}
}

// queryText returns the last value that the simple protocol yields for sql.
func (f *fixture) queryText(conn *pgx.Conn, sql string) string {
	f.t.Helper()
	results, err := conn.PgConn().Exec(f.ctx, sql).ReadAll()
	require.NoError(f.t, err, sql)
	return string(results[len(results)-1].Rows[0][0])
}

func (f *fixture) requireCode(expected string, err error) {
	f.t.Helper()
	var failure *pgconn.PgError
	require.ErrorAs(f.t, err, &failure)
	require.Equal(f.t, expected, failure.Code, failure.Message)
}

func (f *fixture) requireCell(index int, conn *pgx.Conn) {
	f.t.Helper()
	require.Equal(f.t, f.cells[index].Name, f.queryText(conn, "SELECT current_database()"))
}

// waitUntil polls an SQL condition on a cell.
func (f *fixture) waitUntil(index int, condition string) {
	f.t.Helper()
	conn := pgtest.Connect(f.t, f.cells[index].AdminDSN)
	defer pg.Close(conn)
	for f.queryText(conn, "SELECT "+condition) != "t" {
		require.NoError(f.t, pg.Sleep(f.ctx, 2*time.Millisecond), condition)
	}
}

// waitForActivity waits until a router's backend on a cell matches a condition on pg_stat_activity.
func (f *fixture) waitForActivity(index int, condition string) {
	f.t.Helper()
	f.waitUntil(index, "EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND usename = 'app' AND "+condition+")")
}

func runInBackground(run func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	return result
}

func (f *fixture) startSQL(conn *pgx.Conn, sql string) <-chan error {
	return runInBackground(func() error { return f.trySQL(conn, sql) })
}

// requireWaiting gives the requests time to finish wrongly. A slow machine can only hide a failure.
func (f *fixture) requireWaiting(results ...<-chan error) {
	f.t.Helper()
	time.Sleep(150 * time.Millisecond)
	for index, result := range results {
		require.Empty(f.t, result, "request %d has finished", index)
	}
}

func (f *fixture) beginMove() {
	require.NoError(f.t, fence.BeginExport(f.ctx, f.admins[0], lease))
	_, err := fence.BeginImport(f.ctx, f.admins[1], lease)
	require.NoError(f.t, err)
	f.authority.publishRoute(&cellshiftv1.Route{Tenant: "1", Cell: "cell-1", Epoch: 1, NextCell: "cell-2", ChangesIds: f.isRemap})
}

func (f *fixture) publishBuffering() {
	f.authority.publishRoute(&cellshiftv1.Route{Tenant: "1", Cell: "cell-1", Epoch: 1, NextCell: "cell-2", ChangesIds: f.isRemap, Buffering: true})
}

func (f *fixture) freezeTenant() *fence.Frozen {
	frozen, err := fence.Freeze(f.ctx, f.admins[0], lease, 1, fence.FreezeOptions{LockTimeout: testTimeout, IdleTimeout: testTimeout})
	require.NoError(f.t, err)
	return frozen
}

// sealTenant copies the tenant's rows, and leaves it without an active cell.
func (f *fixture) sealTenant(frozen *fence.Frozen) {
	var rows bytes.Buffer
	_, err := pgtest.Connect(f.t, f.cells[0].AdminDSN).PgConn().CopyTo(f.ctx, &rows, "COPY (SELECT * FROM item WHERE org_id = '1') TO STDOUT")
	require.NoError(f.t, err)
	mover := pgtest.Connect(f.t, f.cells[1].AdminDSN)
	require.NoError(f.t, fence.EnableMoverSession(f.ctx, mover))
	_, err = mover.PgConn().CopyFrom(f.ctx, &rows, "COPY item FROM STDIN")
	require.NoError(f.t, err)
	require.NoError(f.t, fence.MarkDrained(f.ctx, f.admins[1], lease, 1, 0))
	require.NoError(f.t, frozen.Seal(f.ctx, "cell-2"))
}

func (f *fixture) activateTenant() {
	require.NoError(f.t, fence.Activate(f.ctx, f.admins[1], "1", 1, 1, false))
}

func (f *fixture) finishCutover(frozen *fence.Frozen) {
	f.sealTenant(frozen)
	f.authority.publishRoute(&cellshiftv1.Route{Tenant: "1", Cell: "cell-2", Epoch: 2, Buffering: true})
	f.activateTenant()
	f.authority.publishRoute(&cellshiftv1.Route{Tenant: "1", Cell: "cell-2", Epoch: 2})
}

func (f *fixture) moveTenant() {
	f.beginMove()
	f.publishBuffering()
	f.finishCutover(f.freezeTenant())
}

// moveTenantUnannounced moves the tenant while the router is cut off from the authority.
func (f *fixture) moveTenantUnannounced() {
	f.authority.stopServer()
	f.beginMove()
	f.sealTenant(f.freezeTenant())
	f.activateTenant()
}
