package scan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// maxReadsPerPage has the limit of each table. The check of the notes' references reads the
// issues once more, and the tenant has rows on a fiftieth of the pages of table sparse.
var maxReadsPerPage = map[string]float64{"notes": 2.5, "builds": 2.5, "events": 2.5, "issues": 3.5, "sparse": 0.2}

const readsSchemaSQL = `
	CREATE TABLE organizations (id bigint PRIMARY KEY);
	CREATE TABLE projects (id bigint PRIMARY KEY, organization_id bigint NOT NULL REFERENCES organizations);
	CREATE TABLE issues (id bigint PRIMARY KEY, project_id bigint NOT NULL REFERENCES projects, body text);
	CREATE TABLE notes (id uuid PRIMARY KEY, issue_id bigint NOT NULL REFERENCES issues, project_id bigint NOT NULL REFERENCES projects, body text);
	CREATE TABLE builds (id bigint PRIMARY KEY, organization_id bigint NOT NULL, project_id bigint NOT NULL REFERENCES projects, body text);
	CREATE TABLE events (id uuid PRIMARY KEY, organization_id bigint NOT NULL, number bigint NOT NULL, body text);
	CREATE TABLE sparse (id uuid PRIMARY KEY, organization_id bigint NOT NULL, body text);
	CREATE INDEX ON projects (organization_id);
	CREATE INDEX ON issues (project_id);
	CREATE INDEX ON notes (project_id);
	CREATE INDEX ON notes (issue_id);
	CREATE INDEX ON builds (organization_id);
	CREATE INDEX ON builds (project_id);
	CREATE INDEX ON events (organization_id);
	CREATE INDEX ON events USING brin (number);
	CREATE INDEX ON sparse (organization_id);`

const readsTenancyFile = `root: {table: organizations, key: id}
default_columns: [organization_id]
tables:
  issues: {parent: {column: project_id, table: projects}}
  notes: {parent: {column: project_id, table: projects}}
`

// readsRowsSQL gives the tenant a quarter of each table, and each table twice the size of shared_buffers.
const readsRowsSQL = `
	INSERT INTO organizations SELECT generate_series(1, 4);
	INSERT INTO projects SELECT g, 1 + g % 4 FROM generate_series(0, 39) g;
	INSERT INTO issues SELECT g, g % 40, repeat('x', 450) FROM generate_series(1, 130000) g;
	INSERT INTO notes SELECT md5(g::text)::uuid, g, g % 40, repeat('x', 450) FROM generate_series(1, 130000) g;
	INSERT INTO builds SELECT g, 1 + g % 4, g % 40, repeat('x', 450) FROM generate_series(1, 130000) g;
	INSERT INTO events SELECT md5(g::text)::uuid, 1 + g % 4, g, repeat('x', 450) FROM generate_series(1, 130000) g;
	INSERT INTO sparse SELECT md5(g::text)::uuid, CASE WHEN g % 800 = 0 THEN 1 ELSE 2 END, repeat('x', 450) FROM generate_series(1, 130000) g;`

// maxAuditReadsPerPage applies to each cell.
var maxAuditReadsPerPage = map[string]float64{"notes": 1.5, "builds": 1.5, "events": 1.5, "issues": 1.5}

// flushStatistics ends Cellshift's sessions, which report their reads as they exit.
func (f fixture) flushStatistics(cellNumber int) {
	f.t.Helper()
	pgtest.Exec(f.t, f.GetAdminDSN(cellNumber), "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = 'cellshift' AND pid <> pg_backend_pid()")
}

func (f fixture) resetStatistics() {
	f.t.Helper()
	for _, cellNumber := range []int{sourceCell, targetCell} {
		f.flushStatistics(cellNumber)
		pgtest.Exec(f.t, f.GetAdminDSN(cellNumber), "SELECT pg_stat_reset()")
	}
}

// requireReadsPerPage counts the reads from outside shared_buffers. The mover must not be running.
func (f fixture) requireReadsPerPage(cellNumber int, limits map[string]float64) {
	f.t.Helper()
	f.flushStatistics(cellNumber)
	for table, limit := range limits {
		readsPerPage := pgtest.QueryValue[float64](f.t, f.GetAdminDSN(cellNumber),
			"SELECT heap_blks_read * 8192.0 / pg_relation_size(relid) FROM pg_statio_user_tables WHERE relname = $1", table)
		f.t.Logf("%s on cell %d: %.2f reads of each page", table, cellNumber, readsPerPage)
		assert.LessOrEqual(f.t, readsPerPage, limit, table)
		assert.True(f.t, cellNumber != sourceCell || readsPerPage > 0, "the statistics have the reads of %s", table)
	}
}

func TestMoveReadsEachSourcePageTwiceAndKeepsItsOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.WithSetting("shared_buffers", "32MB"), testcluster.WithArguments(local.RoleMover, "--chunk-size", "1MiB"))
	f.ExecOnCells(readsSchemaSQL)
	f.execOnSource(readsRowsSQL, "VACUUM ANALYZE")
	f.RegisterCells(readsTenancyFile)
	pgtest.Exec(t, f.GetAppDSN(targetCell), `INSERT INTO organizations VALUES (9);
		INSERT INTO events SELECT md5((-g)::text)::uuid, 9, g, repeat('x', 450) FROM generate_series(1, 60000) g`)
	f.resetStatistics()

	f.startMove("--unthrottled")
	f.WaitForPhase(tenantKey, cellshiftv1.Phase_PHASE_READY)
	// The checks of the references can end after the phase has begun.
	f.waitForCondition(targetCell, "SELECT bool_and(checked_signature <> '') FROM cellshift.chunk")
	f.Kill(moverName)

	f.requireReadsPerPage(sourceCell, maxReadsPerPage)
	require.Equal(t, []string{"public.builds", "public.events", "public.issues", "public.notes"}, f.listScannedTables())
	require.Zero(t, pgtest.QueryValue[int](t, f.GetAdminDSN(targetCell), `SELECT count(*) FILTER (WHERE page > previous_page + 1 OR page < previous_page - 1) / 100 FROM (
		SELECT (ctid::text::point)[0] AS page, lag((ctid::text::point)[0]) OVER (ORDER BY number) AS previous_page FROM events WHERE organization_id = 1) pages`),
		"hundreds of events that are not beside their predecessor")
	for _, table := range []string{"issues", "notes"} {
		f.requireEqualRows(fmt.Sprintf("SELECT * FROM %s WHERE project_id %% 4 = 0", table))
	}
	for _, table := range []string{"builds", "events", "sparse"} {
		f.requireEqualRows(fmt.Sprintf("SELECT * FROM %s WHERE organization_id = 1", table))
	}
	f.requireNoRepair()

	f.Restart(moverName)
	f.ArmFailpoint(moverName, "audit/hold", "enable")
	f.MustRun("move", "cutover", string(tenantKey))
	f.resetStatistics()
	f.DisarmFailpoint(moverName, "audit/hold")
	f.waitForPassedAudit()
	f.Kill(moverName)
	f.requireReadsPerPage(sourceCell, maxAuditReadsPerPage)
	f.requireReadsPerPage(targetCell, maxAuditReadsPerPage)
}
