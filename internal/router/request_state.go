package router

import "github.com/cellshift/cellshift/internal/router/wire"

// blockState is the state of the client's transaction block. It follows the translated statements, and each ReadyForQuery corrects it.
type blockState uint8

const (
	// blockNone means that each request is a transaction of its own.
	blockNone blockState = iota
	blockOpen
	blockFailed
	// blockUnbegun means that the client has a block whose BEGIN has failed on the backend, or was never sent. It counts as failed.
	// The backend's status says nothing about it, so only endTransaction leaves this state.
	blockUnbegun
)

func (s blockState) isExplicit() bool { return s != blockNone }
func (s blockState) isFailed() bool   { return s >= blockFailed }

// getStatus returns the client's status for ReadyForQuery.
func (s blockState) getStatus() byte {
	return [...]byte{wire.StatusIdle, wire.StatusOpen, wire.StatusFailed, wire.StatusFailed}[s]
}

func (s *blockState) setBlock(next blockState) {
	if *s != blockUnbegun {
		*s = next
	}
}

// recordStatus applies the backend's ReadyForQuery.
func (s *blockState) recordStatus(status byte) {
	switch status {
	case wire.StatusIdle:
		s.setBlock(blockNone)
	case wire.StatusFailed:
		s.setBlock(blockFailed)
	default:
		s.setBlock(blockOpen)
	}
}

// failBlock follows an error that no backend has seen.
func (s *blockState) failBlock() {
	if s.isExplicit() {
		s.setBlock(blockFailed)
	}
}

// recoverBlock follows a statement that succeeds in a failed block only if it is a rollback.
func (s *blockState) recoverBlock() {
	if s.isExplicit() {
		s.setBlock(blockOpen)
	}
}

// progressState says how far a transaction has run on its backend.
type progressState uint8

const (
	// progressPrelude means that the transaction can be rebuilt on another backend from its prelude, and can change its tenant.
	progressPrelude progressState = iota
	// progressStarted means that it cannot: it has taken a lock, failed, or ended within the current request.
	progressStarted
	// progressSnapshot means that a statement has also accessed data since the last translated end of a transaction.
	progressSnapshot
)

func (s progressState) isStarted() bool   { return s != progressPrelude }
func (s progressState) hasSnapshot() bool { return s == progressSnapshot }

func (s *progressState) advanceProgress(next progressState) { *s = max(*s, next) }

// replayState says what the router may do if an attempt is refused. It only advances.
type replayState uint8

const (
	// replayPossible means that the client has seen no result of the transaction, so the router repeats the request.
	replayPossible replayState = iota
	// replayImpossible means that the client gets a retryable error.
	replayImpossible
	// replayCommitted means that a part of the request has committed, or can have without a response saying so. The error must not be retryable.
	replayCommitted
)

func (s replayState) isReplayable() bool { return s == replayPossible }
func (s replayState) hasCommitted() bool { return s == replayCommitted }

func (s *replayState) forbidReplay() { *s = max(*s, replayImpossible) }

// guardProgress is the state of an attempt's first guard. It only advances.
type guardProgress uint8

const (
	guardUnsent guardProgress = iota
	// guardSent means that none of the client's statements can have run yet.
	guardSent
	// guardSentInBind also means that the attempt must stay replayable until the guard's result has been read.
	guardSentInBind
	guardPassed
)

func (s guardProgress) hasPassedGuard() bool { return s == guardPassed }
func (s guardProgress) isGuardPending() bool { return s == guardSent || s == guardSentInBind }

func (s *guardProgress) advanceGuard(next guardProgress) { *s = max(*s, next) }
