//go:build linux

package faults

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// cellClock shifts the wall clock of a cluster's PostgreSQL servers with testdata/shift_clock.c.
// The machine's clock, which the other processes read, stays.
type cellClock struct {
	t          *testing.T
	library    string
	offsetFile *os.File
}

// newCellClock returns nil if there is no C compiler.
func newCellClock(t *testing.T) *cellClock {
	compiler, err := exec.LookPath("cc")
	if err != nil {
		return nil
	}
	// The servers can run as another user, who cannot read t.TempDir.
	directory, err := os.MkdirTemp("", "cellshift-clock-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	clock := &cellClock{t: t, library: filepath.Join(directory, "shift_clock.so")}
	output, err := exec.Command(compiler, "-shared", "-fPIC", "-O2", "-o", clock.library, "testdata/shift_clock.c", "-ldl").CombinedOutput()
	require.NoError(t, err, "%s", output)
	clock.offsetFile, err = os.Create(filepath.Join(directory, "offset"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, clock.offsetFile.Close()) })
	for _, path := range []string{directory, clock.library, clock.offsetFile.Name()} {
		require.NoError(t, os.Chmod(path, 0o755))
	}
	clock.setOffset(0)
	return clock
}

func (c *cellClock) configureCluster(options *local.Options) {
	options.Environment = map[local.Role][]string{local.RolePostgres: {"LD_PRELOAD=" + c.library, "CLOCK_OFFSET_FILE=" + c.offsetFile.Name()}}
}

// setOffset takes effect at once, because the servers have mapped the file.
func (c *cellClock) setOffset(offset time.Duration) {
	_, err := c.offsetFile.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(int64(offset.Seconds()))), 0)
	require.NoError(c.t, err)
}

func TestMovesFinishAfterClockJumps(t *testing.T) {
	t.Parallel()
	clock := newCellClock(t)
	if clock == nil {
		t.Skip("there is no C compiler")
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
