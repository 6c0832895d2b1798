package fieldfailures

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// Cell numbers. Tenant 1 moves, tenant 2 stays on the source, and tenant 9 is on the target.
const (
	source = 1
	target = 2
)

const moverName = "mover-1"

const baseSchema = `
	CREATE TABLE organizations (id bigint PRIMARY KEY, revision int NOT NULL DEFAULT 0);
	CREATE TABLE projects (id bigint PRIMARY KEY, organization_id bigint NOT NULL, path text UNIQUE, counter int DEFAULT 0, body text);
	ALTER TABLE projects ALTER body SET STORAGE EXTERNAL;
	CREATE TABLE notes (id bigint PRIMARY KEY, project_id bigint NOT NULL REFERENCES projects ON DELETE CASCADE);
	CREATE INDEX ON notes (project_id);`

const baseTenancyFile = `root: {table: organizations, key: id}
default_columns: [organization_id]
tables:
  notes: {parent: {column: project_id, table: projects}}
`

const (
	tenantProjects = "SELECT * FROM projects WHERE organization_id = 1"
	allNotes       = "SELECT * FROM notes"
	firstCounter   = "SELECT counter FROM projects WHERE id = 1"
	incrementSQL   = "UPDATE projects SET counter = counter + 1 WHERE id = 1"
	// manyProjectsSQL gives the table projects many chunks.
	manyProjectsSQL = "INSERT INTO projects SELECT g, 1, 'path-' || g FROM generate_series(1001, 7000) g"
)

// application extends the base schema, its tenancy file and its rows.
type application struct {
	// adminSchema runs as the administrator before schema. Both run on each cell.
	adminSchema, schema string
	// rules has lines for the tenancy file's tables, indented by two spaces.
	rules                  string
	sourceRows, targetRows string
}

type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	tenant domain.TenantKey
}

func startCluster(t *testing.T, options ...testcluster.Option) *fixture {
	t.Helper()
	defaults := []testcluster.Option{testcluster.WithSingleNodes(), testcluster.WithArguments(local.RoleMover, "--chunk-size", "64KiB")}
	return &fixture{Cluster: testcluster.Start(t, append(defaults, options...)...), t: t, tenant: "1"}
}

func newFixture(t *testing.T, app application, options ...testcluster.Option) *fixture {
	t.Helper()
	f := startCluster(t, options...)
	for _, cellNumber := range []int{source, target} {
		pgtest.Exec(t, f.GetAdminDSN(cellNumber), app.adminSchema+";")
	}
	f.ExecOnCells(baseSchema + app.schema)
	f.execSQL(source, "INSERT INTO organizations VALUES (1), (2); INSERT INTO projects VALUES (1, 1, 'a'), (2, 1, 'b'), (3, 2, 'c');"+app.sourceRows)
	f.execSQL(target, "INSERT INTO organizations VALUES (9); INSERT INTO projects VALUES (900, 9, 'resident');"+app.targetRows)
	f.RegisterCells(baseTenancyFile + app.rules)
	return f
}

// forTest returns the same cluster for a subtest.
func (f *fixture) forTest(t *testing.T) *fixture {
	return &fixture{Cluster: f.ForTest(t), t: t, tenant: f.tenant}
}

// execSQL runs sql on a direct connection of the application's role.
func (f *fixture) execSQL(cellNumber int, sql string) {
	f.t.Helper()
	pgtest.Exec(f.t, f.GetAppDSN(cellNumber), sql)
}

// execThroughRouter runs sql for the tenant, and repeats it after a retryable refusal.
func (f *fixture) execThroughRouter(sql string) {
	f.t.Helper()
	conn := pgtest.Connect(f.t, f.GetTenantDSN(1, f.tenant))
	f.WaitUntil(func(ctx context.Context) error {
		_, err := conn.Exec(ctx, sql)
		if err != nil {
			requireRefusal(f.t, err)
		}
		return err
	})
}

// openSession runs sql on a new direct connection, and leaves it open.
func (f *fixture) openSession(cellNumber int, sql string) *pgx.Conn {
	f.t.Helper()
	conn := pgtest.Connect(f.t, f.GetAppDSN(cellNumber))
	f.execInSession(conn, sql)
	return conn
}

