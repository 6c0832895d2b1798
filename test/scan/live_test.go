package scan

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	liveRowCount = 40_000
	// writeInterval keeps the writer within what the rounds of a loaded machine can apply.
	writeInterval = 2 * time.Millisecond
)

// Table attachments is copied in the text format, since its type has no binary one.
const liveSchemaSQL = `
	CREATE TABLE organizations (id bigint PRIMARY KEY);
	CREATE TABLE projects (id bigint PRIMARY KEY, organization_id bigint NOT NULL REFERENCES organizations);
	CREATE TABLE issues (id uuid PRIMARY KEY, project_id bigint NOT NULL REFERENCES projects, number int NOT NULL UNIQUE, revision int NOT NULL DEFAULT 0, body text);
	CREATE TABLE attachments (name text, number int, issue_id uuid REFERENCES issues ON UPDATE CASCADE ON DELETE CASCADE, revision int NOT NULL DEFAULT 0, body text, access aclitem,
		PRIMARY KEY (name, number)) PARTITION BY HASH (number);
	CREATE TABLE attachments_0 PARTITION OF attachments FOR VALUES WITH (MODULUS 2, REMAINDER 0);
	CREATE TABLE attachments_1 PARTITION OF attachments FOR VALUES WITH (MODULUS 2, REMAINDER 1);
	CREATE INDEX ON issues (project_id, revision);
	CREATE INDEX ON attachments (issue_id, revision);
	CREATE INDEX ON attachments (number);`

const liveTenancyFile = `root: {table: organizations, key: id}
default_columns: [organization_id]
tables:
  issues: {parent: {column: project_id, table: projects}}
  attachments: {parent: {column: issue_id, table: issues}}
`

// liveRowsSQL leaves free space in every page, into which updates move rows in both directions.
var liveRowsSQL = fmt.Sprintf(`
	INSERT INTO organizations VALUES (1), (2);
	INSERT INTO projects SELECT g, 1 + g %% 2 FROM generate_series(0, 399) g;
	INSERT INTO issues SELECT gen_random_uuid(), g %% 400, g, 0, repeat('x', 150) FROM generate_series(1, %d) g;
	INSERT INTO attachments SELECT md5(number::text) || E'\t\\', number, id, 0, body FROM issues;
	DELETE FROM issues WHERE number %% 11 = 0`, liveRowCount)

var liveQueries = []string{
	"SELECT issues.* FROM issues JOIN projects ON projects.id = project_id WHERE organization_id = 1",
	"SELECT attachments.* FROM attachments JOIN issues ON issues.id = issue_id JOIN projects ON projects.id = project_id WHERE organization_id = 1",
}

// writeFormats take a random row number. A larger body does not fit its page.
var writeFormats = []string{
	"UPDATE issues SET revision = revision + 1, body = repeat('y', 100 + @ % 900) WHERE number = @",
	"UPDATE attachments SET revision = revision + 1, body = repeat('y', 100 + @ % 900) WHERE number = @",
	"UPDATE issues SET body = body WHERE number BETWEEN @ AND @ + 5",
	"UPDATE issues SET id = gen_random_uuid() WHERE number = @",
	"UPDATE issues SET project_id = @ / 7 % 400 WHERE number = @",
	"UPDATE attachments SET name = md5(name), number = -number - 1 WHERE number = @",
	"UPDATE projects SET organization_id = 3 - organization_id WHERE id = @ / 10 AND @ % 10 = 0",
	"DELETE FROM issues WHERE number = @",
	"INSERT INTO issues SELECT gen_random_uuid(), @ % 400, g, 0, 'new' FROM generate_series(@, @ + 11) g ON CONFLICT DO NOTHING",
	"INSERT INTO attachments SELECT gen_random_uuid(), number, id FROM issues WHERE number = @",
}

