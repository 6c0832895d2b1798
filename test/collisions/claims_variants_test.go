package collisions

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

var isolationLevels = []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}

func getRetypeSQL(keyType string) string {
	return strings.ReplaceAll(`ALTER TABLE proj ALTER id TYPE KEY USING id::text::KEY;
		ALTER TABLE label ALTER proj TYPE KEY USING proj::text::KEY; ALTER TABLE note ALTER proj TYPE KEY USING proj::text::KEY`, "KEY", keyType)
}

func TestClaimsHoldInEverySchemaVariant(t *testing.T) {
	t.Parallel()
	const uuidKey = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
	for name, variant := range map[string]struct{ ddl, tenantKey, neighbourKey string }{
		"text":       {getRetypeSQL("text"), `a,"b`, `a,"b`},
		"uuid":       {getRetypeSQL("uuid"), uuidKey, strings.ToUpper(uuidKey)},
		"citext":     {"CREATE EXTENSION citext;" + getRetypeSQL("citext"), "Key", "kEY"},
		"numeric":    {getRetypeSQL("numeric"), "5.0", "5.00"},
		"deferrable": {`ALTER TABLE label ADD FOREIGN KEY (proj) REFERENCES proj INITIALLY DEFERRED`, "5", "5"},
		"partitioned": {`DROP TABLE proj; CREATE TABLE proj (id int PRIMARY KEY, org int NOT NULL) PARTITION BY LIST (id);
			CREATE TABLE proj_5 PARTITION OF proj FOR VALUES IN (5); CREATE TABLE proj_default PARTITION OF proj DEFAULT`, "5", "5"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, danglingDDL+";"+variant.ddl, "", "", danglingTenancy)
			childSQL := fmt.Sprintf(`INSERT INTO label VALUES (900, '%s', 9);`, variant.neighbourKey)
			parentSQL := fmt.Sprintf(`INSERT INTO proj VALUES ('%s', 9);`, variant.neighbourKey)
			startManualMove(c)
			writer := connectNeighbour(t, c, "BEGIN;"+childSQL+"UPDATE label SET id = 901")
			pgtest.Exec(t, c.GetAppDSN(1), fmt.Sprintf(`INSERT INTO proj VALUES ('%s', 1)`, variant.tenantKey))
			waitForValue(t, c, c.GetAdminDSN(2), hasImportedProjectSQL)
			require.ErrorContains(t, executeScript(t, writer, "COMMIT"), "SQLSTATE 40001")

			pgtest.Exec(t, c.GetAppDSN(1), `DELETE FROM proj`)
			waitForValue(t, c, c.GetAdminDSN(2), `SELECT NOT EXISTS (SELECT FROM proj)`)
			require.ErrorContains(t, executeScript(t, writer, parentSQL), "reserved for tenant 1")
			abortMove(c)
			require.NoError(t, executeScript(t, writer, parentSQL+childSQL))
		})
	}
}

func TestRolledBackConstraintCheckRunsAgainAtCommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, "", "", danglingTenancy)
	startManualMove(c)
	writer := connectNeighbour(t, c, `BEGIN; INSERT INTO label VALUES (900, 5, 9);
		SAVEPOINT s; UPDATE label SET proj = 6; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s`)
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO proj VALUES (5, 1)`)
	waitForValue(t, c, c.GetAdminDSN(2), hasImportedProjectSQL)
	require.ErrorContains(t, executeScript(t, writer, "COMMIT"), "SQLSTATE 40001")
}

func TestRowIsCheckedAtCommitUnderImmediateConstraints(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, "", "", danglingTenancy)
	startManualMove(c)
	writer := connectNeighbour(t, c, `BEGIN; SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO label VALUES (900, 5, 9)`)
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO proj VALUES (5, 1)`)
	waitForValue(t, c, c.GetAdminDSN(2), hasImportedProjectSQL)
	require.ErrorContains(t, executeScript(t, writer, "COMMIT"), "SQLSTATE 40001")
}

