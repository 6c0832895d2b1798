//go:build linux

package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestCutoverCommitsOverASlowLink(t *testing.T) {
	t.Parallel()
	const roundTrip = 40 * time.Millisecond
	e := newEnvironment(t, environmentOptions{hasProxies: true, cluster: []testcluster.Option{testcluster.WithSingleNodes()}})
	clients := e.startClients(e.dataset.MovingTenants, workload.AccessRouter, 50)
	epoch := e.prepareMove(nil)
	e.Kill("mover-1")
	e.network.SetRoundTrip("mover-1", roundTrip)
	e.StartAll()
	e.requestChange(e.API.Operator.CutoverMove)
	move := e.waitForCutover(epoch)
	t.Log(move.GetAttempts())
	for _, attempt := range move.GetAttempts() {
		if attempt.GetCommitted() && attempt.GetTimeline() != nil {
			require.GreaterOrEqual(t, attempt.GetTimeline().GetFreezeMs(), float64(roundTrip.Milliseconds()), "the link is not delayed")
		}
	}
	e.waitForService(clients)
	e.Kill("mover-1")
	e.network.SetRoundTrip("mover-1", 0)
	e.StartAll()
	e.checkModel()
}
