package chunk

import (
	"cmp"
	"context"
	"slices"
	"sync"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/data/heapscan"
	"github.com/cellshift/cellshift/internal/data/transfer"
)

type chunkState int

const (
	statePending chunkState = iota
	stateCopying
	stateCopied
	stateVerifying
	stateVerified
	stateCount
)

// SmallTableBytes is the size below which a table is copied early, and vacuumed by the mover.
const SmallTableBytes = 64 << 20

// Clock orders the tracker's events against the source snapshots of rounds.
type Clock int64

// Chunk is one key range of one table.
type Chunk struct {
	transfer.TableRange
	// HasForeignWrites is true if a migration or a referential action can have written its rows on the target since their verification.
	HasForeignWrites bool

	owner *tableState
	// index identifies the chunk's record. After a split it is not the chunk's position.
	index int
	state chunkState
	// predatesTracker is true if the target had the chunk's rows when the tracker was loaded.
	predatesTracker bool
	// copiedAt is zero if the chunk predates the tracker.
	copiedAt Clock
	// repairedAt is when the chunk's latest differences were scheduled for repair.
	repairedAt Clock
	// evictedAt is when a round last left an evicted row to the chunk's comparison.
	evictedAt     Clock
	mismatchCount int
	// auditRequest numbers the latest copy audit that has compared the chunk.
	auditRequest int64
	// sending describes the chunk's copy while it is in flight.
	sending *batchProgress
	check   checkState
	// checkedSignature is that of the chunk's record, or "" if the result of its check is not recorded.
	checkedSignature Signature
}

func (chunk *Chunk) setState(state chunkState) {
	chunk.owner.counts[chunk.state]--
	chunk.owner.counts[state]++
	chunk.state = state
}

type tableState struct {
	table *transfer.Table
	// name is cached, because every heartbeat reports it.
	name string
	// prerequisites are the ancestors that precede the table. In a cycle, others follow it.
	prerequisites []*tableState
	ancestors     []*tableState
	signature     Signature
	planner       planner
	// keySignature identifies the key's columns, and collationSignature the order of a text key if both cells share it.
	keySignature, collationSignature string
	chunks                           []*Chunk
	counts                           [stateCount]int
	volume                           transfer.Volume
	estimatedRows                    int64
	// hasEstimate is true if preflight has sized the tenant's part of the table.
	hasEstimate bool
	// isAnalyzed is true once the target's planner knows that the table has rows of the tenant.
	isAnalyzed bool
	// hasCompleteStatistics is true once the copied table is analyzed for the application.
	hasCompleteStatistics bool
	// analysisError is the server's error for the latest such analysis, or nil.
	analysisError error
	// analyzedChunkCount is the number of chunks that were copied when the latest analysis began.
	analyzedChunkCount int
	// isCopied is set, at copiedAt, once every chunk is copied and the table is analyzed.
	isCopied bool
	copiedAt Clock
	checks   tableChecks
	// hasEveryChange is true if nothing that voids a verification has happened since the table's copy began.
	hasEveryChange bool

	// scan is not nil while the table is copied by page ranges, and scanSentBytes counts the bytes of its open segments.
	scan          *heapscan.Copy
	scanSentBytes int64
	// sweep is nil unless the table is or was copied in that way.
	sweep *Sweep
	// reorderedRowCount is positive if both cells have the rows in one physical order, except within that many rows.
	reorderedRowCount int64
	// storedSweep is the record that Load has read, or nil. auditedFraction is the progress of a sweep for the copy audit.
	storedSweep     *sweepRecord
	auditedFraction float64
}

func (state *tableState) addChunk(keyRange transfer.Range, isCopied bool) *Chunk {
	chunk := &Chunk{TableRange: transfer.TableRange{Table: state.table, Range: keyRange}, owner: state, index: len(state.chunks), predatesTracker: isCopied}
	state.chunks = append(state.chunks, chunk)
	state.counts[statePending]++
	if isCopied {
		chunk.setState(stateCopied)
	}
	return chunk
}

func (state *tableState) isVerified() bool { return state.counts[stateVerified] == len(state.chunks) }

