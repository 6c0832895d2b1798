//go:build linux

package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// cellClock shifts the wall clock of a cluster's PostgreSQL servers with libfaketime.
// The machine's clock, which the other processes read, stays.
type cellClock struct {
	t                   *testing.T
	library, offsetFile string
}

// newCellClock returns nil if libfaketime is not installed.
func newCellClock(t *testing.T) *cellClock {
	libraries, err := filepath.Glob("/usr/lib/*/faketime/libfaketime.so.1")
	require.NoError(t, err)
	if len(libraries) == 0 {
		return nil
	}
	// The servers can run as another user, who cannot read t.TempDir.
	directory, err := os.MkdirTemp("", "cellshift-clock-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	require.NoError(t, os.Chmod(directory, 0o755))
	clock := &cellClock{t: t, library: libraries[0], offsetFile: filepath.Join(directory, "offset")}
	clock.setOffset(0)
	return clock
}

func (c *cellClock) configureCluster(options *local.Options) {
	options.Environment = map[local.Role][]string{local.RolePostgres: {
		"LD_PRELOAD=" + c.library, "FAKETIME_TIMESTAMP_FILE=" + c.offsetFile, "FAKETIME_CACHE_DURATION=1",
		"FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1", "FAKETIME_DISABLE_SHM=1",
	}}
}

// setOffset takes effect in each process within two seconds, so they disagree for a while.
func (c *cellClock) setOffset(offset time.Duration) {
	require.NoError(c.t, os.WriteFile(c.offsetFile+".new", fmt.Appendf(nil, "%+d\n", int64(offset.Seconds())), 0o644))
	require.NoError(c.t, os.Chmod(c.offsetFile+".new", 0o644))
	require.NoError(c.t, os.Rename(c.offsetFile+".new", c.offsetFile))
}

func TestMovesFinishAfterClockJumps(t *testing.T) {
	t.Parallel()
	clock := newCellClock(t)
	if clock == nil {
		t.Skip("libfaketime is not installed")
	}
	e := newEnvironment(t, environmentOptions{cluster: []testcluster.Option{clock.configureCluster}})
	clients := e.startTraffic(100)
	for _, offset := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		epoch := e.prepareMove(nil)
		clock.setOffset(offset)
		e.WaitUntil(func(context.Context) error {
			actual := time.Until(pgtest.QueryValue[time.Time](t, e.GetAppDSN(1), "SELECT now()"))
			if actual.Round(time.Hour) != offset {
				return fmt.Errorf("the clock offset is %s, expected %s", actual, offset)
			}
			return nil
		})
		e.requestChange(e.API.Operator.CutoverMove)
		e.waitForCutover(epoch)
		e.waitForService(clients)
	}
	e.checkModel()
}
