package sqlscan

import (
	"regexp"
	"strings"
)

var settingPrefixPattern = regexp.MustCompile(`(?i)(?:'|\bset\s+(?:session\s+)?)([\w.]+\.)['%]`)

// rawPlaceholderPattern matches a placeholder of format() that inserts its argument unquoted.
var rawPlaceholderPattern = regexp.MustCompile(`%[\d$*-]*s`)

// opaqueFlags are the effects of SQL whose text is not known.
const opaqueFlags = FlagChangesSettings | FlagMayPin | FlagReadsSequenceState | FlagNotifies | FlagTakesAdvisoryLock | FlagTakesSessionLock

// IsOpaque reports whether the statement runs SQL whose text is not known.
func (s *Statement) IsOpaque() bool { return s.Flags&opaqueFlags == opaqueFlags }

// ScanCode returns the effects on the session that a body in SQL or PL/pgSQL can have. It errs towards reporting them.
func ScanCode(code string) Statement {
	var effects Statement
	effects.scanCode(code)
	return effects
}

func (s *Statement) scanCode(code string) {
	for offset := 0; offset < len(code); {
		tokens := lexer{sql: code, offset: offset}
		var previous token
		isMessage := false
		for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
			// The literals of RAISE are not SQL.
			isMessage = isMessage || current.isWord("raise") && beginsStatement(previous)
			if !isMessage || !current.isString() {
				s.scanCodeToken(previous, current, &tokens)
			}
		}
		offset = tokens.offset + 1
	}
}

// beginsStatement reports whether the token after previous is the first of a statement in code.
func beginsStatement(previous token) bool {
	return previous.kind == tokenEnd || previous.isAnyWord("begin", "atomic", "then", "else", "loop")
}

func (s *Statement) scanCodeToken(previous, current token, tokens *lexer) {
	isFirst := beginsStatement(previous)
	switch {
	case current.isString():
		// The literal can be a part of dynamic SQL.
		if text, _ := current.decodeValue(); strings.ContainsAny(text, " (") {
			s.scanCode(text)
		}
	case current.isWord("execute"):
		// A quoted name can be that of a function.
		s.Flags |= FlagReadsSequenceState | FlagTakesSessionLock
		if !isPlainCommand(*tokens) {
			s.Flags |= opaqueFlags | FlagRunsDynamicSQL
		}
	case isFirst && current.isWord("do"):
		// ListPossibleCalls omits the calls of a nested block.
		s.Flags |= FlagTakesSessionLock
	case isFirst && current.isWord("notify"):
		s.Flags |= FlagNotifies
	case isFirst && current.isWord("refresh"):
		s.Flags |= FlagWritesUnfenced
	case previous.isAnyWord("when", "or") && current.isAnyWord("others", "data_exception", "sequence_generator_limit_exceeded", "sqlstate"):
		// This handler can discard the error of a sealed sequence, which a default raises before any trigger.
		s.Flags |= FlagWritesUnfenced
	case isFirst && current.isWord("discard"):
		s.Flags |= FlagChangesSettings
	case isFirst && current.isAnyWord("set", "reset"):
		s.scanCodeAssignment(current, *tokens)
	case isFirst && current.isAnyWord("listen", "prepare"):
		s.Flags |= FlagMayPin
	default:
		var buffer keywordBuffer
		s.scanSessionEffect(buffer.foldName(current), previous, tokens)
	}
}

// scanCodeAssignment adds the effects of a SET or RESET in code.
func (s *Statement) scanCodeAssignment(first token, arguments lexer) {
	var assignment Statement
	assignment.classifyTokens(first, &arguments)
	if assignment.Kind == KindSetTenant {
		s.SetConfigCalls = append(s.SetConfigCalls, SetConfigCall{Name: Operand{Text: TenantSetting}, Value: Operand{IsComputed: true}})
		return
	}
	s.Flags |= assignment.Flags & (FlagLocal | FlagChangesSettings | FlagChangesProcess | FlagSeedsRandom)
	s.CustomSettings = append(s.CustomSettings, assignment.CustomSettings...)
	if assignment.Argument != "" && !assignment.Flags.Has(FlagLocal) {
		s.ResetSettings = append(s.ResetSettings, assignment.Argument)
	}
}

// concatenatesRawText reports whether the rest of a statement appends anything but literals and quoted values to a string.
func concatenatesRawText(tokens lexer) bool {
	var previous token
	for current := tokens.readToken(); current.kind != tokenEnd && !current.isAnyWord("using", "loop"); previous, current = current, tokens.readToken() {
		if previous.isSymbol('|') && !current.isSymbol('|') && !current.isString() && !current.isAnyWord("quote_ident", "quote_literal", "quote_nullable") {
			return true
		}
	}
	return false
}

// isPlainCommand reports whether the argument of EXECUTE starts with a command that creates
// no session state by itself, and has no other variable parts than names and values.
func isPlainCommand(tokens lexer) bool {
	if tokens.acceptWord("function", "procedure", "on") {
		// This is CREATE TRIGGER or GRANT.
		return true
	}
	isFormat := tokens.acceptWord("format")
	if isFormat {
		tokens.readToken()
	}
	literal := tokens.readToken()
	if !literal.isString() || isFormat && rawPlaceholderPattern.MatchString(literal.text) || concatenatesRawText(tokens) {
		return false
	}
	command := lexer{sql: literal.text}
	return command.acceptWord("select", "insert", "update", "delete", "merge", "with", "alter", "drop", "truncate", "refresh", "analyze", "lock") ||
		command.acceptWord("create") && command.acceptWord("table", "index", "unique", "sequence", "schema", "trigger")
}

