package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/delay"
	"github.com/cellshift/cellshift/internal/mover/replicate"
)

// replicateTenant returns nil after a cutover. It keeps the source's log flowing into the spool
// while the job is paused or the target is unavailable.
func (job *job) replicateTenant(ctx context.Context) error {
	replication := job.newReplication()
	shared := job.mover.cells.RetainReader(domain.DSN(job.assignment.Load().GetSource().GetDsn()))
	defer func() { shared.Release() }()
	classifier := newErrorClassifier(time.Now())
	return job.retryWork(ctx, job.keepInheritedImport(func(ctx context.Context, current *assignment) (err error) {
		defer func() {
			if _, isBlocked := errors.AsType[*transfer.BlockedError](err); isBlocked {
				err = cmp.Or(replication.Delays.RecordWait(delay.KindOther, "the end of this error: "+err.Error(), time.Now()), err)
			}
			specification := job.assignment.Load().GetReplication()
			classifier.keepsCopy = specification.GetIsReverse() || specification.GetIsRevert()
			err = classifier.classifyError(err, job.getProgress(), time.Now())
		}()
		if !current.GetPaused() {
			ctx = fence.WithWaitLimit(ctx, replication.Delays.LimitTransactionWait)
		}
		if dsn := domain.DSN(current.GetSource().GetDsn()); shared.DSN != dsn {
			shared.Release()
			shared = job.mover.cells.RetainReader(dsn)
		}
		if err := replication.BeginPreflight(ctx); err != nil {
			return err
		}
		var reader *changelog.Reader
		err = changelog.WatchSlotCreation(ctx, domain.CellName(current.GetSource().GetName()), shared.DSN, job.status.SetWaitingFor, func(ctx context.Context) (err error) {
			reader, err = shared.GetReader(ctx, func(ctx context.Context) error { return job.mover.sendHeartbeat(ctx, false) })
			return err
		})
		if err != nil {
			return fmt.Errorf("cell %s: %w", current.GetSource().GetName(), err)
		}
		job.status.SetReader(reader)
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(reader.GetLifetime(), func() { cancel(context.Cause(reader.GetLifetime())) })()
		defer runInBackground(ctx, func(ctx context.Context) { job.watchSlotHolder(ctx, reader) })()
		if current.GetPaused() {
			return job.limitSpoolDuring(ctx, reader, func() error { return job.waitWhilePaused(ctx) })
		}
		job.injectDefects(ctx)
		if err := job.connectAndRun(ctx, replication, current, reader); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		return nil
	}))
}

func (job *job) newReplication() *replicate.Replication {
	config := job.mover.config
	getSpecification := func() *cellshiftv1.Replication { return job.assignment.Load().GetReplication() }
	return replicate.New(replicate.Job{
		Lease: job.lease, JobLease: job.jobLease, Authority: config.Authority, Logger: job.logger, Status: &job.status,
		ChunkBytes: config.ChunkBytes, Spills: config.Spills, DefersIndexes: config.DefersIndexes, CopiesFromStandbys: config.CopiesFromStandbys, Updated: job.updated,
		Delays:           &delay.Limiter{GetSpecification: getSpecification, GetProgress: job.getProgress, Logger: job.logger},
		GetSpecification: getSpecification, GetProgress: job.getProgress, GetJobCount: job.mover.getJobCount,
		SendHeartbeat: func(ctx context.Context) error { return job.mover.sendHeartbeat(ctx, false) },
	})
}

func (job *job) connectAndRun(ctx context.Context, replication *replicate.Replication, current *assignment, reader *changelog.Reader) error {
	var release func()
	if err := job.limitSpoolDuring(ctx, reader, func() (err error) {
		release, err = job.waitForCapacity(ctx, current, current.GetSource(), current.GetTarget())
		return err
	}); err != nil {
		job.limitSpool(ctx, reader)
		return err
	}
	defer release()
	source, target, err := job.openEndpoints(ctx, current)
	if err != nil {
		job.limitSpool(ctx, reader)
		return err
	}
	defer source.Close()
	defer target.Close()
	defer target.ReleaseOrigins()
	if source.Identity != reader.Identity {
		reader.Fail(fmt.Errorf("the primary of %s changed from timeline %s to %s", source.Name, reader.Identity, source.Identity))
		return context.Cause(reader.GetLifetime())
	}
	if err := job.crashes.beginRun(ctx, source, target); err != nil {
		return err
	}
	start := time.Now()
	err = replication.Run(ctx, current.GetReplication(), replicate.Connections{Source: source, Target: target, Reader: reader, Throttle: job.startThrottle(source, target)})
	progress := job.getProgress()
	isCurrent := progress.GetVerification() != nil && job.status.GetSyncedAt().After(start)
	job.crashes.endRun(runOutcome{err: cmp.Or(context.Cause(ctx), err), duration: time.Since(start), stepCount: countSteps(progress), isCurrent: isCurrent})
	// A committed cutover usually revokes the job before Run returns.
	if cause := context.Cause(ctx); err == nil || errors.Is(cause, errReassigned) || errors.Is(cause, context.Canceled) {
		source.KeepControl()
		target.KeepControl()
	}
	return err
}
