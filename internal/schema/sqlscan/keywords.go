package sqlscan

import "strings"

// keywordBuffer is large enough for every word that the package looks for.
type keywordBuffer [32]byte

// foldWord returns a word in lower case, and nil for any other token.
func (b *keywordBuffer) foldWord(word token) []byte {
	if word.kind != tokenWord || len(word.text) > len(b) {
		return nil
	}
	for index := range len(word.text) {
		character := word.text[index]
		if character-'A' < 26 {
			character |= 0x20
		}
		b[index] = character
	}
	return b[:len(word.text)]
}

// foldName is foldWord that also accepts a quoted name.
func (b *keywordBuffer) foldName(name token) []byte {
	if name.kind == tokenQuotedName {
		name.kind = tokenWord
	}
	return b.foldWord(name)
}

// scanKeywords consumes the rest of a statement that accesses data, and records
// the effects that its keywords and function names reveal.
func (s *Statement) scanKeywords(first token, tokens *lexer) {
	var buffer keywordBuffer
	previous := first
	if first.isWord("create") {
		// The first schema of search_path can be pg_temp.
		s.Flags |= FlagMayPin
	}
	for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
		if current.isSymbol('(') {
			s.Flags |= FlagMayReadRelation
		}
		if current.isString() && hasRelativeTime(current.text) {
			s.Flags |= FlagHasRelativeTime
		}
		if !current.isName() {
			continue
		}
		name := buffer.foldName(current)
		if current.kind == tokenQuotedName || !s.scanKeyword(name, first, previous, tokens) {
			s.scanSessionEffect(name, previous, tokens)
		}
	}
}

func hasRelativeTime(constant string) bool {
	const maxLength = 40
	if len(constant) > maxLength {
		return false
	}
	word, _, _ := strings.Cut(strings.TrimSpace(constant), " ")
	return token{tokenWord, word}.isAnyWord("now", "today", "tomorrow", "yesterday")
}

// scanKeyword reports whether word is one of the keywords that affect a statement's classification.
func (s *Statement) scanKeyword(word []byte, first, previous token, tokens *lexer) bool {
	switch string(word) {
	case "from", "table":
		s.Flags |= FlagMayReadRelation | FlagConditional
	case "where", "case", "having", "limit", "fetch":
		s.Flags |= FlagConditional
	case "insert", "update", "delete", "merge":
		s.Flags |= FlagNeedsPrimary
		if !previous.isAnyWord("for", "key") {
			s.Flags |= FlagWrites
		}
	case "share":
		s.Flags |= FlagNeedsPrimary
	case "into", "create":
		s.Flags |= FlagNeedsPrimary
		if !previous.isAnyWord("insert", "merge") {
			s.Flags |= FlagMayPin
		}
	case "stdin", "stdout":
		if first.isWord("copy") && previous.isWord("from") {
			s.Kind = KindCopyIn
		}
	case "concurrently":
		if first.isAnyWord("create", "alter", "drop") {
			s.Kind = KindStandalone
		}
	case "atomic":
		if first.isWord("create") && previous.isWord("begin") && tokens.depth == 0 {
			skipRoutineBody(tokens)
		}
	default:
		return false
	}
	return true
}

// scanSessionEffect records what the use of a name can do to the session. Statements and the bodies of functions share it.
func (s *Statement) scanSessionEffect(name []byte, previous token, tokens *lexer) {
	switch string(name) {
	case "nextval", "setval":
		s.Flags |= FlagNeedsPrimary | FlagWritesUnfenced
	case "currval", "lastval":
		s.Flags |= FlagNeedsPrimary | FlagReadsSequenceState
	case "pg_advisory_xact_lock", "pg_advisory_xact_lock_shared", "pg_try_advisory_xact_lock", "pg_try_advisory_xact_lock_shared":
		s.Flags |= FlagNeedsPrimary | FlagTakesAdvisoryLock
	case "last_value":
		// With arguments, it is the window function.
		if !tokens.peekToken().isSymbol('(') {
			s.Flags |= FlagReadsSequencePosition
		}
	case "pg_sequences", "pg_sequence_last_value", "pg_get_sequence_data":
		s.Flags |= FlagReadsSequencePosition
	case "hold":
		if previous.isWord("with") {
			s.Flags |= FlagMayPin
		}
	case "temp", "temporary":
		if previous.isAnyWord("create", "replace", "local", "global", "into") {
			s.Flags |= FlagMayPin
		}
	case "pg_temp":
		s.Flags |= FlagMayPin
	case "pg_advisory_lock", "pg_advisory_lock_shared", "pg_try_advisory_lock", "pg_try_advisory_lock_shared":
		s.Flags |= FlagMayPin | FlagTakesAdvisoryLock | FlagTakesSessionLock
	case "pg_notify":
		s.Flags |= FlagNotifies
	case "pg_advisory_unlock", "pg_advisory_unlock_shared", "pg_advisory_unlock_all":
		s.Flags |= FlagMayUnpin
	case "pg_settings":
		if previous.isAnyWord("update", "only") || previous.isSymbol('.') {
			s.Flags |= FlagChangesSettings
		}
	case "setseed":
		s.Flags |= FlagChangesProcess | FlagSeedsRandom
	case "dblink_connect", "dblink_connect_u", "pg_backend_pid": // A process ID that a client knows must not pass to another.
		s.Flags |= FlagChangesProcess
	case "set_limit":
		s.Flags |= FlagChangesSettings
	case "query_to_xml", "query_to_xmlschema", "query_to_xml_and_xmlschema", "ts_stat", "ts_rewrite":
		s.Flags |= opaqueFlags
	case "u":
		// U&"..." can spell any name.
		if strings.HasPrefix(tokens.sql[tokens.offset:], `&"`) {
			s.Flags |= opaqueFlags
		}
	case "set_config":
		s.scanSetConfig(*tokens)
	case "current_setting":
		s.scanCurrentSetting(*tokens)
	default:
		if usesObjectOIDs(name) {
			s.Flags |= FlagReadsTypes
		}
	}
}

// skipRoutineBody consumes the statements of BEGIN ATOMIC, and its END.
func skipRoutineBody(tokens *lexer) {
	// A semicolon does not end the statement here, as inside parentheses.
	tokens.depth++
	defer func() { tokens.depth-- }()
	var previous token
	for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
		// Each statement of the body ends with a semicolon.
		if current.isWord("end") && (previous.kind == tokenEnd || previous.isSymbol(';')) {
			return
		}
	}
}
