package mover

import (
	"context"
	"fmt"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/backoff"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// No session learns whose statement has crashed its server. So a job suspects its own if the same cell crashes in consecutive runs.
const (
	// maxCellCrashCount such crashes fail a replication job. A cleanup cannot fail, and only waits longer.
	maxCellCrashCount = 4
	// The delay follows the second crash, and doubles with each further one.
	minCrashDelay, maxCrashDelay = 10 * time.Second, 5 * time.Minute
	// maxCrashingRunDuration is the time within which a run that makes other progress reaches the statement again.
	maxCrashingRunDuration = 2 * time.Minute
	// maxStalledRunDuration is the same for a run without progress, such as one that builds an index.
	maxStalledRunDuration = time.Hour
)

// cellCrashError precedes a run that could crash a cell once more.
type cellCrashError struct {
	cell  domain.CellName
	count int
	cause error
	// isCurrent is that of the latest run. Such a job only waits, because a neighbour is as likely to be the cause.
	isCurrent bool
}

func (err *cellCrashError) Error() string {
	// The cause is not wrapped, because it would count as an outage.
	return fmt.Sprintf("cell %s has crashed in %d consecutive tries, probably at a statement of this job, as for a lack of memory; its log names the statement. The last error was: %v", err.cell, err.count, err.cause)
}

func (err *cellCrashError) getDelay() time.Duration {
	if failpoint.IsEnabled("job/omit-crash-delay") {
		return 0
	}
	return backoff.GetDelay(minCrashDelay, maxCrashDelay, err.count-2)
}

// runOutcome describes the part of a try that has worked on the cells.
type runOutcome struct {
	err      error
	duration time.Duration
	// stepCount rises with the job's progress.
	stepCount int64
	// isCurrent is true if the run has completed a round of a verified copy.
	isCurrent bool
}

// serverInstance identifies a primary from one crash or restart to the next.
type serverInstance struct {
	identity pg.Identity
	startID  pg.ServerStartID
}

// cellCrashCounter counts the consecutive runs of a job that a crash of one cell has ended. The zero value is valid.
type cellCrashCounter struct {
	instances map[domain.CellName]serverInstance
	// latest is nil unless a run has ended since instances were read.
	latest *runOutcome
	// crash and stepCount are those of the latest run that has ended in a crash.
	crash     cellCrashError
	stepCount int64
}

// beginRun returns a cellCrashError, once, if the latest run has repeated a crash.
func (counter *cellCrashCounter) beginRun(ctx context.Context, endpoints ...*cells.Endpoint) error {
	ctx, cancel := context.WithTimeout(ctx, cells.HealthTimeout)
	defer cancel()
	instances := map[domain.CellName]serverInstance{}
	for _, endpoint := range endpoints {
		startID, err := pg.ReadServerStartID(ctx, endpoint.Control)
		if err != nil {
			return fmt.Errorf("cell %s: %w", endpoint.Name, err)
		}
		instances[endpoint.Name] = serverInstance{endpoint.Identity, startID}
	}
	return counter.recordInstances(instances)
}

func (counter *cellCrashCounter) endRun(outcome runOutcome) { counter.latest = &outcome }

func (counter *cellCrashCounter) recordInstances(instances map[domain.CellName]serverInstance) error {
	previous, latest := counter.instances, counter.latest
	counter.instances, counter.latest = instances, nil
	if latest == nil {
		return nil
	}
	// A reset of the statistics also changes the start ID, but ends no connection.
	isInterrupted := pg.IsConnectionLost(latest.err) || pg.IsOutage(latest.err)
	for name, instance := range instances {
		earlier := previous[name]
		if !isInterrupted || instance.identity != earlier.identity || instance.startID == earlier.startID {
			continue
		}
		// A backend's crash counts although other chunks were copied meanwhile. The end of a whole server usually has another cause.
		isRepeated := latest.duration < maxCrashingRunDuration && instance.startID.HasSamePostmaster(earlier.startID) ||
			latest.duration < maxStalledRunDuration && latest.stepCount <= counter.stepCount && !latest.isCurrent
		if !isRepeated || counter.crash.cell != name {
			counter.crash = cellCrashError{cell: name}
		}
		counter.crash.count++
		counter.crash.cause, counter.crash.isCurrent, counter.stepCount = latest.err, latest.isCurrent, latest.stepCount
		if counter.crash.count == 1 {
			return nil
		}
		return new(counter.crash)
	}
	// A short run can have ended before the statement, as at a migration.
	if latest.isCurrent || latest.duration >= maxCrashingRunDuration && latest.stepCount > counter.stepCount {
		counter.crash = cellCrashError{}
	}
	return nil
}
