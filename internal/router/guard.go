package router

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

const (
	// internalPortal is used while the client's unnamed portal must survive.
	internalPortal = "cellshift"

	// guardFormat takes the tenant key and the longest wait for a freeze in milliseconds.
	// It also lets the application's SQL read the tenant's setting.
	guardFormat = "SELECT cellshift.check_owner(%[1]s, %[2]s), pg_catalog.set_config('" + sqlscan.TenantSetting + "', %[1]s, true)"
	// encodedKeySQL is independent of the client's encoding. ASCII keys avoid its cost.
	encodedKeySQL = "pg_catalog.convert_from($1, 'UTF8')"
)

var (
	noArguments = wire.AppendBinaryArguments(nil)

	guardStatement        = pool.NewInternalStatement(fmt.Sprintf(guardFormat, "$1", "$2"))
	encodedGuardStatement = pool.NewInternalStatement(fmt.Sprintf(guardFormat, encodedKeySQL, "$2"))
	// sessionGuardStatement runs in its own transaction, so its settings have session scope.
	sessionGuardStatement = pool.NewInternalStatement(fmt.Sprintf(`SELECT cellshift.check_owner(%[1]s),
		pg_catalog.set_config('%[2]s', %[1]s, false), pg_catalog.set_config('cellshift.checked_tenant', %[1]s, false),
		pg_catalog.set_config('cellshift.max_wait_ms', $2::integer::pg_catalog.text, false)`,
		encodedKeySQL, sqlscan.TenantSetting))
	// failingStatement aborts the backend's transaction when the router itself fails a statement.
	failingStatement = pool.NewInternalStatement("the Cellshift router failed a statement")
)

// admitStatement attaches a backend for one statement, and sends the guard if the statement needs it.
func (s *session) admitStatement(info *sqlscan.Statement) error {
	t := &s.transaction
	if err := s.checkStatement(info); err != nil {
		return err
	}
	if s.backend != nil && !s.round.isGuarded && s.needsCommitGuard(info) {
		s.sendCommitGuard()
	}
	if !info.Kind.AccessesData() && info.Kind != sqlscan.KindLock {
		return s.attachBackend(info)
	}
	// These cannot be replayed after they have begun.
	isIrreversible := info.Kind == sqlscan.KindCopyIn || info.Kind == sqlscan.KindStandalone && !t.isExplicit
	if isIrreversible || t.isExplicit && !t.isReadOnly {
		if err := s.holdDuringCutover(); err != nil {
			return err
		}
	} else if err := s.holdBeforeFreeze(info); err != nil {
		return err
	}
	if err := s.attachBackend(info); err != nil {
		return err
	}
	if err := s.waitForStandby(); err != nil {
		return err
	}
	switch {
	case t.tenant == nil || info.Kind == sqlscan.KindLock:
	case isIrreversible && info.Kind == sqlscan.KindStandalone && !t.isStarted && len(t.prelude) == 0:
		if err := s.runSessionGuard(); err != nil {
			return err
		}
	case !s.round.isGuarded || isIrreversible:
		statement := guardStatement
		if !isASCII(string(t.tenant.Key)) {
			statement = encodedGuardStatement
		}
		s.sendLockProbe()
		s.sendGuard(statement, !isIrreversible && !s.round.mayCommit)
	}
	if t.isStarted = true; isIrreversible && info.Kind == sqlscan.KindStandalone {
		s.round.hasCommitted, s.round.isReplayable = true, false
	}
	return nil
}

// checkStatement fails a statement that the router cannot serve correctly, and records the effects of any other.
func (s *session) checkStatement(info *sqlscan.Statement) error {
	mayPin := info.Flags.Has(sqlscan.FlagMayPin | sqlscan.FlagHidesSettingName)
	switch {
	case s.isRestricted() && (mayPin || info.Kind == sqlscan.KindLock || info.Kind.AccessesData() && info.Kind != sqlscan.KindSelect):
		return s.failStatement(newNoTenantError())
	case mayPin && s.standby != nil:
		return s.failStatement(newError(pgerrcode.ReadOnlySQLTransaction, "cannot create session state in a transaction that runs on a standby"))
	}
	s.transaction.effects |= info.Flags
	s.round.hasLastingValue = s.round.hasLastingValue || info.Flags.Has(sqlscan.FlagLocal|sqlscan.FlagChangesSettings|sqlscan.FlagReadsTransactionTime)
	s.addCustomSettings(info.CustomSettings)
	s.router.pools.SettingNames.AddNames(info.ReadSettings)
	return nil
}

