// Package progress collects what a job reports to the controllers: counts, rates, and the reason for which it waits.
package progress

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/domain"
)

const (
	maxMismatchSamples = 20
	// firstRetryDisplayTime bounds how long an error that has not recurred is shown after the job has resumed.
	firstRetryDisplayTime = 3 * time.Second
)

// Status collects a job's progress for the heartbeats. It is safe for concurrent use.
type Status struct {
	ChangesApplied, RowsDeleted atomic.Int64

	mutex      sync.Mutex
	waitingFor string
	gate       string
	// slotWait is shown beside waitingFor.
	slotWait string
	retry    retry
	// syncedAt is when the snapshot of the last complete round was taken.
	syncedAt time.Time
	reader   *changelog.Reader
	tracker  *chunk.Tracker
	throttle *throttle.Throttle
	// counts has the tracker's last counts while there is none.
	counts *cellshiftv1.Progress
	rates  rateMeter
	vacuum vacuumMeter
	// pendingVerification collects the pass in progress, and verification has the last complete one.
	pendingVerification, verification *cellshiftv1.Verification
	// These are replaced, never modified.
	preservedCounts map[string]int64
	backPressure    *cellshiftv1.BackPressure
}

// retry is the error that ended the last try.
type retry struct {
	message string
	// shownUntil is when the next try has outlasted the failed one, and so has probably passed the cause.
	shownUntil time.Time
	// rowsDeleted is the count at the error. A cleanup has made progress when it is higher.
	rowsDeleted int64
}

func (status *Status) updateFields(change func()) {
	status.mutex.Lock()
	defer status.mutex.Unlock()
	change()
}

// SetWaitingFor sets the reason for which the job waits. It is empty if there is none.
func (status *Status) SetWaitingFor(description string) {
	status.updateFields(func() { status.waitingFor = description })
}

// SetSlotWait describes the transaction that endangers the replication slot. It is empty if there is none.
func (status *Status) SetSlotWait(description string) {
	status.updateFields(func() { status.slotWait = description })
}

// SetGate sets the name of the cutover gate that is running or has not passed. It is empty if there is none.
func (status *Status) SetGate(name string) {
	status.updateFields(func() { status.gate = name })
}

// GetSyncedAt returns the argument of the last SetSyncedAt.
func (status *Status) GetSyncedAt() time.Time {
	status.mutex.Lock()
	defer status.mutex.Unlock()
	return status.syncedAt
}

// SetSyncedAt records when the snapshot of the last complete round was taken.
func (status *Status) SetSyncedAt(syncedAt time.Time) {
	status.updateFields(func() { status.syncedAt = syncedAt })
}

// SetReader selects the reader whose retained log is reported.
func (status *Status) SetReader(reader *changelog.Reader) {
	status.updateFields(func() { status.reader = reader })
}

// SetTracker selects the tracker whose counts are reported, until EndTry.
func (status *Status) SetTracker(tracker *chunk.Tracker) {
	status.updateFields(func() { status.tracker = tracker })
}

// SetThrottle selects the throttle whose streams are reported, until EndTry.
func (status *Status) SetThrottle(throttle *throttle.Throttle) {
	status.updateFields(func() { status.throttle = throttle })
}

// ResetRates discards the measured rates, which a change of the limits has made obsolete.
func (status *Status) ResetRates() {
	status.updateFields(func() { status.rates = rateMeter{} })
}

// EndTry keeps the counts of a try that has ended.
func (status *Status) EndTry() {
	status.updateFields(func() {
		if status.tracker != nil {
			status.counts = &cellshiftv1.Progress{}
			status.tracker.AddProgress(status.counts)
		}
		status.tracker, status.throttle, status.rates, status.vacuum = nil, nil, rateMeter{}, vacuumMeter{}
	})
}

// RecordRetry shows cause, beside any other reason, until a call of RecordProgress. The next try's first
// steps usually succeed, so calls within recurrenceTime, in which the error would recur, do not count.
func (status *Status) RecordRetry(cause error, recurrenceTime time.Duration) {
	status.updateFields(func() {
		if status.retry.message != cause.Error() {
			recurrenceTime = min(recurrenceTime, firstRetryDisplayTime)
		}
		status.waitingFor, status.retry = "", retry{message: cause.Error(), shownUntil: time.Now().Add(recurrenceTime), rowsDeleted: status.RowsDeleted.Load()}
	})
}

