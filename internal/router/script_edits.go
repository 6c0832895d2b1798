package router

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// scriptEditsSetting lets the router insert its statements into a query string. It is off by default, because current_query() then shows them.
// Turn it on for a string that the router refuses otherwise. See journal/bugs/guard-in-current-query.md.
const scriptEditsSetting = "cellshift.edit_query_strings"

// releaseLocksSQL is the only query in the strings with which asyncpg and Npgsql reset a pooled connection. It runs no code of the application.
const releaseLocksSQL = "SELECT pg_advisory_unlock_all()"

// tenantPlaceholderSQL replaces SET cellshift.tenant in a text with several statements, to give it a response.
const tenantPlaceholderSQL = "SET LOCAL " + sqlscan.TenantSetting + " = ''"

// implicitBlockSQL takes no snapshot. It gives an implicit transaction block to the only statement that remains of a split string.
const implicitBlockSQL = "SHOW transaction_isolation;"

type scriptEdit struct {
	start, end int
	text       string
}

// mayEditScript reports whether the client allows edits, or sql cannot run code that would see them.
func (tr *translator) mayEditScript(sql string, statements []sqlscan.Statement) bool {
	t := &tr.transaction
	return tr.settings.allowsScriptEdits || !slices.ContainsFunc(statements, func(info sqlscan.Statement) bool {
		text := strings.TrimSpace(sql[info.Start:info.End])
		if info.Kind.AccessesData() {
			return text != releaseLocksSQL
		}
		// These run the deferred triggers of earlier requests.
		return t.hasSnapshot() && (!t.isExplicit() || info.Kind == sqlscan.KindCommit || strings.Contains(strings.ToLower(text), "constraints"))
	})
}

// refuseScript fails a string that needs a statement of the router directly after the one at index.
func (tr *translator) refuseScript(index int, cause string) error {
	failure := newError(pgerrcode.FeatureNotSupported, "the router must run a statement of its own after statement %d of this query string, because %s", index+1, cause)
	return tr.failStatement(addHint(failure, "Send the statements in separate requests, inside BEGIN and COMMIT if they form one transaction. "+
		"Or connect with options='-c "+scriptEditsSetting+"=on', after which current_query() includes the router's statements."))
}

// sendEditedScript sends a Query with a guard in its text for each transaction. The guard follows
// BEGIN and SET, because those must precede the transaction's first snapshot.
func (tr *translator) sendEditedScript(sql string, statements []sqlscan.Statement) {
	needsProbe := tr.transaction.isExplicit() && !tr.transaction.isFailed() && tr.guard.needsReplayProbe()
	edited := tr.script.startScript(sql)
	needsGuard, canReplay := tr.transaction.tenant != nil, !hasCopyIn(statements)
	if needsGuard && len(statements) == 1 && canReplay && tr.guard.trySendBoundGuard(&statements[0], sql) {
		needsGuard = false
	}
	if len(statements) == 1 && statements[0].Kind == sqlscan.KindLock {
		edited.insertStatement(statements[0].Start, implicitBlockSQL, originRouter)
	}
	for index := range statements {
		info := &statements[index]
		if needsGuard && info.Kind.AccessesData() && !info.IsChannelCommand(sql[info.Start:info.End]) {
			if needsProbe {
				tr.guard.insertReplayProbe(edited, info.Start)
			}
			needsGuard, needsProbe = false, false
			edited.insertStatement(info.Start, tr.guard.formatGuard(canReplay), originGuard)
		}
		if info.Kind.AccessesData() && tr.guard.needsRestriction() {
			edited.insertStatement(info.Start, tr.guard.formatRestriction(true)+";", originRouter)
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

// insertStatement adds one statement of the router at offset, which must not be below that of an earlier edit.
func (e *script) insertStatement(offset int, text string, source origin) {
	e.edits, e.results = append(e.edits, scriptEdit{offset, offset, text}), append(e.results, source)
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
