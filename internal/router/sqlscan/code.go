package sqlscan

import (
	"regexp"
	"strings"
)

var settingPrefixPattern = regexp.MustCompile(`'([\w.]+\.)(?:%[sI])?'`)

// opaqueFlags are the effects of SQL whose text is not known.
const opaqueFlags = FlagChangesSettings | FlagMayPin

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
		for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
			s.scanCodeToken(previous, current, &tokens)
		}
		offset = tokens.offset + 1
	}
}

func (s *Statement) scanCodeToken(previous, current token, tokens *lexer) {
	isFirst := previous.kind == tokenEnd || previous.isAnyWord("begin", "atomic", "then", "else", "loop")
	switch {
	case current.isString():
		// The literal can be a part of dynamic SQL.
		if text, _ := current.decodeValue(); strings.ContainsAny(text, " (") {
			s.scanCode(text)
		}
	case current.isWord("execute"):
		if !startsWithKnownCommand(*tokens) {
			s.Flags |= opaqueFlags
		}
	case isFirst && current.isAnyWord("set", "reset", "discard"):
		arguments := *tokens
		if !arguments.acceptWord("local", "constraints", "transaction") {
			arguments.acceptWord("session")
			s.addSetting(arguments.readDottedName())
		}
	case isFirst && current.isAnyWord("listen", "prepare"):
		s.Flags |= FlagMayPin
	default:
		var buffer keywordBuffer
		s.scanSessionEffect(buffer.foldName(current), previous, tokens)
	}
}

// startsWithKnownCommand reports whether the argument of EXECUTE begins with a literal command that creates no session state by itself.
func startsWithKnownCommand(tokens lexer) bool {
	if tokens.acceptWord("function", "procedure", "on") {
		// This is CREATE TRIGGER or GRANT.
		return true
	}
	if tokens.acceptWord("format") {
		tokens.readToken()
	}
	literal := tokens.readToken()
	command := lexer{sql: literal.text}
	return literal.isString() && (command.acceptWord("select", "insert", "update", "delete", "merge", "with", "alter", "drop", "truncate", "refresh", "analyze", "lock") ||
		command.acceptWord("create") && command.acceptWord("table", "index", "unique", "sequence", "schema", "trigger"))
}

// scanCodeBlock inspects the string arguments of DO. A block is atomic unless it has COMMIT, ROLLBACK or CALL.
func (s *Statement) scanCodeBlock(arguments lexer) {
	for argument := arguments.readToken(); argument.kind != tokenEnd; argument = arguments.readToken() {
		if !argument.isString() {
			continue
		}
		code, _ := argument.decodeValue()
		s.scanCode(code)
		// The block's calls are conditional, and its parameters are not those of the statement.
		s.Flags |= FlagConditional
		// Searching the raw text also covers other languages. A false match costs only time.
		lowercase := strings.ToLower(code)
		if containsAny(lowercase, "commit", "rollback", "call") {
			s.Kind = KindStandalone
		}
		if containsAny(lowercase, "temp", "listen", "advisory", "prepare", "hold", "create") {
			s.Flags |= FlagMayPin
		}
		if containsAny(lowercase, "create", "alter") {
			s.Flags |= FlagChangesCatalog
		}
		if s.Flags.Has(FlagChangesSettings) {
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