func TestImportWaitsForAnImmediateConstraintCheck(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, "", "", danglingTenancy)
	startManualMove(c)
	writer := connectNeighbour(t, c, `BEGIN; INSERT INTO label VALUES (900, 5, 9); SET CONSTRAINTS ALL IMMEDIATE`)
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO proj VALUES (5, 1)`)
	waitForValue(t, c, c.GetAdminDSN(2), `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'cellshift.claim_lock'::regclass AND NOT granted)`)
	require.NoError(t, executeScript(t, writer, "COMMIT"))
	requireDanglingRowFailsTheMove(t, c)
}

func TestUnrelatedWritesCommitAtEveryIsolationLevel(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, "", `INSERT INTO proj VALUES (50, 9)`, danglingTenancy)
	startManualMove(c)
	var writers []*pgx.Conn
	for _, level := range isolationLevels {
		for _, statement := range []string{`INSERT INTO proj VALUES (%d, 9)`, `INSERT INTO proj VALUES (-%d, 9)`, `INSERT INTO label VALUES (%d, 50, 9)`, `INSERT INTO note VALUES (%d, 50)`} {
			writers = append(writers, connectNeighbour(t, c, "BEGIN ISOLATION LEVEL "+level+";"+fmt.Sprintf(statement, 900+len(writers))))
		}
	}
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO proj VALUES (5, 1); INSERT INTO note VALUES (1, 5)`)
	waitForValue(t, c, c.GetAdminDSN(2), hasImportedProjectSQL)
	for index, writer := range writers {
		require.NoError(t, executeScript(t, writer, "COMMIT"), "writer %d", index)
	}
	abortMove(c)
	require.Len(t, readRows(t, c.GetAdminDSN(2), "SELECT * FROM proj WHERE id <> 50", "TABLE label", "TABLE note"), len(writers))
}

func TestRemappedKeyIsReserved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, remapDDL, getSeedSQL(1, 1, "a"), getSeedSQL(9, 1, "z"), remapTenancy)
	target := c.GetAdminDSN(2)
	residentRows := readRows(t, target, allTableQueries...)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--on-collision", "remap", "--cutover", "manual")
	c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_READY)
	key := pgtest.QueryValue[int64](t, target, `SELECT id FROM proj WHERE org = 1`)
	pgtest.Exec(t, c.GetAppDSN(1), `DELETE FROM proj`)
	waitForValue(t, c, target, `SELECT NOT EXISTS (SELECT FROM proj WHERE org = 1)`)
	writer := connectNeighbour(t, c, "")
	for _, statement := range []string{`INSERT INTO proj VALUES (%d, 9)`, `INSERT INTO upload VALUES (900, 'Project', '%d')`} {
		require.ErrorContains(t, executeScript(t, writer, fmt.Sprintf(statement, key)), "SQLSTATE 40001")
	}
	abortMove(c)
	require.Equal(t, residentRows, readRows(t, target, allTableQueries...))
}

func TestReverseReplicationClaimsKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, "", "", danglingTenancy)
	source := c.GetAdminDSN(1)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	// The reverse job would wait for a transaction that precedes its start.
	pgtest.Exec(t, c.GetAppDSN(2), `INSERT INTO label VALUES (1, NULL, 1)`)
	waitForValue(t, c, source, `SELECT EXISTS (SELECT FROM label)`)
	writer := pgtest.Connect(t, c.GetAppDSN(1))
	require.NoError(t, executeScript(t, writer, `BEGIN; INSERT INTO label VALUES (900, 5, 2)`))
	pgtest.Exec(t, c.GetAppDSN(2), `INSERT INTO proj VALUES (5, 1)`)
	waitForValue(t, c, source, hasImportedProjectSQL)
	require.ErrorContains(t, executeScript(t, writer, "COMMIT"), "SQLSTATE 40001")
	require.NoError(t, executeScript(t, writer, `INSERT INTO label VALUES (901, 6, 2)`))
	c.MustRun("move", "purge", "1")
	require.Equal(t, []string{"0 (901)"}, readRows(t, source, neighbourRowsSQL, "TABLE proj"))
}
