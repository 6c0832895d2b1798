// Package cutover runs one attempt to flip a tenant's ownership.
//
// Only the authority's commit grants ownership, and the grant takes effect at the target's
// activation. If the mover stops at any line, the freeze ends with its connection or its
// idle timeout, and a controller aborts the undecided attempt or finishes the committed one.
package cutover

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/types/known/durationpb"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	// freezeIdleMargin is the time after the drain's timeout at which the server ends the freeze of a mover that hangs.
	freezeIdleMargin = 500 * time.Millisecond
	// decisionTimeout is how long the tenant stays sealed without an answer of the authority. It exceeds an election.
	decisionTimeout = 1200 * time.Millisecond
	// attemptMargin, added to the pause's timeout, exceeds the time after which the controllers take over.
	attemptMargin = 2500 * time.Millisecond
)

// Cutover describes an attempt. Source and Target must have been connected before the
// verification that it relies on, so that a failover in between fails the attempt.
type Cutover struct {
	Authority              cellshiftv1connect.WorkServiceClient
	JobLease               *cellshiftv1.JobLease
	Lease                  fence.Lease
	Source, Target         *pgx.Conn
	SourceName, TargetName domain.CellName
	// TenancyDigest is that of DecideCutoverRequest.
	TenancyDigest []byte
	// ExportsAfterwards activates the tenant as exporting, for reverse replication.
	ExportsAfterwards bool
	Limits            Limits
	// LockTimeout bounds the wait for the tenant's writers in flight. It must not exceed Limits.GetMaxLockTimeout.
	LockTimeout time.Duration
	// FreezeDelay separates the attempt's announcement, from which routers hold new transactions, and the freeze. An open
	// transaction that reaches its first write meanwhile commits on the source, and needs no replay. It counts against the same limit.
	FreezeDelay time.Duration
	// Drain makes the target equal to the frozen source, and verifies that. It is called while the freeze is requested, on the goroutine of Run.
	Drain func(context.Context, Freeze) (FinalRound, error)
	// SealedSteps run in order after the seal and the drain's commit.
	SealedSteps []SealedStep
	Progress    *cellshiftv1.Progress

	attempt    domain.Attempt
	abortToken fence.AbortToken
	timeline   cellshiftv1.CutoverTimeline
	// hasSentSeal is true if the source is or may be sealed.
	hasSentSeal bool
}

// Run returns nil if the target now owns the tenant. It does not stop when ctx is
// cancelled, so that the tenant is never left waiting for recovery without need.
func (cutover *Cutover) Run(ctx context.Context) error {
	if failpoint.IsEnabled("cutover/extend-timeouts") {
		cutover.Limits.extension = time.Minute
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cutover.Limits.getPauseTimeout(cutover.FreezeDelay+cutover.LockTimeout)+attemptMargin)
	defer cancel()
	timeline := &cutover.timeline

	signal, err := fence.NewFreezeSignal(ctx, cutover.Source)
	if err != nil {
		return err
	}
	if err := runStep("prepare", &timeline.PrepareMs, func() error { return cutover.prepareAttempt(ctx) }); err != nil {
		return errors.Join(err, signal.Discard(ctx, cutover.Source))
	}
	pauseStart := time.Now()
	time.Sleep(cutover.FreezeDelay)
	cause := cutover.sealSource(ctx, signal)
	var isCommitted bool
	err = runStep("commit", &timeline.CommitMs, func() (err error) {
		isCommitted, err = cutover.decideAttempt(ctx, cause == nil)
		return err
	})
	switch {
	case err != nil:
		return errors.Join(cause, err, cutover.breakTie(ctx))
	case isCommitted:
		err = runStep("activate", &timeline.ActivateMs, func() error {
			return fence.ActivateAndRelease(ctx, cutover.Target, cutover.Lease.Tenant, cutover.Lease.Epoch, cutover.attempt, cutover.ExportsAfterwards)
		})
	default:
		if cause == nil {
			cause = errors.New("the authority aborted the attempt")
		}
		var releasing sync.WaitGroup
		// If this fails, so has the session that holds the requests.
		releasing.Go(func() { _ = fence.ReleaseRequests(ctx, cutover.Target, cutover.Lease.Tenant) })
		defer releasing.Wait()
		err = cutover.unsealSource(ctx)
	}
	if err != nil {
		return errors.Join(cause, err)
	}
	timeline.PauseMs = time.Since(pauseStart).Seconds() * 1000
	return errors.Join(cause, runStep("complete", new(float64), func() error { return cutover.completeAttempt(ctx, cause) }))
}

// breakTie serves the tenant on the source again while the authority's decision is unknown.
// If that was a commit, the controllers roll it back.
func (cutover *Cutover) breakTie(ctx context.Context) error {
	if !cutover.hasSentSeal {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), attemptMargin)
	defer cancel()
	if err := runStep("void", new(float64), func() error {
		return fence.RecordAbort(ctx, cutover.Target, cutover.Lease.Tenant, cutover.Lease.Epoch, cutover.attempt, cutover.SourceName)
	}); err != nil {
		return err
	}
	return cutover.unsealSource(ctx)
}

func (cutover *Cutover) unsealSource(ctx context.Context) error {
	return runStep("unseal", new(float64), func() error {
		return fence.Unseal(ctx, cutover.Source, cutover.Lease.Tenant, cutover.Lease.Epoch, cutover.attempt)
	})
}

func (cutover *Cutover) prepareAttempt(ctx context.Context) error {
	response, err := cutover.Authority.PrepareCutover(ctx, &cellshiftv1.PrepareCutoverRequest{
		Lease: cutover.JobLease, Progress: cutover.Progress, PauseTimeout: durationpb.New(cutover.Limits.getPauseTimeout(cutover.FreezeDelay + cutover.LockTimeout)),
	})
	cutover.attempt = domain.Attempt(response.GetAttempt())
	cutover.abortToken = fence.NewAbortToken(cutover.Lease.Tenant, cutover.attempt)
	return err
}

func (cutover *Cutover) decideAttempt(ctx context.Context, commit bool) (isCommitted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, decisionTimeout+cutover.Limits.extension)
	defer cancel()
	response, err := cutover.Authority.DecideCutover(ctx, &cellshiftv1.DecideCutoverRequest{
		Lease: cutover.JobLease, Attempt: int64(cutover.attempt), Commit: commit, TenancyDigest: cutover.TenancyDigest,
	})
	return response.GetCommitted(), err
}

func (cutover *Cutover) completeAttempt(ctx context.Context, cause error) error {
	request := &cellshiftv1.CompleteCutoverRequest{Lease: cutover.JobLease, Attempt: int64(cutover.attempt), Timeline: &cutover.timeline}
	if cause != nil {
		request.Error = cause.Error()
	}
	_, err := cutover.Authority.CompleteCutover(ctx, request)
	return err
}

// GetTimeline returns the duration of each step that has run.
func (cutover *Cutover) GetTimeline() *cellshiftv1.CutoverTimeline { return &cutover.timeline }

// HasSentSeal reports whether the attempt has sealed the source, or may have.
func (cutover *Cutover) HasSentSeal() bool { return cutover.hasSentSeal }

// runStep times a step, between the failpoints cutover/before-NAME and cutover/after-NAME.
func runStep(name string, milliseconds *float64, step func() error) error {
	failpoint.Reach(failpoint.Name("cutover/before-" + name))
	start := time.Now()
	err := step()
	*milliseconds = time.Since(start).Seconds() * 1000
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	failpoint.Reach(failpoint.Name("cutover/after-" + name))
	return nil
}
