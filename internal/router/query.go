package router

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// textResultArguments are those of a Bind without parameters whose results are text.
var textResultArguments = make([]byte, 6)

// translateQuery serves Query or FunctionCall, each of which ends with an implied Sync.
func (tr *translator) translateQuery(message wire.Message) error {
	// After an error in earlier messages, the server would ignore this one.
	if err := tr.receiveResponses(); err != nil {
		return err
	}
	tr.portals.unnamed = nil
	err := tr.sendQuery(message)
	if err == nil {
		err = tr.receiveResponses()
	}
	if ignoreInterruption(err) != nil {
		return err
	}
	return tr.translateSync()
}

func (tr *translator) sendQuery(message wire.Message) error {
	if message.GetType() == discardedQuery {
		return tr.failWithoutMemory()
	}
	if message.GetType() == wire.FunctionCall {
		return tr.forwardQuery(message, classifyFunctionCall(message), "")
	}
	text, rest, ok := wire.CutString(message.GetBody())
	if !ok || len(rest) > 0 {
		return newMalformedError(wire.Query)
	}
	sql := string(text)
	if err := tr.reserveScanMemory(sql); err != nil {
		return err
	}
	statements := tr.scanStatements(sql)
	info := &statements[0]
	isAutocommit := !tr.transaction.isExplicit() && info.Kind.AccessesData() && info.Kind != sqlscan.KindStandalone
	if len(statements) > 1 || isAutocommit && (info.Kind == sqlscan.KindCopyIn || sqlscan.IsFetch(sql)) {
		return tr.sendScript(sql, statements)
	}
	if isAutocommit {
		return tr.sendAutocommitQuery(message, sql, statements)
	}
	if isLocal(info) {
		if isHandled, err := tr.executeLocally(info, sql); isHandled {
			return err
		}
	}
	if err := tr.tenants.resolveTenant(info, sql, boundParameters{}, false); err != nil {
		return err
	}
	if err := tr.forwardQuery(message, info, sql); err != nil {
		return err
	}
	if err := tr.receiveResponses(); err != nil {
		return err
	}
	tr.sendFollowUps(tr.listFollowUps(info, sql))
	return nil
}

// sendAutocommitQuery serves one statement outside a transaction block, and leaves its text unchanged for current_query().
// On PostgreSQL 18, neither a Query with one statement nor a Sync after it commits the transaction that an Execute has begun.
// On earlier versions it commits before any follow-up. So the statement uses the extended protocol if the router executes one of its own.
func (tr *translator) sendAutocommitQuery(message wire.Message, sql string, statements []sqlscan.Statement) error {
	if err := tr.checkScript(sql, statements); err != nil {
		return err
	}
	info, pendingCount := &statements[0], len(tr.pending)
	_, isBinaryCopy := tr.findBinaryCopy(info, sql)
	if !isBinaryCopy && tr.needsSimpleProtocol(info, sql) {
		return tr.sendCheckedScript(sql, statements)
	}
	if err := tr.guard.guardStatement(info, sql, false); err != nil {
		return err
	}
	isGuardExecuted := tr.guard.needsRestriction() || tr.transaction.tenant != nil && (len(tr.pending) == pendingCount || tr.pending[len(tr.pending)-1].source != originBoundGuard)
	tr.recordProgress(info, sql)
	tr.backend.Unnamed = nil
	followUps := tr.listFollowUps(info, sql)
	if !isGuardExecuted && !isBinaryCopy && len(followUps) == 0 && !tr.guard.needsImplicitCommitGuard() {
		tr.forwardStatement(message, info, sql)
		return nil
	}
	tr.describeBinaryCopy(info, sql)
	sql, query := tr.translateCatalogQuery(info, sql)
	output := wire.AppendBind(wire.AppendParse(tr.backend.Output, "", sql, nil), "", "", textResultArguments)
	tr.backend.Output = wire.AppendExecute(wire.AppendTargeted(output, wire.Describe, wire.TargetPortal, ""), "")
	for _, requestType := range []byte{wire.Parse, wire.Bind, wire.Describe, wire.Execute} {
		expected := tr.expectResponse(requestType, originClient)
		expected.isConvertedQuery, expected.catalogQuery = true, query
	}
	tr.sendFollowUps(followUps)
	tr.sendCommittingSync()
	return nil
}

// needsSimpleProtocol reports whether the extended protocol can change what info does. It drops the rows of a SELECT that a rule adds,
// such as that of pg_settings, runs deferred triggers without a current_query(), and needs values for the parameters of EXPLAIN (GENERIC_PLAN).
func (tr *translator) needsSimpleProtocol(info *sqlscan.Statement, sql string) bool {
	catalog := &tr.group.Catalog
	if info.Kind != sqlscan.KindSelect || info.Flags.Has(sqlscan.FlagWrites) {
		return info.Flags.Has(sqlscan.FlagChangesSettings) || catalog.HasRuleOrDeferrableTrigger() ||
			sqlscan.IsExplain(sql) && strings.Contains(sql, "$")
	}
	return catalog.HasRuleOrDeferrableTrigger() &&
		slices.ContainsFunc(sqlscan.ListCalledFunctions(tr.settings.maskText(sql), tr.settings.parameters.HasBackslashEscapes), catalog.HasFunction)
}

func (tr *translator) forwardQuery(message wire.Message, info *sqlscan.Statement, sql string) error {
	if err := tr.attachForStatement(info, sql); err != nil {
		return err
	}
	if err := tr.checkCalls(info, sql, nil); err != nil {
		return err
	}
	if err := tr.checkCancellation(info.Kind); err != nil {
		return err
	}
	tr.readUncommittedTypes(info)
	tr.attacher.sampleRead(info, sql, nil, noArguments)
	tr.recordExecution(info, sql)
	tr.backend.Unnamed = nil
	tr.describeBinaryCopy(info, sql)
	tr.forwardStatement(message, info, sql)
	return nil
}

// forwardStatement queues a Query with the one statement sql, or a FunctionCall.
func (tr *translator) forwardStatement(message wire.Message, info *sqlscan.Statement, sql string) {
	tr.detectDump(sql)
	sql, query := tr.translateCatalogQuery(info, sql)
	if query != nil {
		message = wire.AppendText(nil, wire.Query, sql)
	}
	tr.forwardMessage(message).catalogQuery = query
}

func classifyFunctionCall(message wire.Message) *sqlscan.Statement {
	const currvalOID, lastvalOID = 1575, 2559
	// These delimit pg_advisory_lock and its variants.
	const firstSessionLockOID, lastSessionLockOID = 2880, 2892
	info := &sqlscan.Statement{Kind: sqlscan.KindStandalone}
	if body := message.GetBody(); len(body) >= 4 {
		oid := binary.BigEndian.Uint32(body)
		if oid == currvalOID || oid == lastvalOID || oid >= wire.FirstUserOID {
			info.Flags = sqlscan.FlagReadsSequenceState
		}
		if oid >= firstSessionLockOID && oid <= lastSessionLockOID || oid >= wire.FirstUserOID {
			info.Flags |= sqlscan.FlagTakesSessionLock
		}
	}
	return info
}
