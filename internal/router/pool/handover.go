package pool

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
)

const (
	// checkPosition is the number of statements of a hand-over up to and including its check.
	checkPosition = 2
	// resetRolesSQL resets the two settings that RESET ALL leaves.
	resetRolesSQL = "pg_catalog.set_config('session_authorization', NULL, false), pg_catalog.set_config('role', NULL, false)"
)

// ErrHandOverRefused reports that a backend could not pass to its new client, which should ask for another.
var ErrHandOverRefused = errors.New("the backend has state of its previous client")

var (
	noArguments = wire.AppendBinaryArguments(nil)

	beginStatement        = NewInternalStatement("BEGIN ISOLATION LEVEL READ COMMITTED")
	resetStatement        = NewInternalStatement("RESET ALL")
	resetRolesStatement   = newCallStatement(resetRolesSQL)
	closeCursorsStatement = NewInternalStatement("CLOSE ALL")
	discardPlansStatement = NewInternalStatement("DISCARD PLANS")
	commitStatement       = NewInternalStatement("COMMIT")
)

// newCheckStatement returns a statement that fails if the previous client has left state that it has not
// recorded. Its first parameter is that of formatPinningCondition. With RiskSettings, the third is the expected result of fingerprintSQL.
// Otherwise it resets what RESET ALL leaves, and seeds random() with the second, since the server shows no sign of a client's seed.
func newCheckStatement(risks cellcode.Risks, fingerprintSQL string) *Statement {
	condition := formatPinningCondition(risks)
	if risks&cellcode.RiskSettings != 0 {
		condition += " OR (" + fingerprintSQL + ") OPERATOR(pg_catalog.<>) $3"
	}
	// Plain SQL has no RAISE. The cast fails with a message that explains the entry in the server's log.
	return newCallStatement("(CASE WHEN "+condition+" THEN 'Cellshift: this session stays with its client' END)::pg_catalog.int4", "pg_catalog.setseed($2)",
		"pg_catalog.pg_advisory_unlock_all()", resetRolesSQL)
}

// newCallStatement evaluates expressions in their order, and returns no row.
func newCallStatement(expressions ...string) *Statement {
	return NewInternalStatement("SELECT WHERE pg_catalog.num_nulls(" + strings.Join(expressions, ", ") + ") IS NULL")
}

// newSeed returns a float8 in binary format. setseed distinguishes the multiples of 2^-52 between -1 and 1, and each is equally likely.
func newSeed() []byte {
	seed := make([]byte, 8)
	_, _ = rand.Read(seed) // It never fails.
	binary.BigEndian.PutUint64(seed, math.Float64bits(float64(int64(binary.BigEndian.Uint64(seed))>>11)/(1<<52)))
	return seed
}

// handOver is the progress of the statements that pass a backend to another client.
type handOver struct {
	statementCount, completedCount int
	// versionPosition is zero, or the number of statements before schemaVersionStatement, which was queued when parseCount was versionCount.
	versionPosition int
	versionCount    uint64
	// parsed are the statements that the backend lacks if the hand-over fails.
	parsed []*Statement
	// previousLocks is what the backend still has if the check fails.
	previousLocks sessionLocks
	// The backend has these if the hand-over succeeds.
	settings        *Settings
	nextFingerprint fingerprint
}

// NeedsHandOver reports that the backend has not been reset for the client that holds it.
func (b *Backend) NeedsHandOver() bool { return b.needsHandOver }

// HasLoginState reports that no hand-over has yet removed what the login triggers have left on the backend.
func (b *Backend) HasLoginState() bool { return !b.isHandedOver }

