package move_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

const referenceTenancy = `root: {table: firms, key: id}
default_columns: [firm_id]
tables: {roles: reference, stamps: {parent: {column: letter_id, table: letters}}, uploads: {parent: {column: model_id, table: letters}, when: {model_type: Letter}}}
references: [{from: pins, column: letter_id, to: letters}]`

// startReferenceCluster has tenants 1 and 2 on cell 1, each with one letter and one line.
func startReferenceCluster(t *testing.T) *testcluster.Cluster {
	t.Helper()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells(`CREATE TABLE firms (id int PRIMARY KEY);
		CREATE TABLE roles (id int PRIMARY KEY, name text); INSERT INTO roles VALUES (1, 'viewer');
		CREATE TABLE letters (id int PRIMARY KEY, firm_id int, role_id int REFERENCES roles);
		CREATE TABLE lines (id int PRIMARY KEY, firm_id int, letter_id int REFERENCES letters);
		CREATE TABLE stamps (letter_id int); CREATE TABLE pins (firm_id int, letter_id int); CREATE TABLE uploads (model_type text, model_id int)`)
	pgtest.Exec(t, cluster.GetAppDSN(1), `INSERT INTO firms VALUES (1), (2); INSERT INTO letters VALUES (1, 1, 1), (2, 2, 1); INSERT INTO lines VALUES (1, 1, 1), (2, 2, 2)`)
	cluster.RegisterCells(referenceTenancy)
	return cluster
}

// requestWithoutWaiting runs a subcommand of `move` that cannot finish yet.
func requestWithoutWaiting(t *testing.T, cluster *testcluster.Cluster, subcommand string) {
	t.Helper()
	if subcommand == "cutover" {
		cluster.MustRun("move", "cutover", tenant, "--no-wait")
		return
	}
	require.NotZero(t, cluster.Run("move", subcommand, tenant, "--timeout", "1ms").ExitCode)
}

// waitForRefusal fails if the tenant moves instead.
func waitForRefusal(t *testing.T, cluster *testcluster.Cluster, expected string) {
	t.Helper()
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		require.Less(t, move.GetPhase(), cellshiftv1.Phase_PHASE_MOVED, move.GetError())
		waitingFor := move.GetProgress().GetWaitingFor()
		return strings.HasPrefix(waitingFor, "the operator to resolve") && strings.Contains(waitingFor, expected)
	})
}

func TestSmallTenantOfAWideSchemaFailsAtABrokenReference(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, `CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL); CREATE TABLE note (id int PRIMARY KEY, org int NOT NULL, event_id int REFERENCES event);
		DO $$ BEGIN FOR i IN 1..64 LOOP EXECUTE format('CREATE TABLE unused_%s (id int PRIMARY KEY, org int NOT NULL)', i); END LOOP; END $$`)
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO event VALUES (1, 1); INSERT INTO note VALUES (7, 2, 1)")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2")
	message := cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_FAILED).GetError()
	require.Contains(t, message, "the cutover would break references")
	require.Contains(t, message, "(id, event_id)=(7, 1) of tenant 2")
	require.Zero(t, pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), "SELECT count(*) FROM public.event"))

	pgtest.Exec(t, cluster.GetAppDSN(1), "DELETE FROM note")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2")
	requireEqualEvents(t, cluster)
}