func (f *fixture) execInSession(conn *pgx.Conn, sql string) {
	f.t.Helper()
	_, err := conn.Exec(f.t.Context(), sql)
	require.NoError(f.t, err, sql)
}

// execInBackground starts sql in conn. The result waits for it and requires its success.
func (f *fixture) execInBackground(conn *pgx.Conn, sql string) (waitForResult func()) {
	result := make(chan error, 1)
	go func() {
		_, err := conn.Exec(f.t.Context(), sql)
		result <- err
	}()
	return func() { require.NoError(f.t, <-result, sql) }
}

// corruptTarget changes the target's copy, as a defective mover would.
func (f *fixture) corruptTarget(sql string) {
	f.t.Helper()
	conn := pgtest.Connect(f.t, f.GetAdminDSN(target))
	require.NoError(f.t, fence.EnableMoverSession(f.t.Context(), conn))
	f.execInSession(conn, sql)
}

// listRows returns the sorted text of the rows of query.
func (f *fixture) listRows(cellNumber int, query string) []string {
	f.t.Helper()
	return f.queryStrings(cellNumber, `SELECT result_row::text COLLATE "C" FROM (`+query+`) result_row ORDER BY 1`)
}

// queryStrings returns the only column of query, which has type text.
func (f *fixture) queryStrings(cellNumber int, query string) []string {
	f.t.Helper()
	return pgtest.QueryValue[[]string](f.t, f.GetAdminDSN(cellNumber), "SELECT ARRAY("+query+")")
}

func (f *fixture) requireRows(cellNumber int, query string, expected ...string) {
	f.t.Helper()
	require.ElementsMatch(f.t, expected, f.listRows(cellNumber, query), "cell %d: %s", cellNumber, query)
}

// requireCopied requires that each query has the same rows, and at least one, on both cells.
func (f *fixture) requireCopied(queries ...string) {
	f.t.Helper()
	for _, query := range queries {
		expected := f.listRows(source, query)
		require.NotEmpty(f.t, expected, query)
		require.Equal(f.t, expected, f.listRows(target, query), query)
	}
}

// listApplicationRows returns the table name and text of every row of a cell.
func (f *fixture) listApplicationRows(cellNumber int) []string {
	f.t.Helper()
	return f.queryStrings(cellNumber, f.queryStrings(cellNumber, `
		SELECT string_agg(format('SELECT %L || '' '' || table_row::text FROM ONLY %s table_row', oid::regclass, oid::regclass), ' UNION ALL ')
		FROM pg_class WHERE relkind = 'r' AND oid >= 16384 AND relnamespace <> 'cellshift'::regnamespace`)[0]+" ORDER BY 1")
}

// removeNeighbourRows removes the rows of tenants 2 and 9 that every fixture has from a result of listApplicationRows.
func removeNeighbourRows(rows []string) []string {
	return slices.DeleteFunc(rows, func(row string) bool {
		return slices.Contains([]string{"organizations (2,0)", "organizations (9,0)", "projects (3,2,c,0,)", "projects (900,9,resident,0,)"}, row)
	})
}

func (f *fixture) requireEqualTenantRows() {
	f.t.Helper()
	require.ElementsMatch(f.t, removeNeighbourRows(f.listApplicationRows(source)), removeNeighbourRows(f.listApplicationRows(target)))
}

func (f *fixture) waitForCondition(cellNumber int, condition string) {
	f.t.Helper()
	conn := pgtest.Connect(f.t, f.GetAdminDSN(cellNumber))
	f.WaitUntil(func(ctx context.Context) error {
		var isTrue bool
		if err := conn.QueryRow(ctx, "SELECT coalesce(("+condition+"), false)").Scan(&isTrue); err != nil || isTrue {
			return err
		}
		return fmt.Errorf("condition is false on cell %d: %s", cellNumber, condition)
	})
	require.NoError(f.t, conn.Close(f.t.Context()))
}

