package pool

import (
	"encoding/binary"
	"fmt"
	"strconv"

	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
)

// RouterLockClassSQL is the class of the advisory locks that a router takes, which are no state of its client.
const RouterLockClassSQL = "'1129533516'::pg_catalog.oid"

const (
	// possibleStateSQL is false unless the backend can have a listener, a temporary object, or a lock that the version $1 does not exclude.
	// The cell's version is the sum of a column, which has one row unless migrations were concurrent.
	possibleStateSQL = `EXISTS (SELECT pg_catalog.pg_listening_channels()) OR pg_catalog.pg_my_temp_schema() OPERATOR(pg_catalog.<>) 0
		OR EXISTS (SELECT FROM cellshift.catalog_change WHERE lock_increment OPERATOR(pg_catalog.<>) $1::pg_catalog.int8)`
	// unusedBackendVersion is no lock version, and not cellcode.UnknownVersion.
	unusedBackendVersion = -2
	// idleVersionBase minus sessionLocks.idleXmax stands for the version of a backend that has one.
	idleVersionBase = -3
)

// idleXmaxStatement has no row if DDL since the lock version $1 can have given a statement further effects.
var idleXmaxStatement = NewInternalStatement("SELECT pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot()) WHERE $1::pg_catalog.int8 OPERATOR(pg_catalog.=) " + cellcode.LockVersionSQL)

// sessionLocks says whether a backend can hold a session-level advisory lock, which only the lock table shows. The zero value has none.
type sessionLocks struct {
	// hasRunStatement means that a client's statement has run since the backend was last known to have no pinning state.
	hasRunStatement bool
	// version is the lock version of the summary under which none of those statements could take a lock, or cellcode.UnknownVersion.
	// While the cell has that version, no DDL has given them a way to do so.
	version cellcode.Version
	// isPossible means that one of them has reached code that the router cannot read. version then covers only the other code.
	isPossible bool
	// idleXmax, unless it is zero, is that of a snapshot after the last of those statements. A later read of the lock table by any backend then suffices.
	idleXmax int64
}

// formatPinningCondition returns a condition that finds state which cannot be carried. It reads the lock table only
// if its parameter $1, a result of getVersion, is that of a used backend and differs from the cell's lock version.
// Without RiskStatementOrCursor, that must not be cellcode.UnknownVersion, and the condition can miss a cursor.
func formatPinningCondition(risks cellcode.Risks) string {
	if risks&cellcode.RiskStatementOrCursor != 0 {
		return "cellshift.has_pinning_state($1, true)"
	}
	if risks&cellcode.RiskSessionLock != 0 {
		return "cellshift.has_pinning_state($1, false)"
	}
	return "(" + possibleStateSQL + ") AND cellshift.has_pinning_state($1, false)"
}

// getVersion returns the operand of formatPinningCondition.
func (l sessionLocks) getVersion() int64 {
	switch {
	case !l.hasRunStatement:
		return unusedBackendVersion
	case l.idleXmax != 0:
		return idleVersionBase - l.idleXmax
	case l.isPossible:
		return int64(cellcode.UnknownVersion)
	default:
		return int64(l.version)
	}
}

// RecordStatement must precede the router's lookup of the functions that a client's statement calls.
func (s *sessionState) RecordStatement() {
	if !s.locks.hasRunStatement {
		s.locks = sessionLocks{hasRunStatement: true, version: s.pool.catalog.getStamp().LockVersion}
	}
	s.locks.idleXmax = 0
}

// RecordPossibleLock follows RecordStatement for code that can take a session lock, and rarely does. The backend is checked only before it leaves its client.
func (s *sessionState) RecordPossibleLock() { s.locks.isPossible = true }

// HasPossibleLock is true from RecordPossibleLock until a check has found no state.
func (s *sessionState) HasPossibleLock() bool { return s.locks.isPossible }

// PrepareLockCheck lets the hand-over of an idle backend with a possible lock use another backend's read of the lock table.
// It does nothing while the pool can open another backend, because the client then keeps this one.
func (s *sessionState) PrepareLockCheck() error {
	if !s.locks.isPossible || s.locks.idleXmax != 0 {
		return nil
	}
	s.pool.mutex.Lock()
	isFull := s.pool.isFull()
	s.pool.mutex.Unlock()
	if !isFull {
		return nil
	}
	rows, err := s.queryPrepared(idleXmaxStatement, wire.AppendBinaryArguments(nil, binary.BigEndian.AppendUint64(nil, uint64(s.locks.version))))
	// Without a result, the hand-over reads the lock table itself.
	if err == nil && len(rows) > 0 {
		s.locks.idleXmax, err = strconv.ParseInt(rows[0][0], 10, 64)
	}
	if err != nil && !IsStatementError(err) {
		return fmt.Errorf("read the snapshot of an idle backend: %w", err)
	}
	return nil
}

// ExpectSessionLock precedes a statement that can take a session-level advisory lock.
func (s *sessionState) ExpectSessionLock() {
	s.locks = sessionLocks{hasRunStatement: true, version: cellcode.UnknownVersion}
}

// HasPinningState reports whether an idle backend holds state that cannot be rebuilt on another.
func (s *sessionState) HasPinningState() (bool, error) {
	hasState, err := s.evaluateCondition(fmt.Sprintf("cellshift.has_pinning_state(%d, true)", s.locks.getVersion()))
	// A pinned session can take a lock through a cursor or a prepared statement, whose text an earlier transaction has shown.
	if err == nil && !hasState {
		s.locks = sessionLocks{}
	}
	return hasState, err
}

// ReleasePossibleLock spares HasPinningState the lock table, on the idle backend of a client that has disconnected.
func (s *sessionState) ReleasePossibleLock() error {
	if !s.locks.isPossible {
		return nil
	}
	if _, err := s.Query("SELECT pg_catalog.pg_advisory_unlock_all()"); err != nil {
		return fmt.Errorf("release the session locks: %w", err)
	}
	s.locks.isPossible, s.locks.idleXmax = false, 0
	return nil
}

// HasSessionLock reports whether an idle backend holds an advisory lock. It reads the lock table.
func (s *sessionState) HasSessionLock() (bool, error) {
	return s.evaluateCondition("cellshift.holds_advisory_lock(NULL)")
}

func (c *connection) evaluateCondition(condition string) (bool, error) {
	rows, err := c.Query("SET LOCAL statement_timeout = 0; SELECT " + condition)
	if err != nil {
		return false, fmt.Errorf("read session state: %w", err)
	}
	return rows[0][0] == "t", nil
}
