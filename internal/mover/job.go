package mover

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/progress"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/util/backoff"
	"github.com/cellshift/cellshift/internal/util/crashlog"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
	// maxCrashCount tries that end in a panic, a fatal error of the runtime or a lack of memory fail their job.
	maxCrashCount = 3
)

// errReassigned restarts a job's work under its new description.
var errReassigned = errors.New("the job's description changed")

// job is one lease. It retries its work after any error that is not permanent, and each
// try starts from what the cells have recorded.
type job struct {
	mover    *Mover
	lease    fence.Lease
	jobLease *cellshiftv1.JobLease
	logger   *slog.Logger
	cancel   context.CancelFunc
	// createdAt orders the jobs for LimitMemory.
	createdAt time.Time
	// ended is closed when every goroutine of the job has returned.
	ended chan struct{}
	// updated is signalled when the assignment changes.
	updated    chan struct{}
	assignment atomic.Pointer[assignment]
	isPaused   atomic.Bool
	status     progress.Status
	// isQueued is true while the job waits for capacity on a cell.
	isQueued atomic.Bool
	// These belong to the current try.
	crashes          cellCrashCounter
	nextSpoolCheckAt time.Time

	mutex sync.Mutex
	// interrupt cancels the current try, and is nil between tries. applyLimits updates the try's throttle.
	interrupt   context.CancelCauseFunc
	applyLimits func(*cellshiftv1.Limits)
	// slots is the capacity that the current try holds.
	slots *jobSlots
}

func newJob(mover *Mover, first *assignment, cancel context.CancelFunc) *job {
	job := &job{
		mover: mover, cancel: cancel, createdAt: time.Now(), ended: make(chan struct{}), updated: make(chan struct{}, 1),
		lease:    fence.Lease{Tenant: domain.TenantKey(first.GetTenant()), Epoch: domain.Epoch(first.GetEpoch()), Generation: domain.Generation(first.GetGeneration())},
		jobLease: &cellshiftv1.JobLease{JobId: first.GetId(), Generation: first.GetGeneration()},
		logger:   slog.With("tenant", first.GetTenant(), "job", first.GetId(), "generation", first.GetGeneration()),
	}
	job.assignment.Store(first)
	return job
}

func (job *job) setAssignment(next *assignment) {
	job.mutex.Lock()
	defer job.mutex.Unlock()
	previous := job.assignment.Swap(next)
	if job.interrupt != nil && (next.requiresRestart(previous) || job.isQueued.Load() && getJobClass(next) != getJobClass(previous)) {
		job.interrupt(errReassigned)
	}
	job.releaseAuditSlots()
	if !proto.Equal(next.Job, previous.Job) {
		if job.applyLimits != nil {
			job.applyLimits(next.GetLimits())
		}
		if hasOtherRate(next.GetLimits(), previous.GetLimits()) {
			job.status.ResetRates()
		}
		select {
		case job.updated <- struct{}{}:
		default:
		}
	}
}

func hasOtherRate(next, previous *cellshiftv1.Limits) bool {
	return next.GetMaxBytesPerSecond() != previous.GetMaxBytesPerSecond() || next.GetMaxStreams() != previous.GetMaxStreams() || next.GetUnthrottled() != previous.GetUnthrottled()
}

func (job *job) getProgress() *cellshiftv1.Progress {
	report := job.status.GetProgress()
	report.JobId, report.Generation = job.jobLease.GetJobId(), job.jobLease.GetGeneration()
	report.IsPaused = job.isPaused.Load()
	return report
}

func (job *job) hasEnded() bool {
	select {
	case <-job.ended:
		return true
	default:
		return false
	}
}

// waitForPredecessors waits for the tenant's revoked jobs, even if this one is revoked meanwhile.
func (job *job) waitForPredecessors(predecessors []*job) {
	for _, predecessor := range predecessors {
		job.status.SetWaitingFor("the tenant's previous job on this mover to end")
		<-predecessor.ended
	}
	job.status.SetWaitingFor("")
}

