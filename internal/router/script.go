package router

import (
	"slices"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// tenantPlaceholderSQL replaces SET cellshift.tenant in a text with several statements, to give it a response.
const tenantPlaceholderSQL = "SET LOCAL " + sqlscan.TenantSetting + " = ''"

// implicitBlockSQL takes no snapshot. It gives an implicit transaction block to the only statement that remains of a split string.
const implicitBlockSQL = "SHOW transaction_isolation;"

// script is the text of a Query with the router's statements inserted.
type script struct {
	original string
	edits    []scriptEdit
	// results has the origin of each statement, and completedCount says how many have completed.
	results        []origin
	completedCount int
	// catalogQueries has the client's catalog queries, by their index in results.
	catalogQueries map[int]*catalogQuery
}

type scriptEdit struct {
	start, end int
	text       string
}

// sendScript sends a Query with a guard in its text for each transaction. The guard follows
// BEGIN and SET, because those must precede the transaction's first snapshot.
func (tr *translator) sendScript(sql string, statements []sqlscan.Statement) error {
	if index := slices.IndexFunc(statements[:len(statements)-1], endsTransaction); index >= 0 && tr.standby != nil {
		return tr.splitStandbyScript(sql, statements[index].End)
	}
	err := tr.admitScript(sql, statements)
	if err != nil {
		if last := findLastControl(statements); last == sqlscan.KindBegin && tr.backend == nil && tr.round.failure != nil {
			// The client's next statements must not commit by themselves.
			tr.transaction.isExplicit, tr.transaction.isFailed = true, true
		}
		return err
	}
	tr.sendAdmittedScript(sql, statements)
	return nil
}

// sendAdmittedScript is the part of sendScript that follows admitScript.
func (tr *translator) sendAdmittedScript(sql string, statements []sqlscan.Statement) {
	needsProbe := tr.transaction.isExplicit && !tr.transaction.isFailed && tr.guard.needsReplayProbe()
	edited := &tr.script
	*edited = script{original: sql, edits: edited.edits[:0], results: edited.results[:0]}
	needsGuard, canReplay := tr.transaction.tenant != nil, !hasCopyIn(statements)
	if needsGuard && len(statements) == 1 && canReplay && tr.guard.trySendBoundGuard(&statements[0], sql) {
		needsGuard = false
	}
	if len(statements) == 1 && statements[0].Kind == sqlscan.KindLock {
		edited.insertStatement(statements[0].Start, implicitBlockSQL, originRouter)
	}
	for index := range statements {
		info := &statements[index]
		if needsGuard && info.Kind.AccessesData() {
			if needsProbe {
				edited.insertStatement(info.Start, replayProbeStatement.SQL+";", originReplayProbe)
			}
			needsGuard, needsProbe = false, false
			edited.insertStatement(info.Start, tr.guard.formatGuard(canReplay), originGuard)
		}
		if guard := tr.findFreezeGuard(info, sql[info.Start:info.End]); guard != "" {
			edited.insertStatement(info.Start, tr.guard.formatInlineGuard(guard, 0), originGuard)
		}
		if guard := tr.guard.findCommitGuard(info, !needsGuard); guard != "" {
			edited.insertStatement(info.Start, tr.guard.formatInlineGuard(guard, 0), originCommitGuard)
		}
		if info.Kind == sqlscan.KindCommit || info.Kind == sqlscan.KindRollback {
			needsGuard, canReplay = tr.transaction.tenant != nil, false
		}
		if info.Kind == sqlscan.KindSetup {
			// RESET ALL and ROLLBACK TO undo the guard's settings.
			needsGuard = needsGuard || tr.transaction.tenant != nil
		}
		tr.recordProgress(info, sql[info.Start:info.End])
		if text, query := tr.translateCatalogQuery(info, sql[info.Start:info.End]); query != nil {
			edited.addCatalogQuery(info, text, query)
		}
		edited.results = append(edited.results, originClient)
		if info.Kind == sqlscan.KindSetTenant {
			tr.transaction.guard.hasSettings = false
			edited.edits = append(edited.edits, scriptEdit{info.Start, info.End, tenantPlaceholderSQL})
		}
		for _, next := range tr.listFollowUps(info, sql[info.Start:info.End]) {
			edited.insertStatement(info.End, "\n;"+next.sql, next.source)
		}
	}
	if tr.guard.needsImplicitCommitGuard() {
		edited.insertStatement(statements[len(statements)-1].End, "\n;"+tr.guard.formatInlineGuard(notificationGuardSQL, 0), originCommitGuard)
	}
	tr.backend.Output, tr.backend.Unnamed = edited.appendQuery(tr.backend.Output), nil
	tr.expectResponse(wire.Query, originClient).script = edited
}

// admitScript applies the script's changes of tenant, checks its statements, and attaches a backend.
func (tr *translator) admitScript(sql string, statements []sqlscan.Statement) error {
	t := &tr.transaction
	if t.isFailed && tr.backend == nil && statements[0].Kind == sqlscan.KindRollback {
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
		tr.tenants.trackTenant(info, sql[info.Start:info.End], t.isFailed && index == 0)
		accessesData = accessesData || info.Kind.AccessesData()
		isPrelude = isPrelude && !accessesData && info.Kind != sqlscan.KindCommit && info.Kind != sqlscan.KindRollback && info.Kind != sqlscan.KindLock
	}
	// Only a script that is certainly one short transaction can count on being replayed.
	if mayWrite(statements, t.isReadOnly) && (t.isExplicit || findLastControl(statements) != sqlscan.KindOther || hasCopyIn(statements)) {
		if err := tr.attacher.holdDuringCutover(); err != nil {
			return err
		}
	}
	var only *sqlscan.Statement
	if len(statements) == 1 {
		only = &statements[0]
	}
	if err := tr.attacher.holdBeforeFreeze(only); err != nil {
		return err
	}
	if err := tr.attacher.attachBackend(only); err != nil {
		return err
	}
	for index := range statements {
		info := &statements[index]
		if err := tr.admitCalls(info, sql[info.Start:info.End], nil); err != nil {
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

// insertStatement adds one statement of the router at offset, which must not be below that of an earlier edit.
func (e *script) insertStatement(offset int, text string, source origin) {
	e.edits, e.results = append(e.edits, scriptEdit{offset, offset, text}), append(e.results, source)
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

// getOriginalPosition converts an error's character position in the edited text to the client's text.
func (e *script) getOriginalPosition(position int) int {
	countCharacters := utf8.RuneCountInString
	for _, edit := range e.edits {
		start := countCharacters(e.original[:edit.start])
		if position <= start {
			break
		}
		position = max(start+1, position-len(edit.text)+countCharacters(e.original[edit.start:edit.end]))
	}
	return position
}
