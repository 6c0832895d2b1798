package mover

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"connectrpc.com/connect"
	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/feature/remap"
	"github.com/cellshift/cellshift/internal/mover/delay"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// Any error can be transient, for example while a migration has reached only one cell. It fails the job
// once it has ended minErrorCount tries and has lasted for its timeout, while the job made no progress.
const (
	minErrorCount = 3
	// The timeout of a refused row or statement is the duration of the work that the failure discards, within these bounds.
	minDataErrorTimeout   = 5 * time.Second
	minServerErrorTimeout = 30 * time.Second
	maxErrorTimeout       = 15 * time.Minute
	// diskFullTimeout applies unless a failure would delete the copy of a ready move. It is short because the copy is the likely cause.
	diskFullTimeout = 25 * time.Second
	// errorResetInterval is the time without a recurrence after which an error counts as resolved.
	errorResetInterval = time.Minute
)

// errorKind identifies an error apart from its row, which can differ between tries.
type errorKind struct{ tableName, code string }

// errorSeries describes the recurrences of one errorKind.
type errorSeries struct {
	count                       int
	firstAt, latestAt, deadline time.Time
	// stepCount is the highest result of countSteps at a recurrence.
	stepCount int64
}

// errorClassifier decides which errors fail a replication job. It retries all others, and shows them in its status.
type errorClassifier struct {
	jobStartedAt time.Time
	series       map[errorKind]errorSeries
	// keepsCopy is true for a reverse job and a revert, whose failure deletes no row.
	keepsCopy bool
}

func newErrorClassifier(jobStartedAt time.Time) *errorClassifier {
	return &errorClassifier{jobStartedAt: jobStartedAt, series: map[errorKind]errorSeries{}}
}

// classifyError returns err, wrapped in transfer.ErrUnmovable if no retry can resolve it.
func (classifier *errorClassifier) classifyError(err error, progress *cellshiftv1.Progress, now time.Time) error {
	if err == nil || errors.Is(err, transfer.ErrUnmovable) {
		return err
	}
	if description := remap.DescribeUnmappableKey(err); description != "" {
		return fmt.Errorf("%w: %s", transfer.ErrUnmovable, description)
	}
	if errors.Is(err, remap.ErrImpossible) {
		return fmt.Errorf("%w: %w", transfer.ErrUnmovable, err)
	}
	if crash, isCrash := errors.AsType[*cellCrashError](err); isCrash {
		if crash.count >= maxCellCrashCount && !crash.isCurrent {
			return fmt.Errorf("%w: %w", transfer.ErrUnmovable, err)
		}
		return err
	}
	if isWaitedFor(err) {
		// The time of the wait counts for no error, except for a full disk, which also crashes its server.
		maps.DeleteFunc(classifier.series, func(kind errorKind, _ errorSeries) bool { return kind.code != pgerrcode.DiskFull })
		return err
	}
	if series := classifier.recordError(err, progress, now); series.count >= minErrorCount && !now.Before(series.deadline) {
		return fmt.Errorf("%w: %w (in %d tries over %s)", transfer.ErrUnmovable, err, series.count, now.Sub(series.firstAt).Round(time.Second))
	}
	return err
}

// isWaitedFor reports whether err is an outage of a cell or of the controllers, or the effect of an operator's change that is under way.
func isWaitedFor(err error) bool {
	_, isBlocked := errors.AsType[*transfer.BlockedError](err)
	_, isControllerError := errors.AsType[*connect.Error](err)
	_, isProbe := errors.AsType[*memoryProbe](err)
	return isBlocked || isProbe || isControllerError || pg.IsOutage(err) || transfer.IsReferrerError(err) ||
		errors.Is(err, catalog.ErrChanged) || errors.Is(err, errReassigned) || errors.Is(err, context.Canceled)
}

func (classifier *errorClassifier) recordError(err error, progress *cellshiftv1.Progress, now time.Time) errorSeries {
	kind, stepCount, isReady := getErrorKind(err), countSteps(progress), progress.GetVerification() != nil
	if errors.Is(err, transfer.ErrClaimedKey) { // A collision after an applied round is a new one.
		kind.code, stepCount = "claimed key", stepCount+progress.GetChangesApplied()
	}
	series := classifier.series[kind]
	// Other chunks can be copied between the recurrences of a refused row.
	hasProgressed := stepCount > series.stepCount && !transfer.IsDataError(err)
	// Before the move is ready, a try can take longer than errorResetInterval to reach the same step again.
	isStalled := stepCount <= series.stepCount && !isReady
	resetInterval := errorResetInterval
	if kind.code == pgerrcode.DiskFull {
		resetInterval = diskFullTimeout // No outage ends its series, so two short incidents would count as one.
	}
	if series.count == 0 || hasProgressed || now.Sub(series.latestAt) > resetInterval && !isStalled {
		workDuration := max(now.Sub(classifier.jobStartedAt), delay.GetCopyDuration(progress))
		series = errorSeries{firstAt: now, deadline: now.Add(getErrorTimeout(err, workDuration, isReady && !classifier.keepsCopy))}
	}
	series.count++
	series.latestAt, series.stepCount = now, max(series.stepCount, stepCount)
	classifier.series[kind] = series
	return series
}

func countSteps(progress *cellshiftv1.Progress) int64 {
	return progress.GetChunksCopied() + progress.GetChunksVerified() + progress.GetChunksAudited()
}

func getErrorTimeout(err error, workDuration time.Duration, discardsReadyCopy bool) time.Duration {
	switch {
	case failpoint.IsEnabled("job/omit-error-timeout"):
		return 0
	case pg.HasCode(err, pgerrcode.DiskFull) && !discardsReadyCopy:
		return diskFullTimeout
	case errors.Is(err, transfer.ErrClaimedKey):
		return minServerErrorTimeout
	case transfer.IsDataError(err):
		return min(max(workDuration, minDataErrorTimeout), maxErrorTimeout)
	case pg.IsStatementRefused(err):
		return min(max(workDuration, minServerErrorTimeout), maxErrorTimeout)
	}
	return maxErrorTimeout
}

func getErrorKind(err error) (kind errorKind) {
	if dataError, isLocated := errors.AsType[*transfer.DataError](err); isLocated {
		kind.tableName = dataError.Table.GetName()
	}
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		kind.code = serverError.Code
	} else if transfer.IsDataError(err) {
		kind.code = pgerrcode.DataException
	}
	return kind
}
