package chunk

import (
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// checkState is the progress of the check of a chunk's references, which follows its verification.
type checkState int

const (
	checkPending checkState = iota
	checkRunning
	// checkOutdated is a running check whose result does not count.
	checkOutdated
	checkPassed
	checkFailed
	checkStateCount
)

// tableChecks is the part of a tableState that concerns the checks.
type tableChecks struct {
	// counts has no meaningful element for checkPending.
	counts [checkStateCount]int
	// signature is "" if the table's results are not recorded.
	signature     Signature
	prerequisites []*tableState
}

func (chunk *Chunk) setCheck(state checkState) {
	counts := &chunk.owner.checks.counts
	counts[chunk.check]--
	counts[state]++
	chunk.check = state
}

func (chunk *Chunk) resetCheck() {
	chunk.checkedSignature = ""
	if chunk.check == checkRunning || chunk.check == checkOutdated {
		chunk.setCheck(checkOutdated)
	} else {
		chunk.setCheck(checkPending)
	}
}

func (state *tableState) countEndedChecks() int {
	return state.checks.counts[checkPassed] + state.checks.counts[checkFailed]
}

// TableSize is the tenant's part of a table.
type TableSize struct {
	// ChunkCount is the result of CountSizedRanges. RowCount is an estimate, or 0 if there is none.
	ChunkCount int
	RowCount   int64
}

// CountSizedRanges returns the number of ranges that exist because of the rows' size, and not because of partitions. It is at least 1.
func CountSizedRanges(ranges []transfer.Range) (count int) {
	for _, keyRange := range ranges {
		if keyRange.Lower != nil || keyRange.Upper != nil {
			count++
		}
	}
	return max(1, count)
}

// GetSizes has an entry for each owned table.
func (tracker *Tracker) GetSizes() map[tenancy.TableName]TableSize {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	sizes := map[tenancy.TableName]TableSize{}
	for _, state := range tracker.tables {
		sizes[state.table.Source.Name] = TableSize{ChunkCount: CountSizedRanges(state.getRanges()), RowCount: state.estimatedRows}
	}
	return sizes
}

// CheckPlan describes the checks of one table.
type CheckPlan struct {
	Signature Signature
	// Prerequisites must be verified before a chunk of the table is checked.
	Prerequisites []tenancy.TableName
}

// PlanChecks keeps only the results that were recorded under the signatures of getPlan. It must precede the other methods of this file.
func (tracker *Tracker) PlanChecks(ctx context.Context, getPlan func(*transfer.Table) CheckPlan) error {
	tracker.checkMutex.Lock()
	defer tracker.checkMutex.Unlock()
	plans, byName := map[*tableState]CheckPlan{}, map[tenancy.TableName]*tableState{}
	for _, state := range tracker.tables {
		plans[state], byName[state.table.Source.Name] = getPlan(state.table), state
	}
	var outdated []*tableState
	tracker.updateState(func() {
		for state, plan := range plans {
			state.checks.signature = plan.Signature
			state.checks.prerequisites = sliceutil.Map(plan.Prerequisites, func(name tenancy.TableName) *tableState { return byName[name] })
			isOutdated := func(recorded Signature) bool { return recorded != "" && recorded != plan.Signature }
			sweep := state.sweep
			if sweep != nil && isOutdated(sweep.record.CheckedSignature) || slices.ContainsFunc(state.chunks, func(chunk *Chunk) bool { return isOutdated(chunk.checkedSignature) }) {
				outdated = append(outdated, state)
			}
			if sweep != nil && sweep.record.CheckedSignature == plan.Signature {
				sweep.isChecked = true
			} else {
				sweep.discardCheck()
			}
			for _, chunk := range state.chunks {
				if chunk.checkedSignature != plan.Signature {
					chunk.resetCheck()
				} else if chunk.check == checkPending {
					chunk.setCheck(checkPassed)
				}
			}
		}
	})
	// The rounds stop checking what an earlier signature covered, so such a record must not apply again.
	return tracker.deleteCheckRecords(ctx, outdated)
}

// deleteCheckRecords commits before the round's ledger entry does, which is durable.
func (tracker *Tracker) deleteCheckRecords(ctx context.Context, tables []*tableState) error {
	if len(tables) == 0 {
		return nil
	}
	err := tracker.updateRecords(ctx, pg.FormatSQL(`UPDATE cellshift.chunk SET checked_signature = '', sweep = sweep - 'CheckedSignature'
		WHERE tenant = @tenant@ AND relation = ANY (@tables@::text[]) AND (checked_signature <> '' OR sweep IS NOT NULL)`, pg.Operands{
		"tenant": pg.QuoteLiteral(tracker.applier.Lease.Tenant), "tables": pg.QuoteArray(sliceutil.Map(tables, func(state *tableState) string { return state.name })),
	}))
	if err != nil {
		return fmt.Errorf("delete the records of checked chunks: %w", err)
	}
	return nil
}

// StopRecordingChecks makes the next run, or the next PlanChecks, repeat the checks of the source's tables.
func (tracker *Tracker) StopRecordingChecks(ctx context.Context, tables []*tenancy.Table) error {
	listRecorded := func() []*tableState {
		return slices.DeleteFunc(slices.Clone(tracker.tables), func(state *tableState) bool {
			return state.checks.signature == "" || !slices.Contains(tables, state.table.Source.Table)
		})
	}
	tracker.checkMutex.RLock()
	recorded := listRecorded()
	tracker.checkMutex.RUnlock()
	if len(recorded) == 0 {
		return nil
	}
	tracker.checkMutex.Lock()
	defer tracker.checkMutex.Unlock()
	recorded = listRecorded()
	tracker.updateState(func() {
		for _, state := range recorded {
			state.checks.signature = ""
			if state.sweep != nil {
				state.sweep.record.CheckedSignature = ""
			}
			for _, chunk := range state.chunks {
				chunk.checkedSignature = ""
			}
		}
	})
	return tracker.deleteCheckRecords(ctx, recorded)
}

// ResetChecks repeats the checks of the chunks of the selected tables. It leaves their records.
func (tracker *Tracker) ResetChecks(isSelected func(*tenancy.Table) bool) {
	tracker.resetChecks(func(chunk *Chunk) bool { return isSelected(chunk.Table.Source.Table) })
}

// ResetFailedChecks repeats the checks that have found a violation.
func (tracker *Tracker) ResetFailedChecks() {
	tracker.resetChecks(func(chunk *Chunk) bool { return chunk.check == checkFailed })
}

// ResetPassedChecks repeats the checks of batch that have found no violation.
func (tracker *Tracker) ResetPassedChecks(batch Batch) {
	tracker.resetChecks(func(chunk *Chunk) bool { return chunk.check == checkPassed && slices.Contains(batch, chunk) })
}

func (tracker *Tracker) resetChecks(isSelected func(*Chunk) bool) {
	tracker.updateState(func() {
		for _, state := range tracker.tables {
			for _, chunk := range state.chunks {
				if isSelected(chunk) {
					chunk.resetCheck()
					state.sweep.discardCheck()
				}
			}
		}
	})
}

// WaitForCheckBatch blocks until it has chunks to check. FinishCheck must follow.
func (tracker *Tracker) WaitForCheckBatch(ctx context.Context) (batch Batch, err error) {
	err = tracker.waitUntil(ctx, func() bool {
		for chunk := tracker.selectCheck(); chunk != nil && tracker.fitsInBatch(batch, chunk); chunk = tracker.selectCheck() {
			chunk.setCheck(checkRunning)
			batch = append(batch, chunk)
		}
		return len(batch) > 0
	})
	return batch, err
}

// selectCheck does not wait for the rest of a table, since the source still has the pages of a chunk that was just verified in its cache.
func (tracker *Tracker) selectCheck() *Chunk {
	for _, state := range tracker.tables {
		if state.counts[stateVerified] == 0 || state.countEndedChecks() == len(state.chunks) ||
			slices.ContainsFunc(state.checks.prerequisites, func(prerequisite *tableState) bool { return !prerequisite.isVerified() }) {
			continue
		}
		if index := slices.IndexFunc(state.chunks, func(chunk *Chunk) bool { return chunk.state == stateVerified && chunk.check == checkPending }); index >= 0 {
			return state.chunks[index]
		}
	}
	return nil
}

// FinishCheck records the result for a batch of WaitForCheckBatch.
func (tracker *Tracker) FinishCheck(ctx context.Context, batch Batch, hasPassed bool) error {
	tracker.checkMutex.RLock()
	defer tracker.checkMutex.RUnlock()
	getSignature := func(chunk *Chunk) Signature {
		if !hasPassed || chunk.check != checkRunning {
			return ""
		}
		return chunk.owner.checks.signature
	}
	tracker.mutex.Lock()
	signatures := sliceutil.Map(batch, func(chunk *Chunk) string { return string(getSignature(chunk)) })
	tracker.mutex.Unlock()
	if err := tracker.updateRecords(ctx, batch.getUpdateSQL("checked_signature = "+batch.getValueSQL(signatures, "text"))); err != nil {
		return fmt.Errorf("record checked chunk: %w", err)
	}
	tracker.updateState(func() {
		for _, chunk := range batch {
			chunk.checkedSignature = getSignature(chunk)
			switch {
			case chunk.check == checkOutdated:
				chunk.setCheck(checkPending)
			case hasPassed:
				chunk.setCheck(checkPassed)
			default:
				chunk.setCheck(checkFailed)
			}
		}
	})
	return nil
}

// WaitForChecks blocks until the check of every chunk has ended.
func (tracker *Tracker) WaitForChecks(ctx context.Context) error {
	return tracker.waitUntil(ctx, func() bool {
		return !slices.ContainsFunc(tracker.tables, func(state *tableState) bool { return state.countEndedChecks() < len(state.chunks) })
	})
}

// HaveChecksPassed reports whether every chunk is checked, and has no violation.
func (tracker *Tracker) HaveChecksPassed() bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return !slices.ContainsFunc(tracker.tables, func(state *tableState) bool { return state.checks.counts[checkPassed] < len(state.chunks) })
}

// ListBatches returns all chunks.
func (tracker *Tracker) ListBatches() []Batch {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.groupChunks(func(*Chunk) bool { return true })
}
