package router

import (
	"bytes"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// PostgreSQL has one namespace for the statements of Parse and of PREPARE. A backend has only the latter under the client's names.

// placeholderSQL fails if it runs. Unlike a query, it takes no snapshot when it is parsed, and a failed transaction accepts it.
const placeholderSQL = `ROLLBACK TO "Cellshift: EXECUTE cannot run a statement of Parse"`

// deallocatesParsedStatement reports whether info is the DEALLOCATE of a statement that Parse has created.
func (tr *translator) deallocatesParsedStatement(info *sqlscan.Statement) bool {
	return info.Kind == sqlscan.KindDeallocate && tr.statements.named[info.Argument] != nil
}

// sendPlaceholders prepares placeholderSQL under each such name of the query string sql, so that its DEALLOCATE succeeds unedited.
func (tr *translator) sendPlaceholders(sql string, statements []sqlscan.Statement) (hasPlaceholders bool) {
	for index := range statements {
		if info := &statements[index]; tr.deallocatesParsedStatement(info) {
			output := wire.AppendTargeted(tr.backend.Output, wire.Close, wire.TargetStatement, info.Argument)
			tr.backend.Output, hasPlaceholders = wire.AppendParse(output, info.Argument, placeholderSQL, nil), true
			tr.expectResponse(wire.Close, originRouter)
			tr.expectResponse(wire.Parse, originRouter)
		}
	}
	// A string that the router refuses has completed no statement.
	tr.script.startScript(sql)
	return hasPlaceholders
}

// recordDeallocations follows the responses to a string with placeholders, and closes those that remain. No later error undoes a DEALLOCATE that has completed.
func (tr *translator) recordDeallocations(statements []sqlscan.Statement) error {
	completedCount := 0
	for _, source := range tr.script.results[:min(tr.script.completedCount, len(tr.script.results))] {
		if source == originClient {
			completedCount++
		}
	}
	var remainingNames []string
	for index := range statements {
		switch info := &statements[index]; {
		case !tr.deallocatesParsedStatement(info):
		case index < completedCount:
			tr.replaceStatement(info.Argument, nil)
		default:
			remainingNames = append(remainingNames, info.Argument)
		}
	}
	if len(remainingNames) == 0 || tr.backend == nil {
		return nil
	}
	// The string has failed, so neither Sync commits anything. The first ends the skipping of messages.
	tr.sendSync()
	for _, name := range remainingNames {
		tr.backend.Output = wire.AppendTargeted(tr.backend.Output, wire.Close, wire.TargetStatement, name)
		tr.expectResponse(wire.Close, originRouter)
	}
	tr.sendSync()
	return tr.receiveResponses()
}

// mayHaveSQLStatement reports whether the session's backend can have a statement that PREPARE has created under name, which Parse has not used.
func (tr *translator) mayHaveSQLStatement(name []byte) bool {
	return len(name) > 0 && tr.backend != nil && (tr.isPinned || tr.transaction.effects.Has(sqlscan.FlagMayPin)) &&
		tr.statements.getStatement(name) == nil && !bytes.HasPrefix(name, []byte(pool.StatementPrefix))
}

// newSQLStatement stands for such a statement. The router treats it like its EXECUTE.
func (tr *translator) newSQLStatement(name []byte) *statement {
	text := tr.findStatementText([]byte("EXECUTE " + pgx.Identifier{string(name)}.Sanitize()))
	return &statement{Statement: pool.Statement{Name: string(name), SQL: text.sql}, info: &text.info, isFromSQL: true}
}