// RecordProgress notes that the current try has done work. It may end the display of the last error.
func (status *Status) RecordProgress() {
	status.updateFields(status.expireRetry)
}

// ClearRetry ends the display of the last error, for a try that will not call RecordProgress.
func (status *Status) ClearRetry() {
	status.updateFields(func() { status.retry.shownUntil = time.Time{} })
}

// expireRetry requires status.mutex.
func (status *Status) expireRetry() {
	if time.Now().After(status.retry.shownUntil) {
		status.retry.shownUntil = time.Time{}
	}
}

// describeWait requires status.mutex.
func (status *Status) describeWait() string {
	switch {
	case status.retry.shownUntil.IsZero():
		return status.waitingFor
	case status.waitingFor == "":
		return "a retry: " + status.retry.message
	}
	return status.waitingFor + ", in a retry: " + status.retry.message
}

// BeginVerification starts to collect the mismatches for request, unless it already has.
func (status *Status) BeginVerification(request int64) {
	status.updateFields(func() {
		if status.pendingVerification == nil || status.pendingVerification.GetRequest() != request {
			status.pendingVerification = &cellshiftv1.Verification{Request: request}
		}
	})
}

// AddMismatch counts a key that differs. It calls description only for the first few.
func (status *Status) AddMismatch(description func() string) {
	status.updateFields(func() {
		pending := status.pendingVerification
		pending.MismatchCount++
		if len(pending.GetMismatches()) < maxMismatchSamples {
			pending.Mismatches = append(pending.Mismatches, description())
		}
	})
}

// PublishVerification reports the pass in progress as complete.
func (status *Status) PublishVerification() {
	status.updateFields(func() { status.verification = proto.CloneOf(status.pendingVerification) })
}

// SetPreservedCount reports that the deleted copy on cell has left the rows of keyCount keys.
func (status *Status) SetPreservedCount(cell domain.CellName, keyCount int64) {
	status.updateFields(func() { status.preservedCounts = map[string]int64{string(cell): keyCount} })
}

// SetBackPressure reports the delay of the tenant's writers. The caller must not modify it afterwards.
func (status *Status) SetBackPressure(backPressure *cellshiftv1.BackPressure) {
	status.updateFields(func() { status.backPressure = backPressure })
}

// GetProgress returns the current report.
func (status *Status) GetProgress() *cellshiftv1.Progress {
	status.mutex.Lock()
	defer status.mutex.Unlock()
	progress := &cellshiftv1.Progress{}
	if status.tracker != nil {
		status.tracker.AddProgress(progress)
		status.rates.addRates(progress, time.Now())
		progress.EtaSeconds += status.vacuum.getSecondsLeft(progress.GetEtaSeconds() > 0)
	} else if status.counts != nil {
		progress = proto.CloneOf(status.counts)
	}
	progress.ChangesApplied, progress.RowsDeleted = status.ChangesApplied.Load(), status.RowsDeleted.Load()
	if progress.GetRowsDeleted() > status.retry.rowsDeleted {
		status.expireRetry()
	}
	progress.WaitingFor, progress.IsRetrying, progress.Verification = status.describeWait(), !status.retry.shownUntil.IsZero(), status.verification
	progress.PreservedCounts, progress.BackPressure, progress.Gate = status.preservedCounts, status.backPressure, status.gate
	if !status.syncedAt.IsZero() {
		progress.LagMs = time.Since(status.syncedAt).Seconds() * 1000
	}
	if status.reader != nil {
		progress.RetainedWalBytes = status.reader.GetRetainedWAL()
	}
	if status.throttle != nil {
		status.throttle.SetRemainingBytes(progress.GetBytesEstimated() - progress.GetBytesCopied())
		limits := status.throttle.GetStatus()
		progress.Streams = int32(limits.StreamCount) // The stream limit is an int32.
		progress.Bottleneck, progress.BottleneckCell = limits.Bottleneck, string(limits.BottleneckCell)
		if progress.GetWaitingFor() == "" {
			progress.WaitingFor = limits.Reason
		}
	}
	if progress.GetWaitingFor() != "" && status.slotWait != "" {
		progress.WaitingFor += ", and for "
	}
	progress.WaitingFor += status.slotWait
	return progress
}
