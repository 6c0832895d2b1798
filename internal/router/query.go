package router

import (
	"encoding/binary"

	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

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
	// Outside a transaction block the guard must be in the text. On PostgreSQL 18, neither a Query
	// with one statement nor a Sync after it commits the transaction that an Execute has begun.
	kind := statements[0].Kind
	if len(statements) > 1 || !tr.transaction.isExplicit && kind.AccessesData() && kind != sqlscan.KindStandalone {
		return tr.sendScript(sql, statements)
	}
	info := &statements[0]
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
	tr.sendFollowUps(info, sql)
	return nil
}

func (tr *translator) forwardQuery(message wire.Message, info *sqlscan.Statement, sql string) error {
	if err := tr.admitStatement(info, sql); err != nil {
		return err
	}
	if err := tr.admitCalls(info, sql, nil); err != nil {
		return err
	}
	tr.attacher.sampleRead(info, sql, nil, noArguments)
	tr.recordExecution(info, sql)
	tr.backend.Unnamed = nil
	tr.forwardMessage(message).readsTypes = info.Flags.Has(sqlscan.FlagReadsTypes)
	return nil
}

func classifyFunctionCall(message wire.Message) *sqlscan.Statement {
	const currvalOID, lastvalOID = 1575, 2559
	info := &sqlscan.Statement{Kind: sqlscan.KindStandalone}
	if body := message.GetBody(); len(body) >= 4 {
		if oid := binary.BigEndian.Uint32(body); oid == currvalOID || oid == lastvalOID || oid >= wire.FirstUserOID {
			info.Flags = sqlscan.FlagReadsSequenceState
		}
	}
	return info
}
