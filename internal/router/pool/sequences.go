package pool

import (
	"fmt"
	"strconv"

	"github.com/cellshift/cellshift/internal/schema/cellcode"
)

var (
	discardSequencesStatement = NewInternalStatement("DISCARD SEQUENCES")
	codeVersionStatement      = NewInternalStatement("SELECT " + cellcode.CodeVersionSQL)
)

// sequenceState says whose values currval and lastval can return on a backend. The only reset,
// DISCARD SEQUENCES, also drops the unused values of every sequence with a CACHE above 1.
type sequenceState struct {
	// mayKeep means that the holder's hand-over may omit the reset.
	mayKeep bool
	// isInherited means that a hand-over has omitted it, or an attempt has been abandoned, and none has run since.
	isInherited bool
	// mayHaveDrawn means that some client's statement has accessed data.
	mayHaveDrawn bool
}

// PrepareSequenceState resets the inherited sequence state of an idle backend, or makes its hand-over do so, unless
// that would drop cached values and nothing is known to read the state. isReader says whether the holder can.
func (s *sessionState) PrepareSequenceState(isReader bool) error {
	stamp := s.pool.catalog.getStamp()
	s.lease.client.needsOwnBackend = s.lease.client.needsOwnBackend || isReader
	state, code := &s.sequences, s.pool.catalog.code.Load()
	state.mayKeep = state.mayHaveDrawn && code.HasCachedSequence && !code.ReadsSequenceState && !isReader && !s.IsStandby
	if state.mayKeep && (s.needsHandOver || state.isInherited) {
		// The summary can be seconds old, so the cell must confirm it. Any failure selects the reset.
		rows, err := s.queryPrepared(codeVersionStatement, noArguments)
		if err != nil && !IsStatementError(err) {
			return fmt.Errorf("read the version of the cell's code: %w", err)
		}
		state.mayKeep = err == nil && rows[0][0] == strconv.FormatInt(int64(stamp.CodeVersion), 10)
	}
	if s.needsHandOver || !state.isInherited || state.mayKeep {
		return nil
	}
	if _, err := s.Query(discardSequencesStatement.SQL); err != nil {
		return fmt.Errorf("discard sequence state: %w", err)
	}
	state.isInherited = false
	return nil
}

// HasInheritedSequenceState reports whether currval or lastval can return the value of an earlier client, or of an abandoned attempt.
func (s *sessionState) HasInheritedSequenceState() bool {
	if s.needsHandOver {
		return s.sequences.mayKeep
	}
	return s.sequences.isInherited
}

// RecordAbandonedStatement follows the rollback of a statement that can have called nextval, and of which the client will not learn.
func (s *sessionState) RecordAbandonedStatement() { s.sequences.isInherited = true }

// RecordDataAccess precedes a client's statement that can call nextval.
func (s *sessionState) RecordDataAccess() { s.sequences.mayHaveDrawn = true }
