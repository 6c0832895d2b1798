//go:build linux

package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	maxWriteWait = 5 * time.Second
	maxWriteGap  = 2 * time.Second
	// peakWriteRate is that of the largest tenant for which Cellshift is designed.
	peakWriteRate = 6000.0
)

// cutoverFault is injected while the mover is suspended at a step of the cutover.
type cutoverFault struct {
	name   string
	inject func(e *environment, mover, leader string) (victim string)
}

var cutoverFaults = []cutoverFault{
	{"mover-killed", func(e *environment, mover, _ string) string { e.Kill(mover); return mover }},
	{"mover-suspended", func(_ *environment, mover, _ string) string { return mover }},
	{"leader-killed", func(e *environment, mover, leader string) string { e.Kill(leader); e.Resume(mover); return leader }},
	{"leader-suspended", func(e *environment, mover, leader string) string { e.Suspend(leader); e.Resume(mover); return leader }},
}

// The victim stays down until the move has finished, so recovery needs no operator.
func TestFaultAtEachCutoverStep(t *testing.T) {
	t.Parallel()
	for _, fault := range cutoverFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			e := newEnvironment(t, environmentOptions{})
			e.startClients(e.dataset.MovingTenants, workload.AccessDirect, 20)
			clients := e.startClients(e.dataset.MovingTenants, workload.AccessRouter, selectSize(100, peakWriteRate))
			var trials []*trial
			for range selectSize(1, *trialCount) {
				for _, point := range selectSize(decisiveFailpoints, cutoverFailpoints) {
					trials = append(trials, e.runCutoverTrial(clients, point, fault))
				}
			}
			e.checkModel()
			e.measureTrials(trials, clients.Index)
			t.Logf("%s, clients %+v:%s", fault.name, clients.GetSummary(), formatTrials(trials))
			for _, trial := range trials {
				// The short version also runs on small, overloaded machines.
				if checksTimeLimits() {
					assert.LessOrEqual(t, trial.maxWait, maxWriteWait, "longest write wait at %s", trial.label)
					assert.LessOrEqual(t, trial.maxGap, maxWriteGap, "longest time without a write at %s", trial.label)
				}
			}
		})
	}
}

func (e *environment) runCutoverTrial(clients *workload.Group, point failpoint.Name, fault cutoverFault) *trial {
	epoch := e.prepareMove(nil)
	mover, leader := e.GetMove(e.tenant).GetMover(), e.GetLeader()
	e.ArmFailpoint(mover, point, "stop")
	result := &trial{label: string(point), start: e.traffic.Log.GetTime()}
	e.requestChange(e.API.Operator.CutoverMove)
	require.NoError(e.t, e.waitForSuspension(mover), "failpoint %s", point)
	victim := fault.inject(e, mover, leader)
	e.waitForCutover(epoch)
	e.waitForService(clients)
	e.Resume(victim)
	e.StartAll()
	e.waitForService(clients)
	result.end = e.traffic.Log.GetTime()
	return result
}

// waitForSuspension polls often, because the delay adds to the measured stall.
func (e *environment) waitForSuspension(name string) error {
	process, err := procfs.NewProc(e.GetProcess(name).GetPID())
	if err != nil {
		return err
	}
	for start := time.Now(); time.Since(start) < testcluster.Timeout; time.Sleep(time.Millisecond) {
		if stat, err := process.Stat(); err != nil || stat.State == "T" {
			return err
		}
	}
	return fmt.Errorf("%s was not suspended within %s", name, testcluster.Timeout)
}
