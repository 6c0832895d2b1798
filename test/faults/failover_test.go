//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/test/testcluster"
)

// promoteStaleStandby replaces a cell's primary by its standby, which was stopped earlier.
func (e *environment) promoteStaleStandby(cellNumber int) {
	group := e.Cells[cellNumber-1]
	require.NoError(e.t, group.GetPrimary().Crash(e.t.Context()))
	require.NoError(e.t, group.ListStandbys()[0].Start(e.t.Context()))
	e.FailOver(cellNumber)
}

func (e *environment) stopStandby(cellNumber int) {
	group := e.Cells[cellNumber-1]
	position := pgtest.QueryValue[string](e.t, e.GetAdminDSN(cellNumber), "SELECT pg_current_wal_flush_lsn()::text")
	standby := group.ListStandbys()[0]
	e.WaitUntil(func(context.Context) error {
		if !pgtest.QueryValue[bool](e.t, standby.GetAdminDSN(local.Database), "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", position) {
			return fmt.Errorf("%s has not replayed position %s", standby.Name, position)
		}
		return nil
	})
	require.NoError(e.t, standby.Stop(e.t.Context()))
}

// In the tests with an asynchronous standby only the moving tenant has clients: an asynchronous failover loses the
// writes of a cell's other tenants, with or without a move.

func TestPromotedSourceStandbyThatMissedTheSealStaysFenced(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, environmentOptions{cluster: []testcluster.Option{testcluster.WithStandby(false)}})
	clients := e.startClients(e.dataset.MovingTenants, workload.AccessRouter, 100)
	epoch := e.prepareMove(nil)
	e.stopStandby(1)
	e.requestChange(e.API.Operator.CutoverMove)
	e.waitForCutover(epoch)

	forEach(e.listNames(local.RoleController), e.Suspend)
	e.promoteStaleStandby(1)
	e.requireWritesRefused(1)
	// These clients begin with the source as their route.
	direct := e.startClients(e.dataset.MovingTenants, workload.AccessDirect, 50)
	e.waitForService(direct)
	forEach(e.listNames(local.RoleController), e.Resume)

	e.completeMove()
	e.waitForService(clients)
	e.checkModel()
}

func TestMoveRepairsRowsThatATargetFailoverLost(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, environmentOptions{cluster: []testcluster.Option{testcluster.WithStandby(false)}})
	clients := e.startClients(e.dataset.MovingTenants, workload.AccessRouter, 100)
	epoch := e.prepareMove(nil)
	e.stopStandby(2)
	appliedCount := e.GetMove(e.tenant).GetProgress().GetChangesApplied()
	e.WaitForMove(e.tenant, func(move *cellshiftv1.Move) bool { return move.GetProgress().GetChangesApplied() > appliedCount+200 })
	e.promoteStaleStandby(2)
	e.requestChange(e.API.Operator.CutoverMove)
	e.waitForCutover(epoch)
	e.waitForService(clients)
	e.checkModel()
}

func TestMoveRestartsWhenATargetFailoverLostTheWholeCopy(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, environmentOptions{cluster: []testcluster.Option{testcluster.WithStandby(false)}})
	clients := e.startClients(e.dataset.MovingTenants, workload.AccessRouter, 100)
	e.stopStandby(2)
	epoch := e.prepareMove(nil)
	e.promoteStaleStandby(2)
	e.requestChange(e.API.Operator.CutoverMove)
	e.waitForCutover(epoch)
	e.waitForService(clients)
	e.checkModel()
}

func TestMoveSurvivesASourceHostThatDiesWhileTheSlotIsCreated(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, environmentOptions{hasProxies: true, cluster: []testcluster.Option{testcluster.WithStandby(true)}})
	// The creation of a slot waits for this transaction.
	_, err := pgtest.Connect(t, e.GetAppDSN(1)).Exec(t.Context(), "BEGIN; SELECT pg_current_xact_id()")
	require.NoError(t, err)
	epoch := e.startMove(nil)
	e.WaitUntil(func(context.Context) error {
		if !pgtest.QueryValue[bool](t, e.GetAdminDSN(1), "SELECT EXISTS (SELECT FROM pg_replication_slots)") {
			return errors.New("the creation of the slot has not begun")
		}
		return nil
	})
	e.network.Partition([]string{"cell-1"}, e.listAllNames())
	e.FailOver(1)
	e.waitForCutover(epoch)
	e.network.Heal()
	e.waitForService(e.startTraffic(100))
	e.checkModel()
}
