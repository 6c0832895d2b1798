package mover

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/throttle"
)

const maxMismatchSamples = 20

// status collects a job's progress for the heartbeats. It is safe for concurrent use.
type status struct {
	changesApplied, rowsDeleted atomic.Int64

	mutex sync.Mutex
	// retryReason is the last error, until the work makes progress again.
	waitingFor, retryReason string
	// syncedAt is when the snapshot of the last complete round was taken.
	syncedAt time.Time
	reader   *changelog.Reader
	tracker  *chunk.Tracker
	throttle *throttle.Throttle
	// counts has the tracker's last counts while there is none.
	counts *cellshiftv1.Progress
	rates  rateMeter
	// pendingVerification collects the pass in progress, and verification has the last complete one.
	pendingVerification, verification *cellshiftv1.Verification
}

func (status *status) updateFields(change func()) {
	status.mutex.Lock()
	defer status.mutex.Unlock()
	change()
}

func (status *status) setWaitingFor(description string) {
	status.updateFields(func() { status.waitingFor = description })
}

// retainCounts keeps the counts of a try that has ended.
func (status *status) retainCounts() {
	status.updateFields(func() {
		if status.tracker != nil {
			status.counts = &cellshiftv1.Progress{}
			status.tracker.AddProgress(status.counts)
		}
		status.tracker, status.throttle, status.rates = nil, nil, rateMeter{}
	})
}

// beginVerification starts to collect the mismatches for request, unless it already has.
func (status *status) beginVerification(request int64) {
	status.updateFields(func() {
		if status.pendingVerification == nil || status.pendingVerification.GetRequest() != request {
			status.pendingVerification = &cellshiftv1.Verification{Request: request}
		}
	})
}

func (status *status) addMismatch(description func() string) {
	mismatchesCounter.Inc()
	status.updateFields(func() {
		pending := status.pendingVerification
		if pending.MismatchCount++; len(pending.GetMismatches()) < maxMismatchSamples {
			pending.Mismatches = append(pending.Mismatches, description())
		}
	})
}

func (status *status) publishVerification() {
	status.updateFields(func() { status.verification = proto.CloneOf(status.pendingVerification) })
}

func (status *status) getProgress() *cellshiftv1.Progress {
	status.mutex.Lock()
	defer status.mutex.Unlock()
	progress := &cellshiftv1.Progress{}
	if status.tracker != nil {
		status.tracker.AddProgress(progress)
		status.rates.addRates(progress, time.Now())
	} else if status.counts != nil {
		progress = proto.CloneOf(status.counts)
	}
	progress.ChangesApplied, progress.RowsDeleted = status.changesApplied.Load(), status.rowsDeleted.Load()
	progress.WaitingFor, progress.Verification = cmp.Or(status.waitingFor, status.retryReason), status.verification
	if !status.syncedAt.IsZero() {
		progress.LagMs = time.Since(status.syncedAt).Seconds() * 1000
	}
	if status.reader != nil {
		progress.RetainedWalBytes = status.reader.GetRetainedWAL()
	}
	if status.throttle != nil {
		streams, reason := status.throttle.GetStatus()
		progress.Streams = int32(streams) // The stream limit is an int32.
		if progress.GetWaitingFor() == "" {
			progress.WaitingFor = reason
		}
	}
	return progress
}
