//go:build linux

package faults

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// PostgreSQL counts the mover's replication connection as a standby if a wildcard matches it.
func TestMoverNeverConfirmsACommitInPlaceOfASynchronousStandby(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, environmentOptions{cluster: []testcluster.Option{
		testcluster.WithStandby(true), testcluster.WithSetting("synchronous_standby_names", "ANY 1 (*)"),
	}})
	// The tenant is idle, so none of its changes holds back the position that the mover acknowledges.
	epoch := e.prepareMove(nil)
	e.Kill("cell-1-standby-1")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := pgtest.Connect(t, e.GetAdminDSN(1)).Exec(ctx, "CREATE ROLE unreplicated")
	require.ErrorIs(t, err, context.DeadlineExceeded, "a commit was acknowledged without a standby")

	e.StartAll()
	clients := e.startTraffic(100)
	e.requestChange(e.API.Operator.CutoverMove)
	e.waitForCutover(epoch)
	e.waitForService(clients)
	e.checkModel()
}

func TestMoveRefusesAWildcardAmongPriorityStandbys(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, environmentOptions{cluster: []testcluster.Option{testcluster.WithStandby(true)}})
	pgtest.Exec(t, e.GetAdminDSN(1), "ALTER SYSTEM SET synchronous_standby_names = '*'")
	require.NoError(t, e.Cells[0].Stop(t.Context()))
	e.StartAll()
	result := e.Run("move", "start", string(e.tenant), "--to", "cell-2", "--wait")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "synchronous_standby_names")
}
