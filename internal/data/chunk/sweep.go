package chunk

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/heapscan"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// sweepRecord is the column sweep of a table's first chunk.
type sweepRecord struct {
	// Signature is that of the table's verification, with the number of a copy audit. Progress counts only under it.
	Signature Signature
	Progress  heapscan.SweepProgress
	// SuspectIndexes has the chunks with a key that differs.
	SuspectIndexes []int
	// CheckedSignature is that under which the references of all swept source pages were checked, or "".
	CheckedSignature Signature
	IsComplete       bool
}

// Sweep is the bookkeeping of a heapscan.Sweep. It only clears chunks: one with a difference is then compared, reported and repaired as any other.
type Sweep struct {
	tracker *Tracker
	state   *tableState
	// auditRequest is 0 for a verification.
	auditRequest int64

	// The other fields are guarded by tracker.mutex.
	record               sweepRecord
	hasStarted, hasEnded bool
	// isChecked is true while the source's references have passed their check in all swept pages.
	isChecked bool
}

// newSweep continues the stored sweep if that has the same purpose and signature.
func (tracker *Tracker) newSweep(state *tableState, auditRequest int64) *Sweep {
	sweep := &Sweep{tracker: tracker, state: state, auditRequest: auditRequest}
	if stored := state.storedSweep; stored != nil && stored.Signature == sweep.getSignature() {
		sweep.record = *stored
	}
	return sweep
}

func (sweep *Sweep) getSignature() Signature {
	if sweep.auditRequest == 0 {
		return sweep.state.signature
	}
	return Signature(fmt.Sprint(sweep.state.signature, " audit ", sweep.auditRequest))
}

// ListAuditSweeps returns the sweeps that precede the comparison of the chunks in the copy audit with the number request.
func (tracker *Tracker) ListAuditSweeps(request int64) (sweeps []*Sweep) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.auditRequest = request
	for _, state := range tracker.tables {
		sweep := tracker.newSweep(state, request)
		if state.reorderedRowCount > 0 && !sweep.record.IsComplete && !slices.ContainsFunc(state.chunks, func(chunk *Chunk) bool { return chunk.auditRequest == request }) {
			sweeps = append(sweeps, sweep)
		}
	}
	return sweeps
}

// WaitForSweep blocks until a table can be swept, or returns nil when none is left. Finish must follow.
func (tracker *Tracker) WaitForSweep(ctx context.Context) (sweep *Sweep, err error) {
	err = tracker.waitUntil(ctx, func() bool {
		isAnyDue := false
		for _, state := range tracker.tables {
			if state.sweep == nil || state.sweep.hasStarted || state.sweep.hasEnded {
				continue
			}
			if isAnyDue = true; state.sweep.tryStart() {
				sweep = state.sweep
				return true
			}
		}
		return !isAnyDue
	})
	return sweep, err
}

// tryStart requires tracker.mutex. The prerequisites of the check can include the table's descendants, so it waits only for their copy.
func (sweep *Sweep) tryStart() bool {
	state := sweep.state
	isUncopied := func(other *tableState) bool { return !other.isCopied }
	if !state.isCopied || slices.ContainsFunc(slices.Concat(state.ancestors, state.checks.prerequisites), isUncopied) ||
		slices.ContainsFunc(state.prerequisites, func(parent *tableState) bool { return !parent.isVerified() }) {
		return false
	}
	sweep.hasStarted = true
	sweep.isChecked = (sweep.isChecked || sweep.record.Signature == "") &&
		!slices.ContainsFunc(state.checks.prerequisites, func(other *tableState) bool { return !other.isVerified() && !other.hasEveryChange })
	return true
}

// Prepare returns the sweep that job must run.
func (sweep *Sweep) Prepare(job heapscan.Job, pair verify.Pair) heapscan.Sweep {
	sweep.tracker.mutex.Lock()
	defer sweep.tracker.mutex.Unlock()
	return heapscan.Sweep{Table: sweep.state.getScanTable(), Pair: pair, Job: job, Start: sweep.record.Progress, ReorderedRowCount: sweep.state.reorderedRowCount}
}

// CheckSourcePages does for pages what MarkVerified and the check of references would do for the chunks. hasPassed is not called once a check has failed.
func (sweep *Sweep) CheckSourcePages(ctx context.Context, pages transfer.PageRange, hasPassed func(transfer.TableRange) (bool, error)) error {
	tracker, selected := sweep.tracker, transfer.TableRange{Table: sweep.state.table, Range: transfer.Range{Pages: &pages}}
	tracker.mutex.Lock()
	isChecked, predatesTracker := sweep.isChecked, sweep.state.chunks[0].predatesTracker
	tracker.mutex.Unlock()
	if predatesTracker && sweep.auditRequest == 0 {
		if err := tracker.applier.CheckRangeReferences(ctx, selected.Table, selected.Range); err != nil {
			return err
		}
	}
	if !isChecked {
		return nil
	}
	isChecked, err := hasPassed(selected)
	if !isChecked {
		tracker.updateState(sweep.discardCheck)
	}
	return err
}