func TestCutoverAndRevertWaitForBrokenReferences(t *testing.T) {
	t.Parallel()
	cluster := startReferenceCluster(t)
	source, target := cluster.GetAppDSN(1), cluster.GetAppDSN(2)
	pgtest.Exec(t, target, `INSERT INTO pins VALUES (9, 1)`) // The fence refuses this once the letter is imported.
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)

	// Neither of these changes is logged for the tenant.
	pgtest.Exec(t, source, `INSERT INTO lines VALUES (3, 2, 1)`)
	cluster.ArmFailpoint("mover-1", beforeCheck, "sleep=1100ms") // The round loop does not wait for such a scan.
	requestWithoutWaiting(t, cluster, "cutover")
	waitForRefusal(t, cluster, "(id, letter_id)=(3, 1) of tenant 2")
	pgtest.Exec(t, source, `DELETE FROM lines WHERE id = 3`)
	waitForRefusal(t, cluster, "named by 1 row that cell cell-2 already had")
	pgtest.Exec(t, target, `UPDATE roles SET name = 'admin'; DELETE FROM pins`)
	waitForRefusal(t, cluster, "with another name on cell cell-2")

	// These commit after the scan, so only the final round can find them.
	const beforeFreeze = failpoint.Name("cutover/before-freeze")
	cluster.ExtendCutoverTimeouts("mover-1")
	repair := func() { pgtest.Exec(t, target, `UPDATE roles SET name = 'viewer'`) }
	for index, late := range []struct{ change, expected, undo string }{
		{`INSERT INTO lines VALUES (4, 1, 2)`, "(id)=(2) of tenant 2", `DELETE FROM lines WHERE id = 4`},
		{`UPDATE letters SET firm_id = 2 WHERE id = 1`, "(id)=(1) of tenant 2", `UPDATE letters SET firm_id = 1 WHERE id = 1`},
	} {
		conn := pgtest.Connect(t, source)
		cluster.ArmFailpoint("mover-1", beforeFreeze, "block")
		repair()
		cluster.WaitForMove(tenant, func(*cellshiftv1.Move) bool { return cluster.CountFailpointTriggers("mover-1", beforeFreeze) > index })
		_, err := conn.Exec(t.Context(), late.change)
		require.NoError(t, err)
		cluster.DisarmFailpoint("mover-1", beforeFreeze)
		waitForRefusal(t, cluster, late.expected)
		repair = func() { pgtest.Exec(t, source, late.undo) }
	}
	require.Equal(t, 2, strings.Count(cluster.ReadLog("mover-1"), "drain: the target is not complete: waiting for the operator"))
	repair()
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)

	pgtest.Exec(t, target, `UPDATE roles SET name = 'renamed'`)
	requestWithoutWaiting(t, cluster, "revert")
	waitForRefusal(t, cluster, "with another name on cell cell-1")
	pgtest.Exec(t, target, `INSERT INTO uploads VALUES ('Line', 1)`) // The tenancy file lacks this type, so the row has no tenant.
	pgtest.Exec(t, source, `UPDATE roles SET name = 'renamed'`)
	waitForRefusal(t, cluster, `has rows with model_type = "Line"`)
	pgtest.Exec(t, target, `DELETE FROM uploads`)
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
	require.Equal(t, "cell-1", cluster.GetRoute(tenant).GetCell())
}

// bypassFenceSQL lets an administrator's session add a reference that the fence would refuse, as one from before an upgrade can exist.
const bypassFenceSQL = "SET session_replication_role = replica; SET cellshift.mover = on;"

func TestPurgeKeepsReferencedRows(t *testing.T) {
	t.Parallel()
	cluster := startReferenceCluster(t)
	source := cluster.GetAppDSN(1)
	countRows := func(query string) int { return pgtest.QueryValue[int](t, source, "SELECT count(*) FROM "+query) }
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--wait")

	pgtest.Exec(t, cluster.GetAdminDSN(1), bypassFenceSQL+`INSERT INTO lines VALUES (3, NULL, 1)`)
	require.Contains(t, cluster.Run("move", "purge", tenant).Stderr, "referenced by 1 row with no tenant")
	require.Equal(t, 3, countRows("firms, letters WHERE firms.id = 1")+countRows("lines WHERE firm_id = 1"), "a refused purge deletes nothing")
	// This rule would make the line a part of the old copy, although it was never moved.
	extended := strings.Replace(referenceTenancy, "tables: {", "tables: {lines: {any_of: [{column: firm_id}, {parent: {column: letter_id, table: letters}}]}, ", 1)
	require.Contains(t, cluster.Run("tenancy", "apply", cluster.WriteTenancyFile("extended.yaml", extended)).Stderr, "rows that no move has copied")
	pgtest.Exec(t, source, `DELETE FROM lines WHERE id = 3`)

	// The purge's first search cannot see this reference, whose transaction commits while the DELETE waits for its lock.
	// The failpoint delays the deletion from stamps, which precedes that from letters.
	const beforeDelete = failpoint.Name("cleanup/before-delete")
	cluster.ArmFailpoint("mover-1", beforeDelete, "block")
	requestWithoutWaiting(t, cluster, "purge")
	cluster.WaitForFailpoint(beforeDelete)
	transaction, err := pgtest.Connect(t, cluster.GetAdminDSN(1)).Begin(t.Context())
	require.NoError(t, err)
	_, err = transaction.Exec(t.Context(), bypassFenceSQL+`INSERT INTO lines VALUES (4, 2, 1); SELECT FROM letters WHERE id = 1 FOR KEY SHARE`)
	require.NoError(t, err)
	cluster.DisarmFailpoint("mover-1", beforeDelete)
	cluster.WaitForMove(tenant, func(*cellshiftv1.Move) bool { return countRows("pg_locks WHERE NOT granted") > 0 })
	require.NoError(t, transaction.Commit(t.Context()))
	require.Contains(t, cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED).GetError(), "(id, letter_id)=(4, 1) of tenant 2")
	require.Zero(t, countRows("lines WHERE letter_id NOT IN (SELECT id FROM letters)"))

	pgtest.Exec(t, source, `DELETE FROM lines WHERE id = 4`)
	cluster.MustRun("tenancy", "apply", cluster.WriteTenancyFile("extended.yaml", extended))
	cluster.MustRun("move", "purge", tenant)
	require.Zero(t, countRows("letters WHERE firm_id = 1")+countRows("lines WHERE firm_id = 1"))
}