// startWriter writes on one connection, so that no write races with the end of an edge, whose rows a verification may repair.
func (f fixture) startWriter() (stop func()) {
	conn := pgtest.Connect(f.t, f.GetAppDSN(sourceCell))
	ctx, cancel := context.WithCancel(f.t.Context())
	var group errgroup.Group
	group.Go(func() (err error) {
		for writeCount := 1; err == nil && pg.Sleep(ctx, writeInterval) == nil; writeCount++ {
			statement := strings.ReplaceAll(writeFormats[rand.N(len(writeFormats))], "@", fmt.Sprint(rand.N(liveRowCount)))
			if writeCount%500 == 0 {
				statement = "VACUUM (TRUNCATE off) issues, attachments"
			}
			_, err = conn.Exec(context.WithoutCancel(ctx), statement)
		}
		return err
	})
	stop = func() {
		cancel()
		require.NoError(f.t, group.Wait())
	}
	f.t.Cleanup(stop)
	return stop
}

// killMoverAt restarts the mover once it has reached point.
func (f fixture) killMoverAt(point failpoint.Name) {
	f.t.Helper()
	f.ArmFailpoint(moverName, point, "kill")
	f.WaitForExit(moverName)
	f.Restart(moverName)
}

func getCopiedRowsCondition(table string, minRowCount int) string {
	return fmt.Sprintf("SELECT row_count >= %d FROM cellshift.chunk WHERE relation = 'public.%s' AND chunk_index = 0", minRowCount, table)
}

func newLiveFixture(t *testing.T, options ...testcluster.Option) fixture {
	f := newFixture(t, append(options, testcluster.WithArguments(local.RoleMover, "--chunk-size", "64KiB"))...)
	f.ExecOnCells(liveSchemaSQL)
	f.execOnSource(liveRowsSQL, "VACUUM ANALYZE")
	f.RegisterCells(liveTenancyFile)
	return f
}

// finishLiveMove requires that the scans and the rounds alone have produced a correct copy, which the audit confirms.
func (f fixture) finishLiveMove(stopWriter func()) {
	f.t.Helper()
	f.WaitForPhase(tenantKey, cellshiftv1.Phase_PHASE_READY)
	require.Equal(f.t, []string{"public.attachments", "public.issues"}, f.listScannedTables())
	stopWriter()
	f.MustRun("move", "cutover", string(tenantKey))
	f.requireEqualRows(liveQueries...)
	f.requireNoRepair()
	f.waitForPassedAudit()
}

func TestScanOfALiveTenantNeedsNoRepair(t *testing.T) {
	t.Parallel()
	f := newLiveFixture(t, testcluster.WithStandby(false))
	stopWriter := f.startWriter()
	f.startMove("--unthrottled", "--max-rate", "600KB")
	f.finishLiveMove(stopWriter)
}

// setRate changes the move's rate limit, in bytes per second.
func (f fixture) setRate(rate string) {
	f.t.Helper()
	f.MustRun("move", "limits", string(tenantKey), "--max-rate", rate)
}

func TestScanResumesAfterKillsAndARewrite(t *testing.T) {
	t.Parallel()
	f := newLiveFixture(t)
	stopWriter := f.startWriter()
	// At this rate the first table takes minutes.
	f.startMove("--unthrottled", "--max-rate", "30KB")
	for index, point := range []failpoint.Name{"scan/before-commit", "copy/after-chunk"} {
		f.waitForCondition(targetCell, getCopiedRowsCondition("issues", 400*(1+index)))
		f.killMoverAt(point)
	}
	f.waitForCondition(targetCell, getCopiedRowsCondition("issues", 1500))
	f.execOnSource("CLUSTER issues USING issues_pkey")
	require.False(t, pgtest.QueryValue[bool](t, f.GetAdminDSN(targetCell), "SELECT bool_or(copied) FROM cellshift.chunk WHERE relation = 'public.issues'"))
	f.setRate("1MB")
	f.finishLiveMove(stopWriter)
}
