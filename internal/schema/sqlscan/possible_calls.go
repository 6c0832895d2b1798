package sqlscan

import (
	"strings"
	"unicode"
)

// CallKey stands for all spellings of a function's name, or for the code that the server runs without a call.
type CallKey string

// Keys that no name has.
const (
	// CallOfRead is the code of views, policies, constraints, types and operators, which any statement can run.
	CallOfRead CallKey = "\x80read"
	// CallOfWrite is the code of triggers and defaults.
	CallOfWrite CallKey = "\x80write"
	// CallOfDDL is the code of event triggers.
	CallOfDDL CallKey = "\x80DDL"
)

// maxNameLength is the length in bytes to which the server truncates a name.
const maxNameLength = 63

// NewCallKey returns the key of a function's name. The bytes of one that is not ASCII depend on the client's encoding, so all those share a key.
func NewCallKey(name string) CallKey {
	if strings.ContainsFunc(name, func(character rune) bool { return character > unicode.MaxASCII }) {
		return "\x80"
	}
	return CallKey(name[:min(len(name), maxNameLength)])
}

// ListPossibleCalls returns everything but CallOfRead that the grammar allows code to call: f(x), and x.f, which also means f(x).
// Unlike ListCalledFunctions, it includes DDL, which evaluates expressions too. It searches string constants only after a leading DO.
func ListPossibleCalls(code string, hasBackslashEscapes bool) []CallKey {
	return appendPossibleCalls(nil, code, hasBackslashEscapes, (&lexer{sql: code}).readToken().isWord("do"))
}

func appendPossibleCalls(keys []CallKey, code string, hasBackslashEscapes, includesConstants bool) []CallKey {
	for offset := 0; offset < len(code); {
		tokens := lexer{sql: code, offset: offset, hasBackslashEscapes: hasBackslashEscapes}
		var previous token
		for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
			if current.isName() && (previous.isSymbol('.') || tokens.peekToken().isSymbol('(')) {
				name, _ := current.decodeValue()
				keys = append(keys, NewCallKey(name))
			}
			switch {
			case current.isAnyWord("insert", "update", "delete", "merge", "truncate", "copy") && !previous.isAnyWord("for", "key"):
				keys = append(keys, CallOfWrite)
			case current.isWord("create") || beginsStatement(previous) && current.isAnyWord("alter", "drop", "grant", "revoke", "comment", "security", "import", "refresh", "reindex"):
				keys = append(keys, CallOfWrite, CallOfDDL)
			case includesConstants && current.isString():
				block, _ := current.decodeValue()
				keys = appendPossibleCalls(keys, block, hasBackslashEscapes, false)
			}
		}
		offset = tokens.offset + 1
	}
	return keys
}
