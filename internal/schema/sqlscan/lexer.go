package sqlscan

import "strings"

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	tokenWord
	tokenQuotedName
	tokenString
	tokenEscapeString
	tokenDollarString
	tokenNumber
	tokenSymbol
)

// token is a lexical element. The text of a quoted token excludes the delimiters.
type token struct {
	kind tokenKind
	text string
}

func (t token) isWord(lowercase string) bool {
	return t.kind == tokenWord && len(t.text) == len(lowercase) && strings.EqualFold(t.text, lowercase)
}

func (t token) isAnyWord(lowercase ...string) bool {
	for _, word := range lowercase {
		if t.isWord(word) {
			return true
		}
	}
	return false
}

func (t token) isSymbol(symbol byte) bool { return t.kind == tokenSymbol && t.text[0] == symbol }

func (t token) isName() bool { return t.kind == tokenWord || t.kind == tokenQuotedName }

func (t token) isString() bool {
	return t.kind == tokenString || t.kind == tokenEscapeString || t.kind == tokenDollarString
}

var escapeDecoder = strings.NewReplacer(`''`, `'`, `\'`, `'`, `\\`, `\`)

// decodeValue returns what a name, number or string denotes. It fails for other
// tokens, and for backslash escapes other than those of quotes and backslashes.
func (t token) decodeValue() (value string, ok bool) {
	switch t.kind {
	case tokenWord:
		return strings.Map(foldASCII, t.text), true
	case tokenQuotedName:
		return strings.ReplaceAll(t.text, `""`, `"`), true
	case tokenString:
		return strings.ReplaceAll(t.text, `''`, `'`), true
	case tokenEscapeString:
		remainder := strings.ReplaceAll(strings.ReplaceAll(t.text, `\\`, ""), `\'`, "")
		return escapeDecoder.Replace(t.text), !strings.Contains(remainder, `\`)
	case tokenDollarString, tokenNumber:
		return t.text, true
	default:
		return "", false
	}
}

func foldASCII(character rune) rune {
	if 'A' <= character && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}

// lexer yields the tokens of one statement. It is a value, so a copy is a saved position.
type lexer struct {
	sql    string
	offset int
	depth  int
	// hasBackslashEscapes is the negation of standard_conforming_strings.
	hasBackslashEscapes bool
	// followsEscapeString means that a constant at offset continues the previous token, and so has its escapes.
	followsEscapeString bool
}

func isLetter(character byte) bool {
	return (character|0x20)-'a' < 26 || character == '_' || character >= 0x80
}

func isDigit(character byte) bool { return character-'0' < 10 }

// readToken returns tokenEnd, without advancing, at the end of the text and at a semicolon outside parentheses.
func (l *lexer) readToken() token {
	l.skipSpace()
	if l.offset == len(l.sql) {
		return token{}
	}
	start := l.offset
	first, hasEscapes := l.sql[start], l.hasBackslashEscapes || l.followsEscapeString
	l.followsEscapeString = false
	switch {
	case isLetter(first) || isDigit(first):
		end := start + 1
		for end < len(l.sql) && (isLetter(l.sql[end]) || isDigit(l.sql[end]) || l.sql[end] == '$' && isLetter(first)) {
			end++
		}
		l.offset = end
		if isDigit(first) {
			return token{tokenNumber, l.sql[start:end]}
		}
		if end == start+1 && first|0x20 == 'e' && end < len(l.sql) && l.sql[end] == '\'' {
			return l.readQuoted(tokenEscapeString)
		}
		return token{tokenWord, l.sql[start:end]}
	case first == '\'' && hasEscapes:
		return l.readQuoted(tokenEscapeString)
	case first == '\'':
		return l.readQuoted(tokenString)
	case first == '"':
		return l.readQuoted(tokenQuotedName)
	case first == '$':
		if quoted, ok := l.readDollarQuoted(); ok {
			return quoted
		}
	case first == ';' && l.depth <= 0:
		return token{}
	case first == '(':
		l.depth++
	case first == ')':
		l.depth--
	}
	l.offset++
	return token{tokenSymbol, l.sql[start:l.offset]}
}

func (l *lexer) peekToken() token {
	saved := *l
	return saved.readToken()
}

// acceptWord consumes the next token if it is one of the words.
func (l *lexer) acceptWord(lowercase ...string) bool {
	saved := *l
	if l.readToken().isAnyWord(lowercase...) {
		return true
	}
	*l = saved
	return false
}

// acceptModifier is acceptWord for a word that can also begin a dotted name, as in SET session.user_id.
func (l *lexer) acceptModifier(lowercase ...string) bool {
	saved := *l
	if l.acceptWord(lowercase...) && !l.peekToken().isSymbol('.') {
		return true
	}
	*l = saved
	return false
}

func (l *lexer) isAtEnd() bool { return l.peekToken().kind == tokenEnd }

// readDottedName consumes a name such as a."b" and returns it in lower case.
func (l *lexer) readDottedName() string {
	name := ""
	for l.peekToken().isName() {
		name += strings.ToLower(l.readToken().text)
		if !l.peekToken().isSymbol('.') {
			break
		}
		name += l.readToken().text
	}
	return name
}

func (l *lexer) skipSpace() {
	for l.offset < len(l.sql) {
		rest := l.sql[l.offset:]
		switch {
		case rest[0] <= ' ':
			l.offset++
		case strings.HasPrefix(rest, "--"):
			length := strings.IndexAny(rest, "\r\n")
			if length < 0 {
				length = len(rest)
			}
			l.offset += length
		case strings.HasPrefix(rest, "/*"):
			length, ok := measureBlockComment(rest)
			if !ok {
				// The server rejects the text, so it must not look like the end of a valid statement.
				l.depth++
				l.offset += length - 1
				return
			}
			l.offset += length
		default:
			return
		}
	}
}

func measureBlockComment(text string) (length int, isTerminated bool) {
	depth := 0
	for index := 0; index+1 < len(text); index++ {
		switch text[index : index+2] {
		case "/*":
			depth++
			index++
		case "*/":
			depth--
			index++
			if depth == 0 {
				return index + 1, true
			}
		}
	}
	return len(text), false
}

// readQuoted consumes a token that starts with its delimiter. An unterminated one is a symbol.
func (l *lexer) readQuoted(kind tokenKind) token {
	start := l.offset
	delimiter := l.sql[start]
	for index := start + 1; index < len(l.sql); index++ {
		switch character := l.sql[index]; {
		case character == '\\' && kind == tokenEscapeString:
			index++
		case character != delimiter:
		case index+1 < len(l.sql) && l.sql[index+1] == delimiter:
			index++
		default:
			l.offset, l.followsEscapeString = index+1, kind == tokenEscapeString
			return token{kind, l.sql[start+1 : index]}
		}
	}
	l.offset = len(l.sql)
	return token{tokenSymbol, l.sql[start:]}
}

func (l *lexer) readDollarQuoted() (token, bool) {
	rest := l.sql[l.offset:]
	tagLength := 1
	for tagLength < len(rest) && (isLetter(rest[tagLength]) || tagLength > 1 && isDigit(rest[tagLength])) {
		tagLength++
	}
	if tagLength == len(rest) || rest[tagLength] != '$' {
		return token{}, false
	}
	tag := rest[:tagLength+1]
	body, _, isTerminated := strings.Cut(rest[len(tag):], tag)
	if !isTerminated {
		l.offset = len(l.sql)
		return token{tokenSymbol, rest}, true
	}
	l.offset += 2*len(tag) + len(body)
	return token{tokenDollarString, body}, true
}