func (job *job) run(ctx context.Context) {
	crashlog.SetLabel(job.getCrashLabel())
	finish := &cellshiftv1.FinishJobRequest{Lease: job.jobLease}
	var err error
	switch first := job.assignment.Load(); first.GetAction().(type) {
	case *cellshiftv1.Job_Replication:
		err = job.replicateTenant(ctx)
		if err == nil {
			return // The cutover has ended the job.
		}
	case *cellshiftv1.Job_Cleanup:
		err = job.retryWork(ctx, job.cleanUp)
	case *cellshiftv1.Job_Planning:
		err = errgroup.RunRecovering(func() (err error) {
			finish.Plan, err = job.planMove(ctx, first)
			return err
		})
	default:
		err = errors.New("the job has an action that this mover does not know; upgrade the mover")
	}
	if ctx.Err() != nil {
		return
	}
	if err != nil {
		job.logger.Error("job failed", "error", err)
		finish.Error = err.Error()
	}
	finish.Progress = job.getProgress()
	failpoint.Reach("job/before-finish")
	for ctx.Err() == nil {
		_, err := job.mover.config.Authority.FinishJob(ctx, finish)
		if err == nil || ctx.Err() != nil || connect.CodeOf(err) == connect.CodeFailedPrecondition {
			return
		}
		job.logger.Warn("the job's result was not recorded; sending it again", "error", err)
		_ = pg.Sleep(ctx, maxRetryDelay) // The loop's condition handles cancellation.
	}
}

// getCrashLabel differs for the cleanup that follows a failed job, and keeps its ID.
func (job *job) getCrashLabel() string {
	return fmt.Sprintf("%s %T", job.jobLease.GetJobId(), job.assignment.Load().GetAction())
}

// retryWork runs work until it succeeds or fails permanently. The status shows the error of each retry.
func (job *job) retryWork(ctx context.Context, work func(context.Context, *assignment) error) error {
	retryIndex, crashCount := 0, job.mover.config.CrashCounts[job.getCrashLabel()]
	if crashCount >= maxCrashCount {
		return fmt.Errorf("the job has ended %s with a fatal error of the Go runtime (in %d tries); its log has the stack", job.mover.config.Name, crashCount)
	}
	for {
		tryContext, interrupt := context.WithCancelCause(ctx)
		job.mutex.Lock()
		job.interrupt = interrupt
		current := job.assignment.Load()
		job.mutex.Unlock()
		start := time.Now()
		err := errgroup.RunRecovering(func() error { return work(tryContext, current) })
		interrupt(nil)
		job.mutex.Lock()
		job.interrupt = nil
		job.mutex.Unlock()
		job.status.EndTry()
		isReassigned := errors.Is(context.Cause(tryContext), errReassigned)
		if probe, isProbed := errors.AsType[*memoryProbe](context.Cause(tryContext)); isProbed && err != nil {
			err = probe.waitForVerdict()
		}
		if errors.Is(err, errgroup.ErrPanic) || errors.Is(err, errOutOfMemory) {
			crashCount++
		}
		switch {
		case crashCount == maxCrashCount:
			return fmt.Errorf("%w (in %d tries); see the log of %s", err, crashCount, job.mover.config.Name)
		case err == nil || errors.Is(err, transfer.ErrUnmovable) || ctx.Err() != nil:
			return err
		case isReassigned:
			continue
		case time.Since(start) > 10*maxRetryDelay, errors.Is(err, catalog.ErrChanged): // Each such restart needs further DDL.
			retryIndex = 0
		}
		delay := backoff.GetDelay(minRetryDelay, maxRetryDelay, retryIndex)
		if crash, isCrash := errors.AsType[*cellCrashError](err); isCrash {
			delay = crash.getDelay()
		}
		level := slog.LevelWarn
		if errors.Is(err, catalog.ErrChanged) {
			level = slog.LevelInfo
		}
		job.logger.Log(ctx, level, "job will resume", "delay", delay, "error", err)
		retriesCounter.Inc()
		job.status.RecordRetry(err, delay+2*time.Since(start))
		if err := pg.Sleep(ctx, delay); err != nil {
			return err
		}
		retryIndex++
	}
}

// waitWhilePaused returns when the assignment changes or ctx ends.
func (job *job) waitWhilePaused(ctx context.Context) error {
	job.status.ClearRetry()
	job.status.SetWaitingFor("the operator to resume the move")
	job.isPaused.Store(true)
	defer job.isPaused.Store(false)
	<-ctx.Done()
	return context.Cause(ctx)
}
