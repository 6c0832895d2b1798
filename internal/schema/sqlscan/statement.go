// Package sqlscan splits SQL text into statements and classifies them by their
// keywords. It is not a parser: whatever it does not recognize is KindOther, which
// the router guards like any read or write.
package sqlscan

// TenantSetting is the setting that names a session's tenant.
const TenantSetting = "cellshift.tenant"

// Kind says how a statement takes part in a transaction.
type Kind uint8

// Kinds of statements.
const (
	// KindOther can read or write tenant data.
	KindOther Kind = iota
	// KindSelect is a query. It can still write, through a function or a WITH clause.
	KindSelect
	// KindCopyIn is COPY FROM STDIN.
	KindCopyIn
	// KindStandalone can commit by itself, or cannot run in a transaction block.
	KindStandalone
	// KindLock is LOCK, which must be able to precede the transaction's snapshot.
	KindLock
	// KindBegin is BEGIN or START TRANSACTION.
	KindBegin
	// KindCommit is COMMIT, END or PREPARE TRANSACTION.
	KindCommit
	// KindRollback is ROLLBACK or ABORT of the whole transaction.
	KindRollback
	// KindSetup changes settings or savepoints, and can be repeated on another connection.
	KindSetup
	// KindSession inspects or releases session state, and touches no data. The empty statement is one.
	KindSession
	// KindSetTenant is SET or RESET of TenantSetting.
	KindSetTenant
	// KindDeallocate is DEALLOCATE of one statement.
	KindDeallocate
)

// AccessesData reports whether statements of the kind need the read guard.
func (k Kind) AccessesData() bool { return k <= KindStandalone }

// Flags are properties of a statement.
type Flags uint64

// Flags of statements.
const (
	// FlagPlain marks transaction control whose syntax is certainly valid and has no AND CHAIN.
	FlagPlain Flags = 1 << iota
	// FlagStart marks the spelling START TRANSACTION.
	FlagStart
	// FlagReadOnly marks BEGIN or SET TRANSACTION with READ ONLY.
	FlagReadOnly
	// FlagLocal marks SET LOCAL, and set_config for the transaction only.
	FlagLocal
	// FlagDefault marks RESET of TenantSetting, RESET ALL and DISCARD ALL.
	FlagDefault
	// FlagInvalidTenant marks an assignment to TenantSetting whose value the text does not give.
	FlagInvalidTenant
	// FlagChangesSettings marks a statement that can change settings beyond its transaction.
	FlagChangesSettings
	// FlagHidesSettingName marks a session-level set_config whose first argument is neither a constant nor a parameter.
	FlagHidesSettingName
	// FlagConditional marks a statement whose calls of set_config need not run exactly once.
	FlagConditional
	// FlagChangesCatalog marks a statement that can change functions, views, policies or the defaults of a role.
	FlagChangesCatalog
	// FlagMayPin marks a statement that can create state that lives in one server session.
	FlagMayPin
	// FlagMayUnpin marks a statement that can release such state.
	FlagMayUnpin
	// FlagDeallocatesAll marks DEALLOCATE ALL and DISCARD ALL.
	FlagDeallocatesAll
	// FlagNeedsPrimary marks a query that writes, locks or uses a sequence.
	FlagNeedsPrimary
	// FlagReadsTypes marks a query that can return or take type OIDs as values.
	FlagReadsTypes
	// FlagMayReadRelation marks a statement with a FROM clause or a function call.
	FlagMayReadRelation
	// FlagEmptyTenantComment marks a leading comment that assigns no key to TenantSetting.
	FlagEmptyTenantComment
	// FlagChangesProcess marks a change of the server's process that no reset undoes, such as the seed of random().
	FlagChangesProcess
	// FlagRunsDynamicSQL marks code that executes text which it does not show.
	FlagRunsDynamicSQL
	// FlagWrites marks a statement with INSERT, UPDATE, DELETE or MERGE, other than in a locking clause.
	FlagWrites
	// FlagHasRelativeTime marks a constant such as 'today', whose value depends on the time of parsing.
	FlagHasRelativeTime
	// FlagTakesAdvisoryLock marks a call that can take an advisory lock.
	FlagTakesAdvisoryLock
	// FlagReadsSequenceState marks a statement that can call currval or lastval.
	FlagReadsSequenceState
	// FlagNotifies marks a statement that can queue a notification, which assigns no transaction ID and takes no lock.
	FlagNotifies
	// FlagPreparesTransaction marks PREPARE TRANSACTION.
	FlagPreparesTransaction
	// FlagEndsPrepared marks COMMIT PREPARED and ROLLBACK PREPARED.
	FlagEndsPrepared
	// FlagWritesUnfenced marks a change that no trigger sees and a cutover must wait for: nextval, setval, REFRESH, or code that can catch the error of a sealed sequence.
	FlagWritesUnfenced
	// FlagComputesSettingName marks a set_config, also for the transaction only, whose first argument is neither a constant nor a parameter.
	FlagComputesSettingName
	// FlagTakesSessionLock marks a call that can take an advisory lock which outlasts its transaction.
	FlagTakesSessionLock
	// FlagSeedsRandom marks setseed and SET seed.
	FlagSeedsRandom
	// FlagReadsSequencePosition marks a read of a sequence's last value, which ignores the snapshot.
	FlagReadsSequencePosition
	// FlagReadsComputedSetting marks a current_setting whose first argument is no constant in ASCII.
	FlagReadsComputedSetting
)