// scanCodeBlock inspects the string arguments of DO. A block is atomic unless it has COMMIT, ROLLBACK or CALL.
func (s *Statement) scanCodeBlock(arguments lexer) {
	hasOtherLanguage := !isPLpgSQLBlock(arguments)
	for argument := arguments.readToken(); argument.kind != tokenEnd; argument = arguments.readToken() {
		if !argument.isString() {
			continue
		}
		code, isDecoded := argument.decodeValue()
		s.scanCode(code)
		if hasOtherLanguage || !isDecoded {
			s.Flags |= FlagTakesSessionLock
		}
		// The block's calls are conditional, and its parameters are not those of the statement.
		s.Flags |= FlagConditional
		// Searching the raw text also covers other languages.
		lowercase := strings.ToLower(code)
		// The meaning of a backslash depends on a setting, and decodeValue leaves most escapes.
		if containsAny(lowercase, "commit", "rollback", "call") && (hasOtherLanguage || strings.Contains(code, `\`) || hasTransactionControl(code)) {
			s.Kind = KindStandalone
		}
		if containsAny(lowercase, "temp", "listen", "advisory", "prepare", "hold", "create") {
			s.Flags |= FlagMayPin
		}
		if containsAny(lowercase, "currval", "lastval") {
			s.Flags |= FlagReadsSequenceState
		}
		if containsAny(lowercase, "create", "alter") {
			s.Flags |= FlagChangesCatalog
		}
		if s.Flags.Has(FlagChangesSettings) {
			s.CustomSettings = AppendSettingNames(s.CustomSettings, lowercase)
		}
	}
}

// isPLpgSQLBlock reports whether the arguments of DO are one string, and at most that language.
func isPLpgSQLBlock(arguments lexer) bool {
	otherCount := 0
	for argument := arguments.readToken(); argument.kind != tokenEnd; argument = arguments.readToken() {
		if value, _ := argument.decodeValue(); value != "language" && value != "plpgsql" {
			otherCount++
		}
	}
	return otherCount == 1
}

// hasTransactionControl reports whether code in PL/pgSQL has the word COMMIT, ROLLBACK or CALL outside its comments and constants.
func hasTransactionControl(code string) bool {
	for offset := 0; offset < len(code); {
		tokens := lexer{sql: code, offset: offset}
		for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
			if current.isAnyWord("commit", "rollback", "call") {
				return true
			}
			// A nested DO can commit.
			if current.isWord("do") && !tokens.peekToken().isAnyWord("update", "nothing") {
				return true
			}
		}
		offset = tokens.offset + 1
	}
	return false
}

func containsAny(text string, substrings ...string) bool {
	for _, substring := range substrings {
		if strings.Contains(text, substring) {
			return true
		}
	}
	return false
}

// ListObjectNames returns the names that can be relations and functions in one statement.
func ListObjectNames(sql string, hasBackslashEscapes bool) (relations, functions []string) {
	tokens := lexer{sql: sql, hasBackslashEscapes: hasBackslashEscapes}
	var previous token
	for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
		name, _ := current.decodeValue()
		switch {
		case !current.isName():
		case tokens.peekToken().isSymbol('('):
			functions = append(functions, name)
		case previous.isAnyWord("from", "join", "table", "only", "into", "update", "using") || previous.isSymbol(',') || previous.isSymbol('(') || previous.isSymbol('.'):
			relations = append(relations, name)
		}
		if previous.isWord("into") {
			relations = append(relations, name)
		}
	}
	return relations, functions
}

// IsFetch reports whether one statement is FETCH, whose rows have the format of their cursor only in the simple protocol.
func IsFetch(sql string) bool { return (&lexer{sql: sql}).readToken().isWord("fetch") }

// IsExplain reports whether one statement is EXPLAIN.
func IsExplain(sql string) bool { return (&lexer{sql: sql}).readToken().isWord("explain") }

// ListCalledFunctions returns the names of the functions that one statement calls when it runs.
func ListCalledFunctions(sql string, hasBackslashEscapes bool) (functions []string) {
	switch first := (&lexer{sql: sql}).readToken(); {
	case first.isAnyWord("create", "alter", "drop", "grant", "revoke", "comment"):
	case first.isWord("do"):
		for _, code := range ListStrings(sql, hasBackslashEscapes) {
			called, _ := ListCalls(code)
			functions = append(functions, called...)
		}
	default:
		_, functions = ListObjectNames(sql, hasBackslashEscapes)
	}
	return functions
}

// ListCalls returns the names of the functions that code can call, and its string constants.
func ListCalls(code string) (functions, constants []string) {
	for _, statement := range AppendStatements(nil, code, false) {
		sql := code[statement.Start:statement.End]
		_, called := ListObjectNames(sql, false)
		functions, constants = append(functions, called...), append(constants, ListStrings(sql, false)...)
	}
	return functions, constants
}

// ListSettingPrefixes returns the constants of code that end with a dot, such as that of 'app.' || name.
func ListSettingPrefixes(code string) []string {
	var prefixes []string
	for _, match := range settingPrefixPattern.FindAllStringSubmatch(code, -1) {
		prefixes = append(prefixes, match[1])
	}
	return prefixes
}

// ListStrings returns the string constants of one statement.
func ListStrings(sql string, hasBackslashEscapes bool) []string {
	var constants []string
	tokens := lexer{sql: sql, hasBackslashEscapes: hasBackslashEscapes}
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if text, _ := current.decodeValue(); current.isString() {
			constants = append(constants, text)
		}
	}
	return constants
}