// waitForRound returns when the mover has applied a snapshot that is newer than the call.
func (f *fixture) waitForRound() {
	f.t.Helper()
	revision := pgtest.QueryValue[int](f.t, f.GetAppDSN(source), "UPDATE organizations SET revision = revision + 1 WHERE id = 1 RETURNING revision")
	f.waitForCondition(target, fmt.Sprintf("SELECT revision >= %d FROM organizations WHERE id = 1", revision))
}

// runMoveCommand runs `cellshift move` for the tenant. The first argument is the subcommand.
func (f *fixture) runMoveCommand(arguments ...string) {
	f.t.Helper()
	f.MustRun(append(append([]string{"move"}, arguments...), "--", string(f.tenant))...)
}

// startMove starts a move with a manual cutover. It has no reverse job, which would make the source equal to a wrong copy.
func (f *fixture) startMove(flags ...string) {
	f.t.Helper()
	f.runMoveCommand(append([]string{"start", "--to", "cell-2", "--cutover", "manual", "--no-reverse"}, flags...)...)
}

func (f *fixture) startReadyMove(flags ...string) {
	f.t.Helper()
	f.startMove(flags...)
	f.waitForPhase(cellshiftv1.Phase_PHASE_READY)
}

// waitForMove logs each state of the move, and fails at once if the move fails.
func (f *fixture) waitForMove(isExpected func(*cellshiftv1.Move) bool) *cellshiftv1.Move {
	f.t.Helper()
	var lastState string
	return f.WaitForMove(f.tenant, func(move *cellshiftv1.Move) bool {
		if state := fmt.Sprintf("%s, waiting for %q", move.GetPhase(), move.GetWaitingFor()); state != lastState {
			f.t.Log(state)
			lastState = state
		}
		require.NotEqual(f.t, cellshiftv1.Phase_PHASE_FAILED, move.GetPhase(), move.GetError())
		return isExpected(move)
	})
}

func (f *fixture) waitForPhase(phase cellshiftv1.Phase) *cellshiftv1.Move {
	f.t.Helper()
	return f.waitForMove(func(move *cellshiftv1.Move) bool { return move.GetPhase() == phase })
}

// waitForReason waits until the move's waiting_for contains reason, and requires that the tenant has not moved.
func (f *fixture) waitForReason(reason string) *cellshiftv1.Move {
	f.t.Helper()
	return f.waitForMove(func(move *cellshiftv1.Move) bool {
		require.NotEqual(f.t, cellshiftv1.Phase_PHASE_MOVED, move.GetPhase(), "expected the move to wait for %q", reason)
		return strings.Contains(move.GetWaitingFor(), reason)
	})
}

func (f *fixture) requestCutover() {
	f.t.Helper()
	_, err := f.API.Operator.CutoverMove(f.t.Context(), &cellshiftv1.MoveRequest{Tenant: string(f.tenant)})
	require.NoError(f.t, err)
}

// waitForCutover requires a committed cutover for which verification repaired nothing.
func (f *fixture) waitForCutover() *cellshiftv1.Move {
	f.t.Helper()
	move := f.waitForPhase(cellshiftv1.Phase_PHASE_MOVED)
	require.Empty(f.t, move.GetProgress().GetVerification().GetMismatches())
	return move
}

func (f *fixture) finishMove() *cellshiftv1.Move {
	f.t.Helper()
	f.requestCutover()
	return f.waitForCutover()
}

// finishMoveWithRepairs is for events after which the product documents a comparison and repair.
func (f *fixture) finishMoveWithRepairs() {
	f.t.Helper()
	f.requestCutover()
	f.waitForPhase(cellshiftv1.Phase_PHASE_MOVED)
}

func (f *fixture) waitForNoSlots() {
	f.t.Helper()
	for _, cellNumber := range []int{source, target} {
		f.waitForCondition(cellNumber, "SELECT count(*) = 0 FROM pg_replication_slots WHERE slot_type = 'logical'")
	}
}

func requireRefusal(t *testing.T, err error) {
	t.Helper()
	var refusal *pgconn.PgError
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, "40001", refusal.Code, refusal.Message)
}

func (f *fixture) requireRefusedSQL(cellNumber int, sql string) {
	f.t.Helper()
	_, err := pgtest.Connect(f.t, f.GetAppDSN(cellNumber)).Exec(f.t.Context(), sql)
	requireRefusal(f.t, err)
}
