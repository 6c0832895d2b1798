package sqlscan

// BinaryCopy describes the rows of a COPY TO STDOUT in binary format.
type BinaryCopy struct {
	// Query has the columns of the rows, and also the generated columns of Table.
	Query string
	// Table is a name in SQL syntax. It is empty unless the statement names a table without a list of columns.
	Table string
}

// FindBinaryCopy returns false for any other statement. maskedSQL is the result of MaskTrailingBytes for sql.
func FindBinaryCopy(sql, maskedSQL string, hasBackslashEscapes bool) (found BinaryCopy, isBinary bool) {
	tokens := lexer{sql: maskedSQL, hasBackslashEscapes: hasBackslashEscapes}
	if !tokens.acceptWord("copy") {
		return found, false
	}
	isBinary = tokens.acceptWord("binary")
	table, parenthesized := "", ""
	for next := tokens.peekToken(); next.isSymbol('.') || next.isName() && (table == "" || table[len(table)-1] == '.'); next = tokens.peekToken() {
		tokens.skipSpace()
		start := tokens.offset
		tokens.readToken()
		table += sql[start:tokens.offset]
	}
	if tokens.peekToken().isSymbol('(') {
		tokens.readToken()
		for start := tokens.offset; tokens.depth > 0 && tokens.readToken().kind != tokenEnd; {
			parenthesized = sql[start : tokens.offset-1]
		}
	}
	if !tokens.acceptWord("to") || !tokens.acceptWord("stdout", "stdin") {
		return found, false
	}
	for !tokens.isAtEnd() {
		option := tokens.readToken()
		value, _ := tokens.peekToken().decodeValue()
		isBinary = isBinary || option.isWord("binary") && tokens.depth == 0 || option.isWord("format") && value == "binary"
	}
	switch {
	case table == "":
		found.Query = parenthesized
	case parenthesized == "":
		found.Query, found.Table = "TABLE ONLY "+table, table
	default:
		found.Query = "SELECT " + parenthesized + " FROM ONLY " + table
	}
	return found, isBinary
}