// Has reports whether any of the flags in mask is set.
func (f Flags) Has(mask Flags) bool { return f&mask != 0 }

// Statement is the classification of one statement. Its strings can alias the scanned text.
type Statement struct {
	Kind  Kind
	Flags Flags
	// Start and End are byte offsets in the text. End is that of the semicolon, if there is one.
	Start, End int
	// Argument is the tenant key of KindSetTenant, the statement name of KindDeallocate,
	// or the setting that a statement of KindSetup or KindSession returns to its default.
	Argument string
	// CommentTenant is the tenant key that a comment before the statement names.
	CommentTenant string
	// CustomSettings and ReadSettings are the names with a dot that the statement can assign and read.
	CustomSettings, ReadSettings []string
	// ResetSettings are those that code or set_config can return to their defaults for the session. AllSettings can be one.
	ResetSettings  []string
	SetConfigCalls []SetConfigCall
}

// AppendStatements appends the non-empty statements of sql, or one empty statement if there is none.
// hasBackslashEscapes is the negation of the session's standard_conforming_strings.
func AppendStatements(statements []Statement, sql string, hasBackslashEscapes bool) []Statement {
	initialCount := len(statements)
	for offset := 0; offset < len(sql); {
		tokens := lexer{sql: sql, offset: offset, hasBackslashEscapes: hasBackslashEscapes}
		if statement, isPresent := scanStatement(&tokens); isPresent {
			statements = append(statements, statement)
		}
		offset = tokens.offset + 1
	}
	if len(statements) == initialCount {
		statements = append(statements, Statement{Kind: KindSession, End: len(sql)})
	}
	return statements
}

// CountStatements returns the number of non-empty statements of sql, and needs no memory for them.
func CountStatements(sql string, hasBackslashEscapes bool) (count int) {
	for offset := 0; offset < len(sql); {
		tokens := lexer{sql: sql, offset: offset, hasBackslashEscapes: hasBackslashEscapes}
		if _, isPresent := scanStatement(&tokens); isPresent {
			count++
		}
		offset = tokens.offset + 1
	}
	return count
}

// scanStatement consumes the tokens up to the semicolon that ends a statement.
func scanStatement(tokens *lexer) (statement Statement, isPresent bool) {
	statement.Start = tokens.offset
	tokens.skipSpace()
	comments := tokens.sql[statement.Start:tokens.offset]
	first := tokens.readToken()
	if first.kind == tokenEnd {
		return statement, false
	}
	statement.classifyTokens(first, tokens)
	statement.scanTenantComment(comments)
	for tokens.readToken().kind != tokenEnd {
		continue
	}
	statement.End = tokens.offset
	return statement, true
}