// discardCheck leaves the source's references to the checks of the chunks. It requires tracker.mutex, and accepts nil.
func (sweep *Sweep) discardCheck() {
	if sweep != nil {
		sweep.isChecked, sweep.record.CheckedSignature = false, ""
	}
}

// RecordProgress implements that method of heapscan.Job.
func (sweep *Sweep) RecordProgress(ctx context.Context, progress heapscan.SweepProgress, differing []changelog.Key) error {
	state := sweep.state
	var groups [][]changelog.Key
	if len(differing) > 0 {
		if err := sweep.tracker.applier.Source.Use(ctx, func(conn *pgx.Conn) (err error) {
			groups, err = state.table.Source.GroupKeys(ctx, conn, differing, state.getRanges())
			return err
		}); err != nil {
			return fmt.Errorf("find the chunks of the rows of %s that differ: %w", state.name, err)
		}
	}
	return sweep.updateRecord(ctx, func(record *sweepRecord) (statement string) {
		record.Progress = progress
		if sweep.auditRequest != 0 {
			state.auditedFraction = progress.SweptFraction
		}
		for index, keys := range groups {
			if len(keys) > 0 {
				record.SuspectIndexes = sliceutil.AppendDistinct(record.SuspectIndexes, state.chunks[index].index)
			}
		}
		return ""
	})
}

// Finish marks the chunks without a difference as verified or audited, or none unless isSwept.
func (sweep *Sweep) Finish(ctx context.Context, isSwept bool) error {
	state, assignment := sweep.state, "verified_signature = "+pg.QuoteLiteral(sweep.state.signature)
	if sweep.auditRequest != 0 {
		assignment = fmt.Sprint("audit_request = ", sweep.auditRequest)
	}
	err := sweep.updateRecord(ctx, func(record *sweepRecord) (statement string) {
		record.IsComplete = true
		if !isSwept {
			sweep.discardCheck()
			record.SuspectIndexes = sliceutil.Map(state.chunks, func(chunk *Chunk) int { return chunk.index })
		}
		return state.getUpdateSQL(assignment, "chunk_index <> ALL ("+pg.QuoteArray(sliceutil.Map(record.SuspectIndexes, strconv.Itoa))+"::int[])")
	})
	if err != nil {
		return err
	}
	sweep.tracker.updateState(func() {
		sweep.hasEnded, state.auditedFraction = true, 0
		for _, chunk := range state.chunks {
			switch isSuspect := slices.Contains(sweep.record.SuspectIndexes, chunk.index); {
			case sweep.auditRequest == 0 && isSuspect:
				chunk.setState(stateCopied)
			case sweep.auditRequest == 0:
				chunk.setState(stateVerified)
			case !isSuspect:
				chunk.auditRequest = sweep.auditRequest
			}
		}
	})
	return nil
}

// updateRecord stores the record after change, together with the statement that change returns.
func (sweep *Sweep) updateRecord(ctx context.Context, change func(*sweepRecord) (statement string)) error {
	tracker, state, record := sweep.tracker, sweep.state, &sweep.record
	tracker.checkMutex.RLock()
	defer tracker.checkMutex.RUnlock()
	tracker.mutex.Lock()
	statement := change(record)
	record.Signature, record.CheckedSignature = sweep.getSignature(), ""
	if sweep.isChecked {
		record.CheckedSignature = state.checks.signature
	}
	encoded, err := json.Marshal(record)
	tracker.mutex.Unlock()
	if err == nil {
		err = tracker.updateRecords(ctx, statement, state.getUpdateSQL("sweep = "+pg.QuoteLiteral(string(encoded)), "chunk_index = 0"))
	}
	if err != nil {
		return fmt.Errorf("record the sweep of %s: %w", state.name, err)
	}
	return nil
}

// IsSourceChecked reports whether a sweep has checked the source's references of a batch of WaitForCheckBatch.
func (batch Batch) IsSourceChecked() bool {
	sweep := batch[0].owner.sweep
	if sweep == nil {
		return false
	}
	sweep.tracker.mutex.Lock()
	defer sweep.tracker.mutex.Unlock()
	return sweep.isChecked
}
