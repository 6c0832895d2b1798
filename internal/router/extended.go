package router

import (
	"encoding/binary"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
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

func (s *session) translateParse(message wire.Message) error {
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
		if err := s.checkStatementsSize(); err != nil {
			return err
		}
	}
	parsed := s.newStatement(sql, parameterTypes, len(name) > 0)
	if err := s.admitPreparation(parsed); err != nil {
		return err
	}
	switch {
	case len(name) > 0 && s.statements.getStatement(name) != nil:
		if !isLocal(parsed.info) {
			// The server reports an error in the text first.
			s.sendParse(parsed, originRouter)
		}
		return s.failStatement(newError(pgerrcode.DuplicatePreparedStatement, "prepared statement %q already exists", name))
	case isLocal(parsed.info):
		s.queueReply(parseCompleteReply)
	default:
		s.sendParse(parsed, originClient)
	}
	s.replaceStatement(string(name), parsed)
	return nil
}

// admitPreparation attaches a backend if the statement needs one, and otherwise applies the server's rule for failed transactions.
func (s *session) admitPreparation(target *statement) error {
	switch kind := target.info.Kind; {
	case !isLocal(target.info):
		return s.attachForDescription(target)
	case s.transaction.isFailed && kind != sqlscan.KindCommit && kind != sqlscan.KindRollback:
		return s.requireUsableTransaction()
	default:
		return nil
	}
}

// attachForDescription attaches a backend for Parse or Describe, which access no data and may therefore run on any cell.
func (s *session) attachForDescription(target *statement) error {
	if t := &s.transaction; !t.isStarted {
		// The comment selects the cell, but names the tenant only when the statement runs.
		named := t.namedTenant
		err := s.applyTenantComment(target.info, false)
		t.namedTenant = named
		if err != nil {
			return err
		}
	}
	return s.attachBackend(target.info)
}

func (s *session) findStatement(name []byte) (*statement, error) {
	if found := s.statements.getStatement(name); found != nil {
		return found, nil
	}
	return nil, s.failStatement(newError(pgerrcode.InvalidSQLStatementName, "prepared statement %q does not exist", name))
}

func (s *session) translateBind(message wire.Message) error {
	portal, rest, _ := wire.CutString(message.GetBody())
	name, arguments, ok := wire.CutString(rest)
	if !ok {
		return newMalformedError(wire.Bind)
	}
	bound, err := s.findStatement(name)
	if err != nil {
		return err
	}
	if isLocal(bound.info) {
		if err := s.admitPreparation(bound); err != nil {
			return err
		}
		s.portals.setStatement(string(portal), bound)
		s.queueReply(bindCompleteReply)
		return nil
	}
	if len(portal) == 0 {
		s.portals.unnamed = nil
	}
	if err := s.resolveTenant(bound.info, bound.SQL, arguments, false); err != nil {
		return err
	}
	// Bind takes the statement's snapshot, so the guard must precede it.
	if err := s.admitStatement(bound.info, bound.SQL); err != nil {
		return err
	}
	if err := s.admitCalls(bound.info, bound.SQL, arguments); err != nil {
		return err
	}
	if err := s.ensurePrepared(bound); err != nil {
		return err
	}
	s.sampleRead(bound.info, bound.SQL, bound.ParameterTypes, arguments)
	s.backend.Output = wire.AppendBind(s.backend.Output, portal, bound.Name, arguments)
	s.expectResponse(wire.Bind, originClient)
	s.portals.setStatement(string(portal), bound)
	return nil
}

func (s *session) findPortal(name []byte) *statement {
	if bound := s.portals.getStatement(name); bound != nil {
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

func (s *session) translateDescribe(message wire.Message) error {
	target, name, err := cutTarget(message)
	if err != nil {
		return err
	}
	described := s.findPortal(name)
	if target == wire.TargetStatement {
		described, err = s.findStatement(name)
		if err != nil {
			return err
		}
	}
	if isLocal(described.info) {
		if target == wire.TargetStatement {
			s.queueReply(noParametersReply)
		}
		s.queueReply(noDataReply)
		return nil
	}
	if err := s.attachForDescription(described); err != nil {
		return err
	}
	if target == wire.TargetPortal {
		s.forwardMessage(message).statement = s.portals.getStatement(name)
		return nil
	}
	if err := s.ensurePrepared(described); err != nil {
		return err
	}
	s.backend.Output = wire.AppendTargeted(s.backend.Output, wire.Describe, wire.TargetStatement, described.Name)
	s.expectResponse(wire.Describe, originClient).statement = described
	return nil
}

func (s *session) translateExecute(message wire.Message) error {
	portal, rest, ok := wire.CutString(message.GetBody())
	if !ok || len(rest) != 4 {
		return newMalformedError(wire.Execute)
	}
	executed := s.findPortal(portal)
	info := executed.info
	if isLocal(info) {
		return s.executeLocalPortal(executed)
	}
	// The portal can be from an earlier round.
	if s.backend == nil || info.Kind.AccessesData() && !s.round.isGuarded {
		if err := s.admitStatement(info, executed.SQL); err != nil {
			return err
		}
	}
	s.recordExecution(info, executed.SQL)
	if executed == s.statements.unnamed {
		executed.hasRun = true
	}
	execution := s.forwardMessage(message)
	execution.statement, execution.readsTypes = executed, info.Flags.Has(sqlscan.FlagReadsTypes)
	switch {
	case info.Kind == sqlscan.KindCopyIn:
		return s.receiveCopyResponses()
	case info.Flags.Has(sqlscan.FlagDeallocatesAll):
		// Later messages must be translated with the knowledge of which statements remain.
		if err := s.receiveResponses(); err != nil {
			return err
		}
	}
	s.restoreStartupSettings(info, executed.SQL)
	return nil
}

func (s *session) executeLocalPortal(executed *statement) error {
	if isHandled, err := s.executeLocally(executed.info, executed.SQL); isHandled {
		return err
	}
	if err := s.admitStatement(executed.info, executed.SQL); err != nil {
		return err
	}
	s.recordExecution(executed.info, executed.SQL)
	s.sendInternal(s.settings.newInternalStatement(executed.SQL), noArguments, originClient)
	return nil
}

func (s *session) translateClose(message wire.Message) error {
	target, name, err := cutTarget(message)
	switch {
	case err != nil:
		return err
	case target == wire.TargetStatement:
		// Backends keep the statement for other clients.
		s.queueReply(closeCompleteReply)
		s.replaceStatement(string(name), nil)
	case s.backend == nil:
		s.queueReply(closeCompleteReply)
		s.portals.setStatement(string(name), nil)
	default:
		s.forwardMessage(message)
		s.portals.setStatement(string(name), nil)
	}
	return nil
}
