package replicate

import (
	"context"
	"fmt"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"

	"github.com/cellshift/cellshift/internal/util/errgroup"
)

const (
	// earlyVacuumStreamCount leaves most streams to the copy, whose last ones add little because they contend for the target's WAL.
	earlyVacuumStreamCount = 2
	// earlyVacuumSlice is how long a stream runs statements. After each one it would wait for a chunk's copy to end.
	earlyVacuumSlice = time.Second
)

// vacuumDuringCopy does the work of vacuumTarget for the verified tables, until the last chunk is copied.
func (maintainer *targetMaintainer) vacuumDuringCopy(ctx context.Context) error {
	var estimatedRowCount int64
	for _, rowCount := range maintainer.estimatedRows {
		estimatedRowCount += rowCount
	}
	if estimatedRowCount < minVacuumedRowCount {
		return nil
	}
	if tableCount := len(maintainer.estimatedRows); tableCount >= minVacuumedTableCount && !maintainer.GetSpecification().GetIsReverse() {
		maintainer.Status.SetPendingVacuums(tableCount, false)
	}
	for verifiedCount, minStatementCount := 0, minVacuumedTableCount; ; {
		relations, err := maintainer.tracker.WaitForVerifiedTables(ctx, verifiedCount+minVacuumedTableCount)
		if err != nil || relations == nil {
			return err
		}
		verifiedCount = len(relations)
		statements, err := maintainer.listDueVacuums(ctx, relations)
		if err == nil && len(statements) >= minStatementCount {
			minStatementCount = 1
			err = maintainer.runDuringCopy(ctx, statements)
		}
		if err != nil {
			return fmt.Errorf("vacuum %s: %w", maintainer.target.Name, err)
		}
	}
}

// runDuringCopy omits the statements that have not started when the copy ends.
func (maintainer *targetMaintainer) runDuringCopy(ctx context.Context, statements []string) error {
	queue := make(chan string, len(statements))
	for _, sql := range statements {
		queue <- sql
	}
	close(queue)
	hasWork := func() bool { return len(queue) > 0 && maintainer.tracker.GetPhase() == cellshiftv1.Phase_PHASE_COPYING }
	group, ctx := errgroup.WithContext(ctx)
	runSlice := func() (err error) {
		for start := time.Now(); err == nil && hasWork() && time.Since(start) < earlyVacuumSlice; {
			if sql, isOpen := <-queue; isOpen {
				err = maintainer.executeVacuum(ctx, sql)
			}
		}
		return err
	}
	for range earlyVacuumStreamCount {
		group.Go(func() (err error) {
			for err == nil && hasWork() {
				err = maintainer.throttle.RunRead(ctx, runSlice)
			}
			return err
		})
	}
	return group.Wait()
}
