package pool

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/wire"
)

const (
	// pinningStateSQL finds all state that cannot be carried. Every hand-over evaluates it. It reads the server's whole lock table.
	pinningStateSQL = `EXISTS (SELECT pg_catalog.pg_listening_channels())
		OR EXISTS (SELECT FROM pg_catalog.pg_cursor() WHERE is_holdable)
		OR pg_catalog.pg_my_temp_schema() OPERATOR(pg_catalog.<>) 0 AND cellshift.has_temporary_objects()
		OR EXISTS (SELECT FROM pg_catalog.pg_prepared_statement() WHERE from_sql)
		OR ` + advisoryLockSQL
	advisoryLockSQL = `EXISTS (SELECT FROM pg_catalog.pg_lock_status() WHERE locktype OPERATOR(pg_catalog.=) 'advisory' AND pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()
		AND classid OPERATOR(pg_catalog.<>) ` + RouterLockClassSQL + `)`

	// checkPosition is the number of statements of a hand-over up to and including its check.
	checkPosition = 2
)

// RouterLockClassSQL is the class of the advisory locks that a router takes, which are no state of its client.
const RouterLockClassSQL = "'1129533516'::pg_catalog.oid"

// ErrHandOverRefused reports that a backend could not pass to its new client, which should ask for another.
var ErrHandOverRefused = errors.New("the backend has state of its previous client")

var (
	noArguments = wire.AppendBinaryArguments(nil)

	beginStatement        = NewInternalStatement("BEGIN ISOLATION LEVEL READ COMMITTED")
	resetStatement        = NewInternalStatement("RESET ALL")
	discardPlansStatement = NewInternalStatement("DISCARD PLANS")
	commitStatement       = NewInternalStatement("COMMIT")
)

// newCheckStatement returns a statement that fails if the previous client has left state that it has not
// recorded. With RiskSettings, its parameter is the expected result of fingerprintSQL.
func newCheckStatement(risks Risks, fingerprintSQL string) *Statement {
	condition := pinningStateSQL
	if risks&RiskSettings != 0 {
		condition += " OR (" + fingerprintSQL + ") OPERATOR(pg_catalog.<>) $1"
	}
	// Plain SQL has no RAISE. The cast fails with a message that explains the entry in the server's log.
	return NewInternalStatement("SELECT (CASE WHEN " + condition + " THEN 'Cellshift: this session stays with its client' ELSE '0' END)::pg_catalog.int4")
}

// handOver is the progress of the statements that pass a backend to another client.
type handOver struct {
	statementCount, completedCount int
	// parsed are the statements that the backend lacks if the hand-over fails.
	parsed []*Statement
	// The backend has these if the hand-over succeeds.
	settings        *Settings
	nextFingerprint fingerprint
}

// NeedsHandOver reports that the backend has not been reset for the client that holds it.
func (b *Backend) NeedsHandOver() bool { return b.needsHandOver }

// AppendHandOver queues one transaction that checks the backend for state of the previous client, resets it and applies
// settings. The new client's messages must follow with no Sync in between: the server then skips them if the
// hand-over fails, and their own failure cannot undo it. After ErrHandOverRefused, the caller no longer holds the backend.
func (b *Backend) AppendHandOver(settings *Settings) error {
	checks := b.pool.catalog.getChecks()
	var risks Risks
	if b.previousLease != nil {
		// The previous client changes this field only while its lease is active.
		risks = b.previousLease.risks
	}
	if b.IsProcessChanged {
		if risks == 0 {
			b.Discard()
		} else {
			b.returnToPreviousClient()
		}
		return ErrHandOverRefused
	}
	arguments := noArguments
	if risks&RiskSettings != 0 {
		if !b.fingerprint.isCurrent(checks, b.settings) {
			b.returnToPreviousClient()
			return ErrHandOverRefused
		}
		arguments = wire.AppendBinaryArguments(nil, b.fingerprint.value)
	}
	handOverCount.Inc()
	b.handOver = handOver{parsed: b.handOver.parsed[:0]}
	b.appendStep(beginStatement, noArguments)
	b.appendStep(checks.statements[risks], arguments)
	if risks != 0 {
		// The previous client's next request waits for this result, and must not wait for the new client's statement.
		b.Output = wire.AppendMessage(b.Output, wire.Flush)
	}
	b.appendStep(resetStatement, noArguments)
	if !b.sequences.mayKeep {
		b.appendStep(discardSequencesStatement, noArguments)
	}
	if checks.code.plansHoldSettings || b.mayHoldStaleDates(checks.code, settings) {
		b.appendStep(discardPlansStatement, noArguments)
	}
	b.appendStep(settings.assignment, settings.arguments)
	if checks.fingerprint != nil && !b.fingerprint.isCurrent(checks, settings) && !settings.hasShortTimeout.Load() {
		b.appendStep(checks.fingerprint, noArguments)
		b.handOver.nextFingerprint = fingerprint{checks: checks, settings: settings}
	}
	b.appendStep(commitStatement, noArguments)
	b.handOver.settings = settings
	return nil
}

func (b *Backend) appendStep(statement *Statement, arguments []byte) {
	if b.FindPrepared(statement.Name) == nil {
		b.AppendPrepare(statement, statement.SQL, nil)
		b.handOver.parsed = append(b.handOver.parsed, statement)
	}
	b.Output = wire.AppendExecute(wire.AppendBind(b.Output, "", statement.Name, arguments), "")
	b.handOver.statementCount++
}

