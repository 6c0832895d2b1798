package move_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestScanDuringTheCopyLetsNoReferenceThrough(t *testing.T) {
	t.Parallel()
	const afterScan = failpoint.Name("closure/after-scan")
	for name, late := range map[string]struct{ residentSQL, change, expected string }{
		"row of a pending chunk": {"SELECT", `UPDATE lines SET letter_id = 2 WHERE id = 4000`, "(id)=(2) of tenant 2"},
		"resident's reference":   {`INSERT INTO pins VALUES (9, 4000)`, `UPDATE lines SET body = '' WHERE id = 1`, "named by 1 row that cell cell-2 already had"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithArguments(local.RoleMover, "--chunk-size", "64kB"))
			source := cluster.GetAppDSN(1)
			cluster.ExecOnCells(`CREATE TABLE firms (id int PRIMARY KEY); CREATE TABLE letters (id int PRIMARY KEY, firm_id int);
				CREATE TABLE lines (id int PRIMARY KEY, firm_id int, letter_id int REFERENCES letters, body text); CREATE TABLE pins (firm_id int, line_id int)`)
			pgtest.Exec(t, source, `INSERT INTO firms VALUES (1), (2); INSERT INTO letters VALUES (1, 1), (2, 2);
				INSERT INTO lines SELECT n, 1, 1, repeat('x', 1000) FROM generate_series(1, 4000) n; ANALYZE`)
			pgtest.Exec(t, cluster.GetAppDSN(2), late.residentSQL)
			cluster.RegisterCells(`{root: {table: firms, key: id}, default_columns: [firm_id], references: [{from: pins, column: line_id, to: lines}]}`)

			cluster.ArmFailpoint("mover-1", afterScan, "sleep=1500ms") // Only a slow scan is reused.
			cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--unthrottled", "--max-rate", "1MB")
			cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool { return move.GetPhase() >= cellshiftv1.Phase_PHASE_COPYING })
			// The open transaction prevents a cutover, and commits after the scan has read its row.
			transaction, err := pgtest.Connect(t, source).Begin(t.Context())
			require.NoError(t, err)
			_, err = transaction.Exec(t.Context(), late.change)
			require.NoError(t, err)
			cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
				return cluster.CountFailpointTriggers("mover-1", afterScan) > 0 || move.GetPhase() >= cellshiftv1.Phase_PHASE_READY
			})
			require.NoError(t, transaction.Commit(t.Context()))
			waitForRefusal(t, cluster, late.expected)
		})
	}
}