// AppendHandOver queues one transaction that checks the backend for state of the previous client, resets it and applies
// settings. The new client's messages must follow with no Sync in between: the server then skips them if the
// hand-over fails, and their own failure cannot undo it. After ErrHandOverRefused, the caller no longer holds the backend.
func (b *Backend) AppendHandOver(settings *Settings) error {
	checks := b.pool.catalog.getChecks()
	var risks cellcode.Risks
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
	values := [][]byte{binary.BigEndian.AppendUint64(nil, uint64(b.locks.getVersion())), newSeed()}
	if risks&cellcode.RiskSettings != 0 {
		if !b.fingerprint.isCurrent(checks, b.settings) {
			b.returnToPreviousClient()
			return ErrHandOverRefused
		}
		values = append(values, b.fingerprint.value)
	}
	handOverCount.Inc()
	checkedRisks := risks
	if b.locks.getVersion() == int64(cellcode.UnknownVersion) {
		checkedRisks |= cellcode.RiskStatementOrCursor
	}
	// The new client records its statements before the result of the check arrives.
	b.handOver, b.locks = handOver{parsed: b.handOver.parsed[:0], previousLocks: b.locks}, sessionLocks{}
	b.appendStep(beginStatement, noArguments)
	// A new backend has no state but that of the login triggers, which its first client must get.
	keepsLoginState := !b.isHandedOver && b.GetGroup().loginTriggers.mayExist()
	if keepsLoginState {
		b.appendStep(resetRolesStatement, noArguments)
	} else {
		b.appendStep(checks.statements[checkedRisks], wire.AppendBinaryArguments(nil, values...))
	}
	if risks != 0 {
		// The previous client's next request waits for this result, and must not wait for the new client's statement.
		b.Output = wire.AppendMessage(b.Output, wire.Flush)
	}
	b.appendStep(resetStatement, noArguments)
	if checkedRisks&cellcode.RiskStatementOrCursor == 0 && !keepsLoginState {
		// The search for a cursor costs four times as much. A client whose cursor is closed gets an error from its next FETCH.
		b.appendStep(closeCursorsStatement, noArguments)
	}
	if !b.sequences.mayKeep {
		b.appendStep(discardSequencesStatement, noArguments)
	}
	if checks.code.PlansHoldSettings || b.mayHoldStaleDates(checks.code, settings) {
		b.appendStep(discardPlansStatement, noArguments)
	}
	if b.needsSchemaVersion() {
		b.handOver.versionPosition, b.handOver.versionCount = b.handOver.statementCount, parseCount.Load()
		b.appendStep(schemaVersionStatement, noArguments)
	}
	if settings.assignment != nil {
		b.appendStep(settings.assignment, settings.arguments)
	}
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
			if value, _, _ := wire.CutValue(message.GetBody()[2:]); progress.completedCount == progress.versionPosition {
				b.unchanged.recordVersion(value, progress.versionCount)
			} else {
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
	b.isHandedOver = true
	b.defined.recordClient(b.lease.client, progress.settings)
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
	// The check can have found a lock, so the next one must not rest on another read.
	b.locks = b.handOver.previousLocks
	b.locks.idleXmax = 0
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
	p.deactivateBackend(b, time.Now())
	if b.lease == nil {
		p.closeBackend(b)
		return false
	}
	b.lease.hasFailedCheck = true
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

// assignmentForm describes the parameters of a statement of newAssignment.
type assignmentForm struct {
	settingCount int
	// isASCII means that no name or value depends on the client's encoding.
	isASCII bool
}

// newAssignment returns the step that assigns settings from pairs of parameters.
func newAssignment(form assignmentForm) *Statement {
	template := "pg_catalog.set_config($%d, $%d, false)"
	if !form.isASCII {
		template = "pg_catalog.set_config(pg_catalog.convert_from($%d, 'UTF8'), pg_catalog.convert_from($%d, " + valueEncodingSQL + "), false)"
	}
	var calls []string
	for index := range form.settingCount {
		calls = append(calls, fmt.Sprintf(template, 2*index+1, 2*index+2))
	}
	// A function takes at most 100 arguments.
	return newCallStatement("ARRAY[" + strings.Join(calls, ", ") + "]")
}
