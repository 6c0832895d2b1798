package router

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// script is the text of a Query, with the router's statements if it has edits.
type script struct {
	original string
	edits    []scriptEdit
	// results has the origin of each statement, and completedCount says how many have completed.
	results        []origin
	completedCount int
	// catalogQueries has the client's catalog queries, by their index in results.
	catalogQueries map[int]*catalogQuery
	// hasWritten means that a tag has reported a written row since the last end of a transaction. hasCommitWithoutWrite means that COMMIT has found it false.
	hasWritten, hasCommitWithoutWrite bool
}

// startScript empties e for the text sql, and returns e.
func (e *script) startScript(sql string) *script {
	*e = script{original: sql, edits: e.edits[:0], results: e.results[:0]}
	return e
}

// sendScript serves a Query with several statements, or with one that differs in the extended protocol.
func (tr *translator) sendScript(sql string, statements []sqlscan.Statement) error {
	if index := slices.IndexFunc(statements[:len(statements)-1], endsTransaction); index >= 0 && tr.standby != nil {
		if !tr.mayEditScript(sql, statements) {
			return tr.refuseScript(index, "it ends a transaction on a standby")
		}
		return tr.splitStandbyScript(sql, statements[index].End)
	}
	err := tr.checkScript(sql, statements)
	if err != nil {
		if last := findLastControl(statements); last == sqlscan.KindBegin && tr.backend == nil && tr.requestAttempt.failure != nil {
			// The client's next statements must not commit by themselves.
			tr.transaction.setBlock(blockFailed)
		}
		return err
	}
	return tr.sendCheckedScript(sql, statements)
}

// sendCheckedScript is the part of sendScript that follows checkScript.
func (tr *translator) sendCheckedScript(sql string, statements []sqlscan.Statement) (err error) {
	hasPlaceholders := tr.sendPlaceholders(sql, statements)
	if tr.mayEditScript(sql, statements) {
		tr.sendEditedScript(sql, statements)
	} else {
		err = tr.runUneditedScript(sql, statements)
	}
	if !hasPlaceholders {
		return err
	}
	if err == nil {
		err = tr.receiveResponses()
	}
	if ignoreInterruption(err) != nil {
		return err
	}
	return cmp.Or(tr.recordDeallocations(statements), err)
}

// checkScript applies the script's changes of tenant, checks its statements, and attaches a backend.
func (tr *translator) checkScript(sql string, statements []sqlscan.Statement) error {
	t := &tr.transaction
	if t.isFailed() && tr.backend == nil && statements[0].Kind == sqlscan.KindRollback {
		tr.endTransaction()
	}
	isPrelude, accessesData := true, false
	for index := range statements {
		info := &statements[index]
		var err error
		switch {
		case info.Kind != sqlscan.KindSetTenant:
			err = tr.tenants.resolveTenant(info, sql[info.Start:info.End], boundParameters{}, !isPrelude)
			if err == nil {
				err = tr.checkStatement(info)
			}
		case isPrelude:
			err = tr.tenants.setTenant(info)
		default:
			t.forgetSessionTenant()
			err = tr.failStatement(newError(pgerrcode.ActiveSQLTransaction, "SET %s must precede the queries and transaction ends of its query string", sqlscan.TenantSetting))
		}
		if err != nil {
			return err
		}
		tr.tenants.trackTenant(info, sql[info.Start:info.End], t.isFailed() && index == 0)
		accessesData = accessesData || info.Kind.AccessesData()
		isPrelude = isPrelude && !accessesData && info.Kind != sqlscan.KindCommit && info.Kind != sqlscan.KindRollback && info.Kind != sqlscan.KindLock
	}
	// Only a script that is certainly one short transaction can count on being replayed.
	if mayWrite(statements, t.isReadOnly) && (t.isExplicit() || findLastControl(statements) != sqlscan.KindOther || hasCopyIn(statements)) {
		if err := tr.attacher.delayDuringCutover(); err != nil {
			return err
		}
	}
	var only *sqlscan.Statement
	if len(statements) == 1 {
		only = &statements[0]
	}
	if err := tr.attacher.delayBeforeFreeze(only); err != nil {
		return err
	}
	if index := slices.IndexFunc(statements, func(info sqlscan.Statement) bool { return info.Kind == sqlscan.KindLock }); index >= 0 && !accessesData {
		// No guard follows this LOCK in its request, so a stale route must be found before it.
		only = &statements[index]
	}
	if err := tr.attacher.attachBackend(only); err != nil {
		return err
	}
	for index := range statements {
		info := &statements[index]
		if err := tr.checkCalls(info, sql[info.Start:info.End], nil); err != nil {
			return err
		}
		tr.attacher.sampleRead(info, sql[info.Start:info.End], nil, noArguments)
	}
	if !accessesData {
		return nil
	}
	if err := tr.attacher.waitForStandby(); err != nil {
		return err
	}
	return tr.checkCancellation(sqlscan.KindOther)
}

// findLastControl returns the kind of the last statement that begins or ends a transaction, or KindOther.
func findLastControl(statements []sqlscan.Statement) sqlscan.Kind {
	last := sqlscan.KindOther
	for index := range statements {
		if kind := statements[index].Kind; kind == sqlscan.KindBegin || kind == sqlscan.KindCommit || kind == sqlscan.KindRollback {
			last = kind
		}
	}
	return last
}

// mayWrite reports whether one of statements accesses data outside a READ ONLY transaction. isReadOnly holds before the first.
func mayWrite(statements []sqlscan.Statement, isReadOnly bool) bool {
	for index := range statements {
		switch info := &statements[index]; {
		case info.Kind.AccessesData() && !isReadOnly:
			return true
		case info.Kind == sqlscan.KindCommit || info.Kind == sqlscan.KindRollback:
			isReadOnly = false
		case info.Flags.Has(sqlscan.FlagReadOnly):
			isReadOnly = true
		}
	}
	return false
}

func endsTransaction(info sqlscan.Statement) bool {
	return info.Kind == sqlscan.KindCommit || info.Kind == sqlscan.KindRollback
}

func hasCopyIn(statements []sqlscan.Statement) bool {
	return slices.ContainsFunc(statements, func(info sqlscan.Statement) bool { return info.Kind == sqlscan.KindCopyIn })
}

// recordCompletion handles the tag of the next statement.
func (e *script) recordCompletion(tag []byte) {
	e.completedCount++
	switch string(tag) {
	case "COMMIT\x00":
		e.hasWritten, e.hasCommitWithoutWrite = false, e.hasCommitWithoutWrite || !e.hasWritten
	case "ROLLBACK\x00":
		e.hasWritten = false
	default:
		e.hasWritten = e.hasWritten || writeTagPattern.Match(tag)
	}
}

// addCatalogQuery records that the next result is that of query. text replaces the statement, and has its length.
func (e *script) addCatalogQuery(info *sqlscan.Statement, text string, query *catalogQuery) {
	if e.catalogQueries == nil {
		e.catalogQueries = map[int]*catalogQuery{}
	}
	e.catalogQueries[len(e.results)] = query
	if text != e.original[info.Start:info.End] {
		e.original = e.original[:info.Start] + text + e.original[info.End:]
	}
}

func (e *script) appendQuery(output []byte) []byte {
	start, offset := len(output), 0
	output = wire.AppendMessage(output, wire.Query)
	for _, edit := range e.edits {
		output = append(append(output, e.original[offset:edit.start]...), edit.text...)
		offset = edit.end
	}
	output = append(append(output, e.original[offset:]...), 0)
	wire.Message(output[start:]).UpdateLength()
	return output
}