// getMaxWaitMilliseconds is zero if a refused write can wait in the router, where it holds no backend.
func (s *session) getMaxWaitMilliseconds(canReplay bool) int64 {
	if canReplay && s.round.isReplayable {
		return 0
	}
	return max(0, s.getRemainingWait().Milliseconds())
}

// sendGuard queues the guard without Sync: it shares the next statement's transaction, and its failure skips that statement.
func (s *session) sendGuard(statement *pool.Statement, canReplay bool) {
	var maxWait [4]byte
	binary.BigEndian.PutUint32(maxWait[:], uint32(s.getMaxWaitMilliseconds(canReplay)))
	s.guardArguments = wire.AppendBinaryArguments(s.guardArguments[:0], []byte(s.transaction.tenant.Key), maxWait[:])
	s.sendInternal(statement, s.guardArguments, originGuard)
	s.round.isGuarded, s.round.hasSentGuard = true, true
}

// runSessionGuard guards a statement that must be the first of its transaction. It waits for the result.
func (s *session) runSessionGuard() error {
	s.sendGuard(sessionGuardStatement, false)
	s.sendSync()
	s.transaction.effects |= sqlscan.FlagChangesSettings
	return s.receiveResponses()
}

// formatGuard returns the guard as a statement for a script.
func (s *session) formatGuard(statements []sqlscan.Statement, canReplay bool) string {
	s.round.hasSentGuard = true
	key, maxWait := string(s.transaction.tenant.Key), strconv.FormatInt(s.getMaxWaitMilliseconds(canReplay), 10)
	// An earlier statement of the script could deallocate the prepared guard.
	if len(statements) > 1 || !isASCII(key) {
		return fmt.Sprintf(guardFormat, pool.EncodeText(key), maxWait) + ";"
	}
	if s.backend.FindPrepared(guardStatement.Name) == nil {
		s.sendPrepare(guardStatement, nil, originRouter)
	}
	return `EXECUTE "` + guardStatement.Name + `"(` + pg.QuoteLiteral(key) + ", " + maxWait + "); "
}

// recordGuardSuccess also teaches the cache an owner that was found by a refusal's hint.
func (s *session) recordGuardSuccess() {
	s.round.hasPassedGuard = true
	if owner := s.group.Address.Name; s.route != nil && owner != s.route.Cell {
		s.transaction.tenant.Redirect(s.route, owner)
	}
}

// sendInternal queues a statement that the client did not bind. With originClient, the client sees its result.
func (s *session) sendInternal(statement *pool.Statement, arguments []byte, source origin) {
	hidden := source
	if source == originClient {
		hidden = originRouter
	}
	if s.backend.FindPrepared(statement.Name) == nil {
		s.sendPrepare(statement, nil, hidden)
	}
	portal := ""
	if bound := s.portals.unnamed; bound != nil && !isLocal(bound.info) {
		portal = internalPortal
	}
	s.backend.Output = wire.AppendExecute(wire.AppendBind(s.backend.Output, portal, statement.Name, arguments), portal)
	s.expectResponse(wire.Bind, hidden)
	s.expectResponse(wire.Execute, source)
	if portal != "" {
		s.backend.Output = wire.AppendTargeted(s.backend.Output, wire.Close, wire.TargetPortal, portal)
		s.expectResponse(wire.Close, originRouter)
	}
}

// failStatement reports an error of the router's own, after the responses to earlier messages.
func (s *session) failStatement(failure *pgconn.PgError) error {
	if s.backend != nil {
		s.sendPrepare(failingStatement, nil, originRouter)
		s.pending[len(s.pending)-1].replacement = failure
		return s.receiveResponses()
	}
	s.transaction.isFailed = s.transaction.isExplicit
	s.recordFailure(failure)
	s.client.Output = wire.AppendError(s.client.Output, failure)
	return errInterrupted
}

func (s *session) recordFailure(failure *pgconn.PgError) {
	s.round.failure, s.round.isReplayable = failure, false
	s.transaction.isSkipping, s.transaction.isAborted, s.transaction.isStarted = true, true, true
}

func isASCII(text string) bool {
	for index := range len(text) {
		if text[index] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}
