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

// scanKeywords consumes the rest of a statement that accesses data, and records
// the effects that its keywords and function names reveal.
func (s *Statement) scanKeywords(first token, tokens *lexer) {
	var buffer keywordBuffer
	previous := first
	for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
		if current.isSymbol('(') {
			s.Flags |= FlagMayReadRelation
		}
		switch string(buffer.foldWord(current)) {
		case "from", "table":
			s.Flags |= FlagMayReadRelation
		case "insert", "update", "delete", "merge", "share", "into", "nextval", "setval",
			"pg_advisory_xact_lock", "pg_advisory_xact_lock_shared", "pg_try_advisory_xact_lock", "pg_try_advisory_xact_lock_shared":
			s.Flags |= FlagNeedsPrimary
		case "stdin", "stdout":
			if first.isWord("copy") && previous.isWord("from") {
				s.Kind = KindCopyIn
			}
		case "concurrently":
			if first.isAnyWord("create", "alter", "drop") {
				s.Kind = KindStandalone
			}
		case "hold":
			if previous.isWord("with") {
				s.Flags |= FlagMayPin
			}
		case "temp", "temporary":
			if previous.isAnyWord("create", "replace", "local", "global", "into") {
				s.Flags |= FlagMayPin
			}
		case "pg_temp", "pg_advisory_lock", "pg_advisory_lock_shared", "pg_try_advisory_lock", "pg_try_advisory_lock_shared":
			s.Flags |= FlagMayPin
		case "pg_advisory_unlock", "pg_advisory_unlock_shared", "pg_advisory_unlock_all":
			s.Flags |= FlagMayUnpin
		case "currval", "lastval":
			if tokens.peekToken().isSymbol('(') {
				s.Flags |= FlagReadsSequenceState
			}
		case "pg_type", "regtype", "to_regtype":
			s.Flags |= FlagReadsTypes
		case "atomic":
			if first.isWord("create") && previous.isWord("begin") && tokens.depth == 0 {
				skipRoutineBody(tokens)
			}
		case "set_config":
			s.scanSetConfig(*tokens)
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

// scanSetConfig inspects the argument list of a call of set_config.
func (s *Statement) scanSetConfig(arguments lexer) {
	outerDepth := arguments.depth
	if !arguments.readToken().isSymbol('(') {
		return
	}
	nameToken := arguments.readToken()
	name, isDecoded := nameToken.decodeValue()
	name = strings.ToLower(name)
	isLiteral := isDecoded && nameToken.isString()
	if isLiteral && name == TenantSetting {
		s.Flags |= FlagInvalidTenant
		return
	}
	var beforeLast, last token
	for current := arguments.readToken(); current.kind != tokenEnd && arguments.depth > outerDepth; current = arguments.readToken() {
		beforeLast, last = last, current
	}
	if !isLiteral {
		s.Flags, name = s.Flags|FlagDynamicSetting, ""
	}
	if beforeLast.isSymbol(',') && last.isWord("true") {
		s.Flags |= FlagLocal
	} else {
		s.addSetting(name)
	}
}

// scanCodeBlock inspects the string arguments of DO. A block is atomic unless it has COMMIT, ROLLBACK or CALL.
func (s *Statement) scanCodeBlock(arguments lexer) {
	for argument := arguments.readToken(); argument.kind != tokenEnd; argument = arguments.readToken() {
		if !argument.isString() {
			continue
		}
		code, _ := argument.decodeValue()
		// Searching the raw text also covers dynamic SQL and other languages. A false match costs only time.
		lowercase := strings.ToLower(code)
		if containsAny(lowercase, "commit", "rollback", "call") {
			s.Kind = KindStandalone
		}
		if containsAny(lowercase, "temp", "listen", "advisory", "prepare", "hold") {
			s.Flags |= FlagMayPin
		}
		if containsAny(lowercase, "set") {
			s.Flags |= FlagChangesSettings
			s.CustomSettings = AppendSettingNames(s.CustomSettings, lowercase)
		}
	}
}

func containsAny(text string, substrings ...string) bool {
	for _, substring := range substrings {
		if strings.Contains(text, substring) {
			return true
		}
	}
	return false
}

// AppendSettingNames appends a copy of every part of text that can be the name of a custom setting.
func AppendSettingNames(names []string, text string) []string {
	isSeparator := func(character rune) bool {
		return character >= 0x80 || !isLetter(byte(character)) && !isDigit(byte(character)) && character != '.'
	}
	for field := range strings.FieldsFuncSeq(text, isSeparator) {
		if isLetter(field[0]) && strings.Contains(field[:len(field)-1], ".") {
			names = append(names, strings.Clone(strings.ToLower(field)))
		}
	}
	return names
}
