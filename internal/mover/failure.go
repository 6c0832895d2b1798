package mover

import (
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/remap"
)

// A data error can be transient, for example while a migration has reached only one cell. It fails the job once it has
// ended minDataErrorCount tries, and has lasted about as long as the work that the failure discards.
const (
	minDataErrorCount   = 3
	minDataErrorTimeout = 5 * time.Second
	maxDataErrorTimeout = 15 * time.Minute
	// nominalCopyBytesPerSecond converts the copied bytes, which outlive a mover's restart, to a duration.
	nominalCopyBytesPerSecond = 10_000_000
	// dataErrorResetInterval is the time without a recurrence after which an error counts as resolved.
	dataErrorResetInterval = time.Minute
)

// dataErrorKind identifies a data error apart from its row, which can differ between tries.
type dataErrorKind struct{ tableName, code string }

// dataErrorSeries describes the recurrences of one dataErrorKind.
type dataErrorSeries struct {
	count              int
	deadline, latestAt time.Time
	// copiedChunkCount is the job's progress at latestAt.
	copiedChunkCount int64
}

// errorClassifier decides which errors fail a replication job. It retries all others, and shows them in its status.
type errorClassifier struct {
	jobStartedAt time.Time
	dataErrors   map[dataErrorKind]dataErrorSeries
}

func newErrorClassifier(jobStartedAt time.Time) *errorClassifier {
	return &errorClassifier{jobStartedAt: jobStartedAt, dataErrors: map[dataErrorKind]dataErrorSeries{}}
}

// classifyError returns err, wrapped in transfer.ErrUnmovable if no retry can resolve it.
func (classifier *errorClassifier) classifyError(err error, progress *cellshiftv1.Progress, now time.Time) error {
	if err == nil || errors.Is(err, transfer.ErrUnmovable) {
		return err
	}
	if description := remap.DescribeUnmappableKey(err); description != "" {
		return fmt.Errorf("%w: %s", transfer.ErrUnmovable, description)
	}
	if errors.Is(err, remap.ErrImpossible) || transfer.IsDataError(err) && classifier.recordDataError(getDataErrorKind(err), progress, now) {
		return fmt.Errorf("%w: %w", transfer.ErrUnmovable, err)
	}
	return err
}

func (classifier *errorClassifier) recordDataError(kind dataErrorKind, progress *cellshiftv1.Progress, now time.Time) (isPermanent bool) {
	series, copiedChunkCount := classifier.dataErrors[kind], progress.GetChunksCopied()
	// The copy of one large chunk can take longer than dataErrorResetInterval to reach the same row again.
	isCopyStalled := copiedChunkCount == series.copiedChunkCount && copiedChunkCount < progress.GetChunksTotal()
	if series.count == 0 || now.Sub(series.latestAt) > dataErrorResetInterval && !isCopyStalled {
		workDuration := max(now.Sub(classifier.jobStartedAt), time.Duration(progress.GetBytesCopied()/nominalCopyBytesPerSecond)*time.Second)
		series = dataErrorSeries{deadline: now.Add(min(max(workDuration, minDataErrorTimeout), maxDataErrorTimeout))}
	}
	series.count++
	series.latestAt, series.copiedChunkCount = now, copiedChunkCount
	classifier.dataErrors[kind] = series
	return series.count >= minDataErrorCount && !now.Before(series.deadline)
}

func getDataErrorKind(err error) (kind dataErrorKind) {
	if dataError, isLocated := errors.AsType[*transfer.DataError](err); isLocated {
		kind.tableName = dataError.Table.GetName()
	}
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		kind.code = serverError.Code
	}
	return kind
}
