package mover

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
)

// startBackgroundRound runs a round while an attempt prepares its freeze, so that the final round has few keys.
// Until waitForRound has returned its result, it owns the fields of the round loop.
func (session *session) startBackgroundRound(ctx context.Context) (waitForRound func(context.Context) error) {
	var err error
	finished := make(chan struct{})
	for _, endpoint := range []*endpoint{session.source, session.target} {
		// This makes the same check fast in the drain, which reports any error.
		go func() { _ = endpoint.checkCatalog(ctx) }()
	}
	go func() {
		defer close(finished)
		var latest *round
		if latest, err = session.runRound(ctx, false); err == nil {
			latest.batch.Snapshot.Close()
		}
	}()
	return func(ctx context.Context) error {
		select {
		case <-finished:
			return err
		case <-ctx.Done():
			return fmt.Errorf("%w: an earlier round is still running", errNotDrained)
		}
	}
}

// drainChanges runs while the tenant is frozen: one last round, and the checks that verification still holds.
func (session *session) drainChanges(ctx context.Context, waitForRound func(context.Context) error) error {
	var group errgroup.Group
	group.Go(func() error { return session.source.checkCatalog(ctx) })
	group.Go(func() error { return session.target.checkCatalog(ctx) })
	group.Go(func() error { return session.checkSequences(ctx) })
	group.Go(func() error {
		if err := waitForRound(ctx); err != nil {
			return err
		}
		return session.runFinalRounds(ctx)
	})
	return group.Wait()
}

// runFinalRounds runs one round, unless a row has just changed tenant.
func (session *session) runFinalRounds(ctx context.Context) error {
	for {
		final, err := session.runRound(ctx, true)
		if err != nil {
			return err
		}
		final.batch.Snapshot.Close()
		if obstacle := cmp.Or(final.obstacle, final.missingReference); obstacle != "" {
			return fmt.Errorf("%w: waiting for %s", errNotDrained, obstacle)
		}
		if !final.subtrees.hasWaitingTransfers {
			break
		}
		if err := session.subtrees.waitForAll(ctx); err != nil {
			return fmt.Errorf("%w: a row changed tenant while other transactions were open", errNotDrained)
		}
	}
	isClean, err := session.sweepOrphans(ctx)
	if err == nil && !isClean {
		return fmt.Errorf("%w: it has orphans", errNotDrained)
	}
	return err
}
