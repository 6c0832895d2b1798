package sabotage

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const (
	sourceCell = 1
	targetCell = 2
	moverName  = "mover-1"
	// noteCount gives a tenant several chunks in table notes.
	noteCount = 2000
	// keysPerTenant separates the IDs of the tenants.
	keysPerTenant = 1_000_000
)

var defaultBody = strings.Repeat("x", 100)

const schemaSQL = `
	CREATE TABLE organizations (id bigint PRIMARY KEY, revision int NOT NULL DEFAULT 0);
	CREATE TABLE projects (id bigserial PRIMARY KEY, organization_id bigint NOT NULL REFERENCES organizations, counter int NOT NULL DEFAULT 0);
	CREATE INDEX ON projects (organization_id);
	CREATE TABLE notes (id bigserial PRIMARY KEY, project_id bigint NOT NULL REFERENCES projects ON DELETE CASCADE, body text NOT NULL DEFAULT repeat('x', 100));
	CREATE INDEX ON notes (project_id);
	-- A remap shifts only the IDs below the sequences' values.
	SELECT setval('projects_id_seq', 1000000000), setval('notes_id_seq', 1000000000);`

const tenancyFile = `root: {table: organizations, key: id}
default_columns: [organization_id]
tables:
  notes: {parent: {column: project_id, table: projects}, remap: true}
`

// fixture is a cluster with one mover. Failpoints apply to the whole mover, so its subtests run one after another.
type fixture struct {
	*testcluster.Cluster
	tenantCount int
}

func newFixture(t *testing.T, options ...testcluster.Option) *fixture {
	t.Helper()
	defaults := []testcluster.Option{testcluster.WithSingleNodes(), testcluster.WithArguments(local.RoleMover, "--chunk-size", "64KiB")}
	cluster := testcluster.Start(t, append(defaults, options...)...)
	cluster.ExecOnCells(schemaSQL)
	cluster.RegisterCells(tenancyFile)
	return &fixture{Cluster: cluster}
}

// tenant is one subtest's tenant. It starts on sourceCell with ten projects and noteCount notes, whose IDs start at firstID.
type tenant struct {
	*testcluster.Cluster
	t       *testing.T
	key     domain.TenantKey
	firstID int
}

// runWithTenant runs a subtest with a new tenant.
func (f *fixture) runWithTenant(t *testing.T, name string, run func(*testing.T, *tenant)) {
	t.Run(name, func(t *testing.T) { run(t, f.createTenant(t)) })
}

func (f *fixture) createTenant(t *testing.T) *tenant {
	f.tenantCount++
	created := &tenant{Cluster: f.ForTest(t), t: t, key: domain.TenantKey(fmt.Sprint(f.tenantCount)), firstID: f.tenantCount * keysPerTenant}
	created.execSQL(sourceCell, `INSERT INTO organizations VALUES (%[1]s);
			INSERT INTO projects SELECT %[2]d + g, %[1]s FROM generate_series(0, 9) g;
			INSERT INTO notes SELECT %[2]d + g, %[2]d + g %% 10 FROM generate_series(0, %[3]d - 1) g; ANALYZE notes`, created.key, created.firstID, noteCount)
	return created
}

// execSQL runs a formatted statement on a direct connection of the application's role.
func (tenant *tenant) execSQL(cellNumber int, format string, arguments ...any) {
	tenant.t.Helper()
	pgtest.Exec(tenant.t, tenant.GetAppDSN(cellNumber), fmt.Sprintf(format, arguments...))
}

// listRows returns the sorted text of the tenant's projects and notes on a cell.
func (tenant *tenant) listRows(cellNumber int) []string {
	tenant.t.Helper()
	return pgtest.QueryValue[[]string](tenant.t, tenant.GetAdminDSN(cellNumber), fmt.Sprintf(`SELECT ARRAY(
		SELECT 'projects ' || projects::text FROM projects WHERE id / %[1]d = %[2]s
		UNION ALL SELECT 'notes ' || notes::text FROM notes WHERE id / %[1]d = %[2]s ORDER BY 1)`, keysPerTenant, tenant.key))
}

// listMissingRows returns those of expected that the cell lacks.
func (tenant *tenant) listMissingRows(cellNumber int, expected []string) []string {
	tenant.t.Helper()
	present := map[string]bool{}
	for _, row := range tenant.listRows(cellNumber) {
		present[row] = true
	}
	return slices.DeleteFunc(slices.Clone(expected), func(row string) bool { return present[row] })
}

// enableFailpoints enables points in the mover until disable is called or the subtest ends.
// disable requires that the mover has reached each of them.
func (tenant *tenant) enableFailpoints(points ...failpoint.Name) (disable func()) {
	tenant.t.Helper()
	initialHits := map[failpoint.Name]int64{}
	for _, point := range points {
		initialHits[point] = tenant.countHits(point)
		tenant.ArmFailpoint(moverName, point, "enable")
		tenant.t.Cleanup(func() { tenant.DisarmFailpoint(moverName, point) })
	}
	return func() {
		tenant.t.Helper()
		for _, point := range points {
			tenant.DisarmFailpoint(moverName, point)
			require.Greater(tenant.t, tenant.countHits(point), initialHits[point], "hits of failpoint %s", point)
		}
	}
}

func (tenant *tenant) countHits(point failpoint.Name) int64 {
	tenant.t.Helper()
	for _, status := range tenant.ListFailpoints(moverName) {
		if status.Name == point {
			return status.Hits
		}
	}
	return 0
}

// runMoveCommand runs `cellshift move` for the tenant, and requires its success. The first argument is the subcommand.
func (tenant *tenant) runMoveCommand(arguments ...string) string {
	tenant.t.Helper()
	return tenant.MustRun(slices.Concat([]string{"move"}, arguments, []string{string(tenant.key)})...)
}

// startReadyMove starts a move to targetCell with a manual cutover, and waits until it is verified.
func (tenant *tenant) startReadyMove(flags ...string) *cellshiftv1.Move {
	tenant.t.Helper()
	tenant.runMoveCommand(append([]string{"start", "--to", "cell-2", "--cutover", "manual", "--unthrottled"}, flags...)...)
	return tenant.WaitForPhase(tenant.key, cellshiftv1.Phase_PHASE_READY)
}

// waitForRound returns when the mover has applied a snapshot of ownerCell that is newer than the call to copyCell.
func (tenant *tenant) waitForRound(ownerCell, copyCell int) {
	tenant.t.Helper()
	revision := pgtest.QueryValue[int](tenant.t, tenant.GetAppDSN(ownerCell),
		fmt.Sprintf("UPDATE organizations SET revision = revision + 1 WHERE id = %s RETURNING revision", tenant.key))
	tenant.waitForCondition(copyCell, fmt.Sprintf("SELECT revision >= %d FROM organizations WHERE id = %s", revision, tenant.key))
}

func (tenant *tenant) waitForCondition(cellNumber int, condition string) {
	tenant.t.Helper()
	conn := pgtest.Connect(tenant.t, tenant.GetAdminDSN(cellNumber))
	tenant.WaitUntil(func(ctx context.Context) error {
		var isTrue bool
		if err := conn.QueryRow(ctx, "SELECT coalesce(("+condition+"), false)").Scan(&isTrue); err != nil || isTrue {
			return err
		}
		return fmt.Errorf("condition is false on cell %d: %s", cellNumber, condition)
	})
	require.NoError(tenant.t, conn.Close(tenant.t.Context()))
}
