package replicate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/mover/cutover"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// warmChecksLifetime is how long the connections of warmDrainChecks are expected to keep their caches.
const warmChecksLifetime = time.Second

// targetReaderCount is the number of concurrent reads of the target in a pause: of its boundary writes, and of the final round's keys.
const targetReaderCount = 2

// warmDrainChecks runs the checks of the pause, whose first execution on a connection, or after an ANALYZE, takes up to
// ten times as long. Each runs twice at once, because another job or the periodic check can occupy one connection.
func (loop *roundLoop) warmDrainChecks(ctx context.Context) {
	var checks sync.WaitGroup
	for _, check := range slices.Repeat(loop.listDrainChecks(), 2) {
		checks.Go(func() { _ = check(ctx) }) // The drain reports any error.
	}
	checks.Wait()
	// A login in the pause would take eight round trips, and an idle connection can have expired since the preparation.
	checks.Go(func() { _ = loop.target.Reads.OpenConnections(ctx, targetReaderCount) })
	checks.Go(func() { _ = loop.applier.OpenConnections(ctx) })
	checks.Wait()
	loop.checksWarmUntil = time.Now().Add(warmChecksLifetime)
}

func (loop *roundLoop) keepDrainChecksWarm(ctx context.Context) {
	if time.Now().After(loop.checksWarmUntil) {
		loop.warmDrainChecks(ctx)
	}
}

// drainChanges runs the final rounds, and concurrently the checks that verification still holds.
func (loop *roundLoop) drainChanges(ctx context.Context, freeze cutover.Freeze) (cutover.FinalRound, error) {
	ctx = pg.WithoutPing(ctx)
	var checks errgroup.Group
	for _, check := range loop.listDrainChecks() {
		checks.Go(func() error {
			if err := freeze.WaitUntilGranted(ctx); err != nil {
				return err
			}
			return check(ctx)
		})
	}
	final, err := loop.runFinalRounds(ctx, freeze)
	if checkErr := checks.Wait(); checkErr != nil || err != nil {
		if err == nil {
			_ = final.finish() // The attempt has failed anyway.
		}
		return cutover.FinalRound{}, cmp.Or(checkErr, err)
	}
	return cutover.FinalRound{
		// A final round also applies the changes that it defers.
		Round: final.batch.PrepareSettlement(nil).Round, Transfers: final.committingTransfers, Finish: final.finish,
	}, nil
}

// runFinalRounds runs one round, unless a row has just changed tenant or parent, or been assigned. The caller must finish the last one.
func (loop *roundLoop) runFinalRounds(ctx context.Context, freeze cutover.Freeze) (*round, error) {
	for {
		final, err := loop.rounds.runRound(ctx, &freeze)
		if err != nil {
			return nil, err
		}
		isLast, err := loop.checkFinalRound(ctx, final)
		if err == nil && isLast {
			return final, nil
		}
		if err := cmp.Or(final.finish(), err); err != nil {
			return nil, err
		}
	}
}

// checkFinalRound reports whether the target is complete once final has committed. Otherwise another round can follow.
func (loop *roundLoop) checkFinalRound(ctx context.Context, final *round) (isLast bool, err error) {
	switch reason := final.getWaitReason(); {
	case reason != nil:
		return false, fmt.Errorf("%w: waiting for %s", errNotDrained, reason.description)
	case final.hasNewAssignments:
		return false, nil
	case final.subtrees.IsIncomplete:
		// The timeout is short, since a blocker may itself be waiting for the freeze.
		if haveEnded, err := loop.rounds.edges.WaitForBlockers(ctx, final.subtrees, initialLockTimeout); haveEnded || err != nil {
			return false, err
		}
		return false, fmt.Errorf("%w: a row changed tenant or parent while other transactions were open", errNotDrained)
	}
	return true, nil
}