func (s *Statement) classifyTokens(first token, tokens *lexer) {
	var buffer keywordBuffer
	switch string(buffer.foldWord(first)) {
	case "select", "with", "values":
		s.Kind = KindSelect
	case "table":
		s.Kind, s.Flags = KindSelect, FlagMayReadRelation|FlagConditional
	case "begin":
		tokens.acceptWord("work", "transaction")
		s.Kind, s.Flags = KindBegin, scanTransactionModes(tokens)
	case "start":
		if tokens.acceptWord("transaction") {
			s.Kind, s.Flags = KindBegin, FlagStart|scanTransactionModes(tokens)
		}
	case "commit", "end":
		s.classifyEnd(KindCommit, tokens)
	case "rollback", "abort":
		s.classifyEnd(KindRollback, tokens)
	case "savepoint", "release":
		s.Kind = KindSetup
	case "set":
		s.classifySet(tokens)
	case "reset":
		s.classifyReset(tokens)
	case "show":
		// The guard assigns TenantSetting.
		name := tokens.readDottedName()
		s.Kind, s.ReadSettings = KindSession, AppendSettingNames(nil, name)
		if name == TenantSetting {
			s.Kind = KindSelect
		}
	case "lock":
		s.Kind = KindLock
	case "discard":
		s.Kind, s.Flags = KindSession, FlagMayUnpin
		if tokens.acceptWord("all") {
			s.Flags |= FlagChangesSettings | FlagDefault | FlagDeallocatesAll
			s.Argument = AllSettings
		}
	case "unlisten", "close":
		s.Kind, s.Flags = KindSession, FlagMayUnpin
	case "deallocate":
		s.classifyDeallocate(tokens)
	case "notify":
		s.Flags = FlagNotifies
	case "refresh":
		s.Flags = FlagWritesUnfenced
	case "listen":
		s.Flags = FlagMayPin
	case "prepare":
		s.Flags = FlagMayPin
		if tokens.acceptWord("transaction") && tokens.peekToken().isString() {
			s.Kind, s.Flags = KindCommit, FlagPreparesTransaction
		}
	case "call", "vacuum", "cluster", "reindex":
		s.Kind = KindStandalone
	case "create", "alter", "drop":
		s.Flags = FlagMayUnpin
		if tokens.peekToken().isAnyWord("or", "function", "procedure", "view", "rule", "policy", "extension", "role", "user", "database") {
			s.Flags |= FlagChangesCatalog
		}
		if tokens.acceptWord("database", "tablespace", "subscription", "system") {
			s.Kind = KindStandalone
		}
	case "do":
		s.scanCodeBlock(*tokens)
	default:
		if first.isSymbol('(') {
			s.Kind = KindSelect
		}
	}
	if s.Kind.AccessesData() {
		s.scanKeywords(first, tokens)
	}
}

// scanTransactionModes consumes the list after BEGIN or SET TRANSACTION.
func scanTransactionModes(tokens *lexer) Flags {
	var flags Flags
	for !tokens.isAtEnd() {
		var isValid bool
		switch mode := tokens.readToken(); {
		case mode.isWord("isolation") && tokens.acceptWord("level"):
			level := tokens.readToken()
			isValid = level.isWord("serializable") ||
				level.isWord("repeatable") && tokens.acceptWord("read") ||
				level.isWord("read") && tokens.acceptWord("committed", "uncommitted")
		case mode.isWord("read") && tokens.acceptWord("only"):
			isValid, flags = true, FlagReadOnly
		case mode.isWord("read") && tokens.acceptWord("write"):
			isValid, flags = true, 0
		default:
			isValid = mode.isWord("deferrable") || mode.isWord("not") && tokens.acceptWord("deferrable")
		}
		if tokens.peekToken().isSymbol(',') {
			tokens.readToken()
			isValid = isValid && !tokens.isAtEnd()
		}
		if !isValid {
			return flags
		}
	}
	return flags | FlagPlain
}

func (s *Statement) classifyEnd(kind Kind, tokens *lexer) {
	tokens.acceptWord("work", "transaction")
	switch {
	case tokens.isAtEnd():
		s.Kind, s.Flags = kind, FlagPlain
	case tokens.acceptWord("prepared"):
		s.Kind, s.Flags = KindStandalone, FlagEndsPrepared
	case tokens.acceptWord("to"):
		s.Kind = KindSetup
	default:
		s.Kind = kind
	}
}

func (s *Statement) classifyDeallocate(tokens *lexer) {
	s.Kind, s.Flags = KindSession, FlagMayUnpin
	tokens.acceptWord("prepare")
	switch name := tokens.readToken(); {
	case name.isWord("all"):
		s.Flags |= FlagDeallocatesAll
	case name.isName() && tokens.isAtEnd():
		s.Kind = KindDeallocate
		s.Argument, _ = name.decodeValue()
	}
}
