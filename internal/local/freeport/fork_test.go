package freeport

import (
	"context"
	"net"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedPortIsFreeWhileProcessesStart(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var starters sync.WaitGroup
	defer starters.Wait()
	defer cancel()
	for range 4 {
		starters.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run() // Only the fork matters.
			}
		})
	}
	for range 500 {
		ports, err := Reserve(1)
		require.NoError(t, err)
		listener, err := net.Listen("tcp4", FormatAddress(ports.First))
		require.NoError(t, err)
		// The reservation outlasts the test, so that a port which a child still holds is not drawn again.
		t.Cleanup(ports.Release)
		require.NoError(t, listener.Close())
	}
}