// ReadHandOver consumes the responses to AppendHandOver. If IsStatementError holds for its result,
// none of the later messages has run, and the caller must call AbortHandOver.
func (b *Backend) ReadHandOver() error {
	progress := &b.handOver
	for progress.completedCount < progress.statementCount {
		message, err := b.ReadMessage()
		if err != nil {
			return err
		}
		switch message.GetType() {
		case wire.CommandComplete:
			progress.completedCount++
			if progress.completedCount == checkPosition {
				b.endPreviousLease()
			}
		case wire.DataRow:
			if progress.nextFingerprint.checks != nil {
				// The fingerprint's row is the last.
				value, _, _ := wire.CutValue(message.GetBody()[2:])
				progress.nextFingerprint.value = append([]byte(nil), value...)
			}
		case wire.ParameterStatus:
			b.RecordParameter(message)
		case wire.NotificationResponse:
			b.Notifications = append(b.Notifications, message...)
		case wire.ErrorResponse:
			return wire.DecodeError(message)
		}
	}
	if progress.nextFingerprint.checks != nil {
		b.fingerprint = progress.nextFingerprint
	}
	b.defined.clientNames = b.lease.client.getDefinedNames()
	b.sequences.isInherited, b.dates = b.sequences.mayKeep, dateState{}
	b.settings, b.Notifications, b.needsHandOver, b.tenantAssignment = progress.settings, nil, false, tenantAssignment{}
	return nil
}

func (b *Backend) endPreviousLease() {
	if b.previousLease == nil {
		return
	}
	b.pool.mutex.Lock()
	defer b.pool.mutex.Unlock()
	b.previousLease.setState(leaseEnded)
	b.previousLease = nil
}

// AbortHandOver gives up the backend after the statement error cause. hasSentSync says whether the messages after the
// hand-over end with Sync. The result is cause if the new client's settings are invalid, and otherwise ErrHandOverRefused.
func (b *Backend) AbortHandOver(cause error, hasSentSync bool) error {
	if b.handOver.completedCount >= checkPosition {
		b.Discard()
		b.handOver.settings.hasShortTimeout.Store(pg.HasCode(cause, pgerrcode.QueryCanceled))
		// The previous client's statement_timeout can cancel the reset, and its functions can deallocate a step.
		if pg.HasCode(cause, pgerrcode.QueryCanceled, pgerrcode.InvalidSQLStatementName) {
			return ErrHandOverRefused
		}
		return cause
	}
	for _, statement := range b.handOver.parsed {
		b.ForgetPrepared(statement.Name)
	}
	if pg.HasCode(cause, pgerrcode.InvalidSQLStatementName) {
		b.ForgetAllPrepared()
	}
	if !hasSentSync {
		b.Output = wire.AppendMessage(b.Output, wire.Sync)
	}
	_, err := b.readUntilReady(nil)
	if err == nil && b.Status != wire.StatusIdle {
		_, err = b.Query("ROLLBACK")
	}
	if err != nil {
		b.Discard()
		return ErrHandOverRefused
	}
	if previous := b.previousLease; !b.returnToPreviousClient() && previous != nil && pg.HasCode(cause, pgerrcode.InvalidTextRepresentation) {
		// The catalog did not predict this state, so its client has gone on without it.
		previous.client.reportLostState()
	}
	return ErrHandOverRefused
}

// returnToPreviousClient closes the backend, and returns false, if that client has ended its lease.
func (b *Backend) returnToPreviousClient() bool {
	p := b.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer p.serveWaiters()
	p.deactivateBackend(b)
	if b.lease == nil {
		p.closeBackend(b)
		return false
	}
	p.recallLease(b.lease)
	return true
}

// RunHandOver makes the hand-over in a round trip of its own. After an error, the caller no longer holds the backend.
func (b *Backend) RunHandOver(settings *Settings) error {
	if err := b.AppendHandOver(settings); err != nil {
		return err
	}
	b.Output = wire.AppendMessage(b.Output, wire.Sync)
	timeout := b.startTimeout()
	err := b.Flush()
	if err == nil {
		err = b.ReadHandOver()
	}
	timeout.Stop()
	if IsStatementError(err) {
		return b.AbortHandOver(err, true)
	}
	if err == nil {
		_, err = b.readUntilReady(nil)
	}
	if err != nil {
		b.Discard()
	}
	return err
}

// newAssignment returns the step that resets what RESET ALL leaves, and assigns count settings from pairs of parameters.
func newAssignment(count int) *Statement {
	var sql strings.Builder
	sql.WriteString(`SELECT pg_catalog.num_nulls(ARRAY[pg_catalog.pg_advisory_unlock_all()::pg_catalog.text,
		pg_catalog.set_config('session_authorization', NULL, false), pg_catalog.set_config('role', NULL, false)`)
	for index := range count {
		fmt.Fprintf(&sql, ", pg_catalog.set_config(pg_catalog.convert_from($%d, 'UTF8'), pg_catalog.convert_from($%d, %s), false)", 2*index+1, 2*index+2, valueEncodingSQL)
	}
	return NewInternalStatement(sql.String() + "])")
}

// HasPinningState reports whether an idle backend holds state that cannot be rebuilt on another.
func (b *Backend) HasPinningState() (bool, error) { return b.evaluateCondition(pinningStateSQL) }

// HasSessionLock reports whether an idle backend holds an advisory lock.
func (b *Backend) HasSessionLock() (bool, error) { return b.evaluateCondition(advisoryLockSQL) }

func (b *Backend) evaluateCondition(condition string) (bool, error) {
	rows, err := b.Query("SET LOCAL statement_timeout = 0; SELECT " + condition)
	if err != nil {
		return false, fmt.Errorf("read session state: %w", err)
	}
	return rows[0][0] == "t", nil
}