// Tracker schedules the chunks of one import. It is safe for concurrent use.
type Tracker struct {
	// HasVoidedVerification is true if a stored verification no longer applies, for another cause than a change of columns that are no keys.
	HasVoidedVerification bool

	applier    *transfer.Applier
	chunkBytes int64
	tables     []*tableState
	byTable    map[*transfer.Table]*tableState

	// splitMutex serializes the changes of the tables' chunks slices, which also require mutex.
	splitMutex sync.Mutex
	// checkMutex orders the deletion of the checks' records with their writes. A change of tableChecks.signature requires it too.
	checkMutex sync.RWMutex

	mutex   sync.Mutex
	clock   Clock
	changed chan struct{}
	// isCovered is true once CheckCoverage has succeeded.
	isCovered bool
	// withheld has the chunks that were found to differ before allowsRepairs was set.
	allowsRepairs bool
	withheld      []*Chunk
	// auditRequest numbers the copy audit whose progress is reported, if any.
	auditRequest int64
}

func newTracker(applier *transfer.Applier, chunkBytes int64) *Tracker {
	tracker := &Tracker{applier: applier, chunkBytes: chunkBytes, byTable: map[*transfer.Table]*tableState{}, changed: make(chan struct{})}
	for _, table := range applier.Catalog.Owned {
		state := &tableState{table: table, name: table.GetName()}
		for _, ancestor := range table.Ancestors {
			if preceding := tracker.byTable[ancestor]; preceding != nil {
				state.prerequisites = append(state.prerequisites, preceding)
			}
		}
		tracker.tables = append(tracker.tables, state)
		tracker.byTable[table] = state
	}
	for _, state := range tracker.tables {
		for _, ancestor := range state.table.Ancestors {
			state.ancestors = append(state.ancestors, tracker.byTable[ancestor])
		}
	}
	// Parents unblock other tables. The largest table goes early, so that it does not finish alone.
	slices.SortStableFunc(tracker.tables, func(left, right *tableState) int {
		return cmp.Or(
			cmp.Compare(min(1, len(right.table.Source.Children)), min(1, len(left.table.Source.Children))),
			cmp.Compare(right.table.Source.GetEstimatedBytes(), left.table.Source.GetEstimatedBytes()))
	})
	advanceSmallTables(tracker.tables)
	return tracker
}

// advanceSmallTables moves the small tables ahead of the large ones, so that their vacuum overlaps the copy of those.
// The parents and the largest table stay first, since the others would wait for them.
func advanceSmallTables(tables []*tableState) {
	largestIndex := slices.IndexFunc(tables, func(state *tableState) bool { return len(state.table.Source.Children) == 0 })
	if largestIndex < 0 {
		return
	}
	getSizeClass := func(state *tableState) int64 { return min(1, state.table.Source.GetEstimatedBytes()/SmallTableBytes) }
	slices.SortStableFunc(tables[largestIndex+1:], func(left, right *tableState) int { return cmp.Compare(getSizeClass(left), getSizeClass(right)) })
}

// updateState runs change under the mutex at a new Clock, and wakes the waiters.
func (tracker *Tracker) updateState(change func()) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.clock++
	change()
	close(tracker.changed)
	tracker.changed = make(chan struct{})
}

// waitUntil blocks until condition, evaluated under the mutex, is true.
func (tracker *Tracker) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		tracker.mutex.Lock()
		isMet, changed := condition(), tracker.changed
		tracker.mutex.Unlock()
		if isMet {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// GetClock returns the current Clock. A snapshot taken later sees what every chunk
// copied up to then has seen.
func (tracker *Tracker) GetClock() Clock {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.clock
}

// AdvanceClock returns a Clock that only the rounds which begin after the call have reached.
func (tracker *Tracker) AdvanceClock() (clock Clock) {
	tracker.updateState(func() { clock = tracker.clock })
	return clock
}

func (tracker *Tracker) isCopied() bool {
	return !slices.ContainsFunc(tracker.tables, func(state *tableState) bool { return !state.isCopied })
}

// ListCopiedTables returns the tables whose chunks were all copied at or before clock.
func (tracker *Tracker) ListCopiedTables(clock Clock) (tables []*transfer.Table) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, state := range tracker.tables {
		if state.isCopied && state.copiedAt <= clock {
			tables = append(tables, state.table)
		}
	}
	return tables
}

func (tracker *Tracker) isVerified() bool {
	return !slices.ContainsFunc(tracker.tables, func(state *tableState) bool { return !state.isVerified() })
}

// GetPhase returns COPYING, VERIFYING, or READY once every chunk is verified and no row lies outside them.
func (tracker *Tracker) GetPhase() cellshiftv1.Phase {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	switch {
	case !tracker.isCopied():
		return cellshiftv1.Phase_PHASE_COPYING
	case !tracker.isVerified() || !tracker.isCovered:
		return cellshiftv1.Phase_PHASE_VERIFYING
	}
	return cellshiftv1.Phase_PHASE_READY
}
