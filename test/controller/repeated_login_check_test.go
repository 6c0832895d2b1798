package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
)

// A mover sends a request again if its controller misses a probe, and takes the first response.
func TestRepeatedLoginCheckUnregistersADeadRouter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(options *local.Options) { options.Controllers, options.Movers = 1, 1 })
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	progress := c.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY).GetProgress()
	c.Kill("router-2")
	request := &cellshiftv1.CheckLoginsRequest{Lease: &cellshiftv1.JobLease{JobId: progress.GetJobId(), Generation: progress.GetGeneration()}}
	var transmissions errgroup.Group
	for range 2 {
		transmissions.Go(func() error {
			_, err := c.API.Work.CheckLogins(t.Context(), request)
			return err
		})
	}
	require.NoError(t, transmissions.Wait())
	require.Contains(t, c.ReadLog("controller-1"), "a router has not answered a login check")
}
