//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
)

// followRoute records each cutover as soon as it is committed, which makes the check of ownership strict.
func (e *environment) followRoute() {
	var follower sync.WaitGroup
	follower.Go(func() {
		e.API.FollowRoutes(e.t.Context(), func(response *cellshiftv1.WatchRoutesResponse) {
			for _, route := range response.GetRoutes() {
				if route.GetTenant() == string(e.tenant) {
					e.recordRoute(route)
				}
			}
		})
	})
	e.t.Cleanup(follower.Wait)
}

func (e *environment) recordRoute(route *cellshiftv1.Route) {
	e.routeMutex.Lock()
	defer e.routeMutex.Unlock()
	owner := getOwnerOfEpoch(route.GetEpoch())
	assert.EqualValues(e.t, e.GetCellName(owner), route.GetCell(), "owner at epoch %d", route.GetEpoch())
	// One update can hold a commit and its rollback. waitForCutover accounts for every epoch.
	for e.epoch < route.GetEpoch() {
		e.epoch++
		e.traffic.Log.RecordMove(e.dataset.MovingTenants[0], history.CellIndex(getOwnerOfEpoch(e.epoch)-1))
	}
}

func (e *environment) isOwnedBy(cellNumber int) bool {
	return pgtest.QueryValue[bool](e.t, e.GetAppDSN(cellNumber), "SELECT cellshift.is_owned($1)", string(e.tenant))
}

// waitForService waits until clients complete new writes and reads.
func (e *environment) waitForService(clients *workload.Group) {
	const operationCount = 20
	before := clients.GetSummary()
	e.WaitUntil(func(context.Context) error {
		summary := clients.GetSummary()
		if summary.Writes.Count < before.Writes.Count+operationCount || summary.Reads.Count < before.Reads.Count+operationCount {
			return fmt.Errorf("clients are not served: %d new writes and %d new reads, errors %v",
				summary.Writes.Count-before.Writes.Count, summary.Reads.Count-before.Reads.Count, summary.ErrorCounts)
		}
		return nil
	})
}

func (e *environment) queryTenantValue(cellNumber int, sql string) int64 {
	conn := pgtest.Connect(e.t, e.GetUnguardedDSN(cellNumber))
	defer pg.Close(conn)
	var value int64
	require.NoError(e.t, conn.QueryRow(e.t.Context(), sql, int64(e.dataset.MovingTenants[0])).Scan(&value))
	return value
}

func (e *environment) waitUntilTrue(description string, isTrue func() bool) {
	e.WaitUntil(func(context.Context) error {
		if !isTrue() {
			return fmt.Errorf("expected that %s", description)
		}
		return nil
	})
}

// beginOutage lets the neighbours on cellNumbers lose connections. Call the result after the repair: it waits until they are served again.
func (e *environment) beginOutage(cellNumbers ...int) (endOutage func()) {
	var cells []history.CellIndex
	for _, cellNumber := range cellNumbers {
		cells = append(cells, history.CellIndex(cellNumber-1))
	}
	recordEnd := e.traffic.Log.BeginOutage(cells...)
	return func() {
		for _, cell := range cells {
			e.waitForService(e.neighbourClients[cell])
		}
		recordEnd()
	}
}

func (e *environment) requireNoFailedAudit() {
	for _, audit := range e.GetMove(e.tenant).GetCopyAudits() {
		require.NotEqual(e.t, cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_FAILED, audit.GetState(), "%v", audit)
	}
}

// checkModel purges the old copy under load, stops the clients, and checks the history
// and that the moves left nothing behind. The last move must have finished.
func (e *environment) checkModel() *history.Report {
	owner := e.getOwner()
	require.True(e.t, e.isOwnedBy(owner), "cell %d has the route but refuses the tenant", owner)
	require.False(e.t, e.isOwnedBy(getOtherCell(owner)), "both cells accept the tenant")
	e.requireNoFailedAudit()
	e.requestChange(e.API.Operator.PurgeMove)
	e.WaitForPhase(e.tenant, cellshiftv1.Phase_PHASE_DONE)

	report, err := e.traffic.Check(e.t.Context(), []domain.DSN{e.GetUnguardedDSN(1), e.GetUnguardedDSN(2)})
	require.NoError(e.t, err)
	require.NoError(e.t, report.GetError())
	require.Zero(e.t, report.ForeignRowCount, "rows remain on the cell that does not own them")
	for cellNumber := 1; cellNumber <= len(e.Cells); cellNumber++ {
		e.WaitUntil(func(context.Context) error {
			if slotCount := pgtest.QueryValue[int](e.t, e.GetAdminDSN(cellNumber), "SELECT count(*) FROM pg_replication_slots"); slotCount > 0 {
				return fmt.Errorf("cell %d still has %d replication slots", cellNumber, slotCount)
			}
			return nil
		})
	}
	return report
}

// requireWritesRefused sends a write that names no tenant straight to a cell, as an unguarded role would.
func (e *environment) requireWritesRefused(cellNumber int) {
	conn := pgtest.Connect(e.t, e.GetUnguardedDSN(cellNumber))
	defer pg.Close(conn)
	var err error
	// An UPDATE that races a round matches no row, which only a guard would refuse.
	e.WaitUntil(func(ctx context.Context) error {
		err = conn.QueryRow(ctx, "UPDATE organizations SET id = id WHERE id = $1 RETURNING id", int64(e.dataset.MovingTenants[0])).Scan(nil)
		if errors.Is(err, pgx.ErrNoRows) {
			return err
		}
		return nil
	})
	require.True(e.t, pg.HasCode(err, "40001"), "cell %d returned %v, expected SQLSTATE 40001", cellNumber, err)
}
