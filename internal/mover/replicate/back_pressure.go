package replicate

import (
	"context"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/mover/backpressure"
	"github.com/cellshift/cellshift/internal/mover/cutover"
)

func newRegulator(ctx context.Context, run *run) (*backpressure.Regulator, error) {
	roundTrip, err := cutover.MeasureRoundTrip(ctx, run.source.Control, run.target.Control)
	if err != nil {
		return nil, err
	}
	return backpressure.NewRegulator(ctx, backpressure.Config{
		Source: run.source.Snapshots, Lease: run.Lease, GetSpecification: run.GetSpecification, GetReceivedCounts: run.backlog.GetReceivedCounts,
		RoundTrip: roundTrip, ConnectionCount: run.applier.GetTransferLimit(), Delays: run.Delays, Status: run.Status, Logger: run.Logger,
		GetTable: func(tableOID uint32) (string, time.Duration) {
			if table := run.applier.Catalog.GetTable(tableOID); table != nil {
				return table.GetName(), table.GetKeyDuration()
			}
			return "", 0
		},
	}, run.source.Control)
}

// describeRound returns the regulator's view of a round that begins to apply changes.
func describeRound(changes changelog.Set, schedule cutoverSchedule) (round backpressure.Round) {
	keyCounts := map[uint32]int{}
	for change := range changes {
		keyCounts[change.TableOID]++
	}
	round.UsualDuration, round.MaxDuration = schedule.limits.GetRoundDurationRange()
	for tableOID, keyCount := range keyCounts {
		round.Tables = append(round.Tables, backpressure.TableChanges{OID: tableOID, KeyCount: keyCount})
	}
	return round
}

// isOnlyBacklogLeft reports whether the move could cut over without its backlog. The verifier needs a complete round.
func (schedule cutoverSchedule) isOnlyBacklogLeft(chunkPhase cellshiftv1.Phase, isRoundComplete bool) bool {
	return (chunkPhase == cellshiftv1.Phase_PHASE_READY || chunkPhase == cellshiftv1.Phase_PHASE_VERIFYING && !isRoundComplete) && !schedule.pauses.isExhausted()
}

// maxDiscountedAttemptCount aborted attempts suggest that the writers are long by themselves, and need an intervention.
const maxDiscountedAttemptCount = 2

func (schedule cutoverSchedule) discountsWriteDelay() bool {
	return schedule.hasBackPressure && schedule.failureCount < maxDiscountedAttemptCount
}

// discountWriteDelay subtracts the longest delay from the ages of writers, because the freeze ends that delay.
func discountWriteDelay(writers []fence.Writer) {
	for index := range writers {
		writers[index].Age = max(0, writers[index].Age-fence.MaxWriteDelay)
	}
}
