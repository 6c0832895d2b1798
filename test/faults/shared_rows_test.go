//go:build linux

package faults

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
)

// contentionTime says when a neighbour on the source references one of the tenant's shared rows.
type contentionTime string

const (
	contentionBeforeMove    contentionTime = "before the move"
	contentionDuringCopy    contentionTime = "after the start"
	contentionDuringCutover contentionTime = "after the request to cut over"
	contentionAfterCutover  contentionTime = "after the cutover"
)

var contentionTimes = []contentionTime{contentionBeforeMove, contentionDuringCopy, contentionDuringCutover, contentionAfterCutover}

// runContendedMove starts a move, and makes a private shared row contended at moment plus delay. Either the neighbour's write
// is refused and the tenant moves, or it is kept and the move fails. The row is private again when the call returns.
func (e *environment) runContendedMove(moment contentionTime, delay time.Duration) (hasMoved bool) {
	source, epoch := e.getOwner(), e.GetRoute(e.tenant).GetEpoch()+1
	conn := pgtest.Connect(e.t, e.GetUnguardedDSN(source))
	defer pg.Close(conn)
	switch moment {
	case contentionDuringCopy:
		e.startMove(nil)
	case contentionDuringCutover:
		e.prepareMove(nil)
		e.requestChange(e.API.Operator.CutoverMove)
	case contentionAfterCutover:
		e.completeMove()
	}
	time.Sleep(delay)
	id, err := workload.AddGuestMembership(e.t.Context(), conn, e.dataset.Neighbours[source-1][0], e.dataset.MovingTenants[0])
	if moment != contentionBeforeMove && pg.HasCode(err, pgerrcode.SerializationFailure) {
		require.ErrorContains(e.t, err, "tenant "+string(e.tenant))
		e.waitForCutover(epoch)
		return true
	}
	require.NoError(e.t, err)
	if moment == contentionBeforeMove {
		e.startMove(nil)
	}
	move := e.WaitForMove(e.tenant, func(move *cellshiftv1.Move) bool {
		return move.GetPhase() == cellshiftv1.Phase_PHASE_FAILED || move.GetPhase() == cellshiftv1.Phase_PHASE_MOVED
	})
	require.Equal(e.t, cellshiftv1.Phase_PHASE_FAILED, move.GetPhase(), "the source accepted a neighbour's reference to a row that has left")
	require.Contains(e.t, move.GetError(), "public.users")
	require.NoError(e.t, workload.RemoveGuestMembership(e.t.Context(), conn, id))
	return false
}

func TestSharedRowChangesBetweenPrivateAndContended(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, environmentOptions{})
	clients := e.startTraffic(100)
	require.False(t, e.runContendedMove(contentionBeforeMove, 0))
	require.True(t, e.runContendedMove(contentionAfterCutover, 0))
	for _, moment := range []contentionTime{contentionDuringCopy, contentionDuringCutover} {
		e.runContendedMove(moment, 0)
		e.waitForService(clients)
	}
	e.completeMove()
	e.checkModel()
}
