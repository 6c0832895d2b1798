package scan

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const (
	sourceCell, targetCell = 1, 2
	moverName              = "mover-1"

	tenantKey domain.TenantKey = "1"
)

type fixture struct {
	*testcluster.Cluster
	t *testing.T
}

func newFixture(t *testing.T, options ...testcluster.Option) fixture {
	t.Helper()
	return fixture{Cluster: testcluster.Start(t, append(options, testcluster.WithSingleNodes(), testcluster.WithSetting("autovacuum", "off"))...), t: t}
}

// execOnSource runs each statement in its own transaction, as the application.
func (f fixture) execOnSource(statements ...string) {
	f.t.Helper()
	for _, statement := range statements {
		pgtest.Exec(f.t, f.GetAppDSN(sourceCell), statement)
	}
}

func (f fixture) startMove(flags ...string) {
	f.t.Helper()
	f.MustRun(append([]string{"move", "start", string(tenantKey), "--to", "cell-2", "--cutover", "manual"}, flags...)...)
}

func (f fixture) waitForCondition(cellNumber int, condition string) {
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

// listScannedTables returns the tables that the move copies by page ranges.
func (f fixture) listScannedTables() []string {
	f.t.Helper()
	return pgtest.QueryValue[[]string](f.t, f.GetAdminDSN(targetCell), "SELECT ARRAY(SELECT relation FROM cellshift.chunk WHERE copied_pages IS NOT NULL ORDER BY 1)")
}

// requireEqualRows compares the results of each query on both cells.
func (f fixture) requireEqualRows(queries ...string) {
	f.t.Helper()
	for _, query := range queries {
		digestSQL := "SELECT concat(count(*), ' ', sum(hashtextextended(selected::text, 0))) FROM (" + query + ") selected"
		expected := pgtest.QueryValue[string](f.t, f.GetAdminDSN(sourceCell), digestSQL)
		require.NotEqual(f.t, "0 ", expected, query)
		require.Equal(f.t, expected, pgtest.QueryValue[string](f.t, f.GetAdminDSN(targetCell), digestSQL), query)
	}
}

// requireNoRepair fails if a verification has had to correct the copy.
func (f fixture) requireNoRepair() {
	f.t.Helper()
	require.NotContains(f.t, f.ReadLog(moverName), "verification found differences")
}

func (f fixture) waitForPassedAudit() {
	f.t.Helper()
	f.WaitForMove(tenantKey, func(move *cellshiftv1.Move) bool {
		audits := move.GetCopyAudits()
		return len(audits) > 0 && audits[0].GetState() == cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_PASSED
	})
}
