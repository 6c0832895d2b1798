package router

import (
	"encoding/binary"
	"slices"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

var (
	parseCompleteReply = wire.AppendMessage(nil, wire.ParseComplete)
	bindCompleteReply  = wire.AppendMessage(nil, wire.BindComplete)
	closeCompleteReply = wire.AppendMessage(nil, wire.CloseComplete)
	noDataReply        = wire.AppendMessage(nil, wire.NoData)
	noParametersReply  = wire.AppendMessage(nil, wire.ParameterDescription, 0, 0)
)

// cursorStatement stands for a portal that Bind did not create, such as an SQL cursor.
var cursorStatement = &statement{info: &sqlscan.Statement{}}

func (tr *translator) translateParse(message wire.Message) error {
	name, rest, _ := wire.CutString(message.GetBody())
	sql, rest, ok := wire.CutString(rest)
	if !ok || len(rest) < 2 || len(rest) != 2+4*int(binary.BigEndian.Uint16(rest)) {
		return newMalformedError(wire.Parse)
	}
	var parameterTypes []uint32
	for rest = rest[2:]; len(rest) > 0; rest = rest[4:] {
		parameterTypes = append(parameterTypes, binary.BigEndian.Uint32(rest))
	}
	if len(name) > 0 {
		if err := tr.checkStatementsSize(); err != nil {
			return err
		}
	}
	parsed := tr.newStatement(sql, parameterTypes, len(name) > 0)
	if err := tr.checkPreparation(parsed); err != nil {
		return err
	}
	switch {
	case len(name) > 0 && tr.statements.getStatement(name) != nil:
		if !isLocal(parsed.info) {
			// The server reports an error in the text first.
			tr.sendParse(parsed, originRouter)
		}
		return tr.failStatement(newError(pgerrcode.DuplicatePreparedStatement, "prepared statement %q already exists", name))
	case isLocal(parsed.info):
		tr.queueReply(parseCompleteReply)
	default:
		tr.sendParse(parsed, originClient)
	}
	tr.replaceStatement(string(name), parsed)
	return nil
}

// checkPreparation attaches a backend if the statement needs one, and otherwise applies the server's rule for failed transactions.
func (tr *translator) checkPreparation(target *statement) error {
	switch kind := target.info.Kind; {
	case !isLocal(target.info):
		return tr.attachForDescription(target)
	case tr.transaction.isFailed() && kind != sqlscan.KindCommit && kind != sqlscan.KindRollback:
		return tr.requireUsableTransaction()
	default:
		return nil
	}
}

// attachForDescription attaches a backend for Parse or Describe, which access no data and may therefore run on any cell.
func (tr *translator) attachForDescription(target *statement) error {
	if t := &tr.transaction; !t.isStarted() {
		// The comment selects the cell, but names the tenant only when the statement runs.
		named := t.namedTenant
		err := tr.tenants.applyTenantComment(target.info, false)
		t.namedTenant = named
		if err != nil {
			return err
		}
	}
	tr.recordNullableSettings(target.info, target.SQL)
	tr.attacher.isDescribingTenantCall = len(target.info.SetConfigCalls) > 0 && target.info.Kind == sqlscan.KindSelect && !target.info.Flags.Has(sqlscan.FlagConditional)
	defer func() { tr.attacher.isDescribingTenantCall = false }()
	return tr.attacher.attachBackend(target.info)
}

func (tr *translator) findStatement(name []byte) (*statement, error) {
	if found := tr.statements.getStatement(name); found != nil {
		return found, nil
	}
	if tr.mayHaveSQLStatement(name) {
		return tr.newSQLStatement(name), nil
	}
	return nil, tr.failStatement(newError(pgerrcode.InvalidSQLStatementName, "prepared statement %q does not exist", name))
}

func (tr *translator) translateBind(message wire.Message) error {
	portal, rest, _ := wire.CutString(message.GetBody())
	name, arguments, ok := wire.CutString(rest)
	if !ok {
		return newMalformedError(wire.Bind)
	}
	bound, err := tr.findStatement(name)
	if err != nil {
		return err
	}
	if isLocal(bound.info) {
		if err := tr.checkPreparation(bound); err != nil {
			return err
		}
		tr.portals.setStatement(string(portal), bound)
		tr.queueReply(bindCompleteReply)
		return nil
	}
	if len(portal) == 0 {
		tr.portals.unnamed = nil
	}
	if err := tr.tenants.resolveTenant(bound.info, bound.SQL, boundParameters{bound.ParameterTypes, arguments}, false); err != nil {
		return err
	}
	// Bind takes the statement's snapshot, so the guard must precede it.
	if err := tr.attachForStatement(bound.info, bound.SQL); err != nil {
		return err
	}
	if tr.requestAttempt.hasDataStatement && bound.info.Kind.AccessesData() {
		tr.cancel.hasSeveralStatements.Store(true)
	}
	if err := tr.checkCalls(bound.info, bound.SQL, arguments); err != nil {
		return err
	}
	if err := tr.ensurePrepared(bound); err != nil {
		return err
	}
	if err := tr.checkCancellation(bound.info.Kind); err != nil {
		return err
	}
	tr.readUncommittedTypes(bound.info)
	tr.attacher.sampleRead(bound.info, bound.SQL, bound.ParameterTypes, arguments)
	if bound.catalogQuery != nil {
		arguments = tr.types.translateArguments(arguments)
	}
	if formats := wire.FindResultFormats(arguments); len(portal) == 0 && !slices.Equal(formats, bound.resultFormats) {
		bound.resultFormats = slices.Clone(formats)
	}
	tr.backend.Output = wire.AppendBind(tr.backend.Output, portal, bound.Name, arguments)
	tr.expectResponse(wire.Bind, originClient)
	tr.portals.setStatement(string(portal), bound)
	return nil
}

func (tr *translator) findPortal(name []byte) *statement {
	if bound := tr.portals.getStatement(name); bound != nil {
		return bound
	}
	return cursorStatement
}

func cutTarget(message wire.Message) (target byte, name []byte, err error) {
	body := message.GetBody()
	if len(body) > 0 && (body[0] == wire.TargetPortal || body[0] == wire.TargetStatement) {
		if name, rest, ok := wire.CutString(body[1:]); ok && len(rest) == 0 {
			return body[0], name, nil
		}
	}
	return 0, nil, newMalformedError(message.GetType())
}

func (tr *translator) translateDescribe(message wire.Message) error {
	target, name, err := cutTarget(message)
	if err != nil {
		return err
	}
	described := tr.findPortal(name)
	if target == wire.TargetStatement {
		described, err = tr.findStatement(name)
		if err != nil {
			return err
		}
	}
	if isLocal(described.info) {
		if target == wire.TargetStatement {
			tr.queueReply(noParametersReply)
		}
		tr.queueReply(noDataReply)
		return nil
	}
	if err := tr.attachForDescription(described); err != nil {
		return err
	}
	if described != cursorStatement {
		described.isDescribed = true
	}
	if target == wire.TargetPortal {
		tr.forwardMessage(message).statement = tr.portals.getStatement(name)
		return nil
	}
	if err := tr.ensurePrepared(described); err != nil {
		return err
	}
	tr.backend.Output = wire.AppendTargeted(tr.backend.Output, wire.Describe, wire.TargetStatement, described.Name)
	description := tr.expectResponse(wire.Describe, originClient)
	description.statement = described
	if described.Name == "" && described.Signature == 0 {
		// The client's Bind can reach another backend.
		description.prepared = &pool.Prepared{}
	}
	return nil
}

func (tr *translator) translateExecute(message wire.Message) error {
	portal, rest, ok := wire.CutString(message.GetBody())
	if !ok || len(rest) != 4 {
		return newMalformedError(wire.Execute)
	}
	executed := tr.findPortal(portal)
	info := executed.info
	if isLocal(info) {
		return tr.executeLocalPortal(executed)
	}
	// The portal can be from an earlier round.
	if tr.backend == nil || info.Kind.AccessesData() && !tr.requestAttempt.isGuarded {
		if err := tr.attachForStatement(info, executed.SQL); err != nil {
			return err
		}
	}
	tr.recordExecution(info, executed.SQL)
	if executed == tr.statements.unnamed {
		executed.hasRun = true
	}
	tr.describeBinaryCopy(info, executed.SQL)
	tr.sendExecute(message, portal, executed)
	switch {
	case info.Kind == sqlscan.KindCopyIn:
		return tr.receiveCopyResponses()
	case info.Flags.Has(sqlscan.FlagDeallocatesAll):
		// Later messages must be translated with the knowledge of which statements remain.
		if err := tr.receiveResponses(); err != nil {
			return err
		}
	}
	tr.sendFollowUps(tr.listFollowUps(info, executed.SQL))
	if isDiscardAll(info) {
		// The reset has committed, so a later error of the pipeline must not undo the restoration.
		tr.sendSync()
		return tr.receiveResponses()
	}
	return nil
}

// sendExecute queues a client's Execute, after a Describe if the translation of its rows needs one.
func (tr *translator) sendExecute(message wire.Message, portal []byte, executed *statement) {
	if len(portal) == 0 && (executed.isDescribed || executed.catalogQuery == nil && len(executed.resultFormats) <= 2) {
		execution := tr.forwardMessage(message)
		execution.statement, execution.resultFormats = executed, executed.resultFormats
		return
	}
	tr.backend.Output = wire.AppendTargeted(tr.backend.Output, wire.Describe, wire.TargetPortal, string(portal))
	tr.expectResponse(wire.Describe, originRouter).catalogQuery = executed.catalogQuery
	tr.forwardMessage(message)
}

func (tr *translator) executeLocalPortal(executed *statement) error {
	if isHandled, err := tr.executeLocally(executed.info, executed.SQL); isHandled {
		return err
	}
	if err := tr.attachForStatement(executed.info, executed.SQL); err != nil {
		return err
	}
	tr.recordExecution(executed.info, executed.SQL)
	tr.sendInternal(tr.settings.newInternalStatement(executed.SQL), noArguments, originClient)
	return nil
}

func (tr *translator) translateClose(message wire.Message) error {
	target, name, err := cutTarget(message)
	switch {
	case err != nil:
		return err
	case target == wire.TargetStatement && tr.mayHaveSQLStatement(name):
		tr.transaction.effects |= sqlscan.FlagMayUnpin
		tr.forwardMessage(message)
	case target == wire.TargetStatement:
		// Backends keep the statement for other clients.
		tr.queueReply(closeCompleteReply)
		tr.replaceStatement(string(name), nil)
	case tr.backend == nil:
		tr.queueReply(closeCompleteReply)
		tr.portals.setStatement(string(name), nil)
	default:
		tr.forwardMessage(message)
		tr.portals.setStatement(string(name), nil)
	}
	return nil
}
