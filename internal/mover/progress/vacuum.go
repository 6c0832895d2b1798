package progress

import "time"

const (
	// assumedVacuumTime stands for the mean time of a table until one has been measured.
	assumedVacuumTime = 50 * time.Millisecond
	// vacuumStreamCount is the number of tables that the default throttle lets run at once.
	vacuumStreamCount = 2
)

// vacuumMeter estimates the time of the target's vacuum, which overlaps the copy and ends before the cutover.
type vacuumMeter struct {
	pendingCount, doneCount int
	busyTime                time.Duration
	// isFinal is true if pendingCount is exact, and the move waits for those tables.
	isFinal bool
}

// getSecondsLeft returns 0 for a verified copy that waits for something else.
func (meter vacuumMeter) getSecondsLeft(isCopying bool) float64 {
	if !isCopying && !meter.isFinal {
		return 0
	}
	return float64(meter.pendingCount) * (assumedVacuumTime + meter.busyTime).Seconds() / float64(1+meter.doneCount) / vacuumStreamCount
}

// SetPendingVacuums sets the number of the target's tables that have yet to be vacuumed. It is an estimate unless isFinal.
func (status *Status) SetPendingVacuums(tableCount int, isFinal bool) {
	status.updateFields(func() { status.vacuum.pendingCount, status.vacuum.isFinal = tableCount, isFinal })
}

// RecordVacuum counts a table whose vacuum has occupied a stream for duration.
func (status *Status) RecordVacuum(duration time.Duration) {
	status.updateFields(func() {
		meter := &status.vacuum
		meter.pendingCount, meter.doneCount, meter.busyTime = max(0, meter.pendingCount-1), meter.doneCount+1, meter.busyTime+duration
	})
}
