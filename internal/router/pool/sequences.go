package pool

import "fmt"

var discardSequencesStatement = NewInternalStatement("DISCARD SEQUENCES")

// sequenceState says whose values currval and lastval can return on a backend. The only reset,
// DISCARD SEQUENCES, also drops the unused values of every sequence with a CACHE above 1.
type sequenceState struct {
	// mayKeep means that the holder's hand-over may omit the reset.
	mayKeep bool
	// isInherited means that a hand-over has omitted it, and none has run since.
	isInherited bool
	// mayHaveDrawn means that some client's statement has accessed data.
	mayHaveDrawn bool
}

// PrepareSequenceState resets the inherited sequence state of an idle backend, or makes its hand-over do so, unless
// that would drop cached values and nothing is known to read the state. isReader says whether the holder can.
func (b *Backend) PrepareSequenceState(isReader bool) error {
	state, code := &b.sequences, b.pool.catalog.code.Load()
	state.mayKeep = state.mayHaveDrawn && code.hasCachedSequence && !code.readsSequenceState && !isReader && !b.IsStandby
	if state.mayKeep && (b.needsHandOver || state.isInherited) {
		// The summary can be seconds old, so the cell must confirm it. Any failure selects the reset.
		rows, err := b.queryOnce(digestSQL)
		if err != nil && !IsStatementError(err) {
			return fmt.Errorf("read the digest of the cell's code: %w", err)
		}
		state.mayKeep = err == nil && rows[0][0] == code.digest
	}
	if b.needsHandOver || !state.isInherited || state.mayKeep {
		return nil
	}
	if _, err := b.Query(discardSequencesStatement.SQL); err != nil {
		return fmt.Errorf("discard sequence state: %w", err)
	}
	state.isInherited = false
	return nil
}

// HasInheritedSequenceState reports whether currval or lastval can return the value of an earlier client.
func (b *Backend) HasInheritedSequenceState() bool {
	if b.needsHandOver {
		return b.sequences.mayKeep
	}
	return b.sequences.isInherited
}

// RecordDataAccess precedes a client's statement that can call nextval.
func (b *Backend) RecordDataAccess() { b.sequences.mayHaveDrawn = true }
