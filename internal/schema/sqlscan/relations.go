package sqlscan

import (
	"regexp"
	"strings"
)

// maxConstantDepth keeps the search of nested string constants linear in the size of the text.
const maxConstantDepth = 4

// variableNamePartPattern matches the part of a name that dynamic SQL fills in: a placeholder of format(), or the end of a constant.
var variableNamePartPattern = regexp.MustCompile(`_(%[\d$]*[sI]|$)`)

// rowResultPattern matches the ways to get a row without a FROM clause.
var rowResultPattern = regexp.MustCompile(`(?i)\b(fetch|returning)\b`)

// RelationName has an empty Schema if it is unqualified.
type RelationName struct{ Schema, Name string }

// HasReadRelation reports whether isMatch holds for a relation in a FROM list or after TABLE. It also searches
// string constants, which can be code. It can take another name for a relation, as that in extract(day FROM name).
func HasReadRelation(sql string, hasBackslashEscapes bool, isMatch func(RelationName) bool) bool {
	return searchStatements(sql, hasBackslashEscapes, 0, isMatch)
}

// ReadsRows reports whether sql can get values from a relation. It searches string constants only if includesConstants.
func ReadsRows(sql string, hasBackslashEscapes, includesConstants bool) bool {
	constantDepth := maxConstantDepth
	if includesConstants {
		constantDepth = 0
	}
	return rowResultPattern.MatchString(sql) || searchStatements(sql, hasBackslashEscapes, constantDepth, func(RelationName) bool { return true })
}

// searchStatements is HasReadRelation for sql inside constantDepth string constants.
func searchStatements(sql string, hasBackslashEscapes bool, constantDepth int, isMatch func(RelationName) bool) bool {
	for offset := 0; offset < len(sql); {
		tokens := lexer{sql: sql, offset: offset, hasBackslashEscapes: hasBackslashEscapes}
		if searchRelations(&tokens, constantDepth, isMatch) {
			return true
		}
		offset = tokens.offset + 1
	}
	return false
}

// searchRelations is HasReadRelation for one statement, which it consumes unless it finds a match.
func searchRelations(tokens *lexer, constantDepth int, isMatch func(RelationName) bool) bool {
	var buffer keywordBuffer
	var previous token
	// isFromList applies to the innermost parentheses or brackets, and enclosingLists has its values for the others.
	isFromList, expectsRelation, enclosingLists := false, false, make([]bool, 0, 16)
	for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
		isRelation := expectsRelation && current.isName()
		switch {
		case current.isString():
			if searchConstant(current, constantDepth+1, isMatch) {
				return true
			}
		case current.isSymbol('(') || current.isSymbol('['):
			enclosingLists, isFromList = append(enclosingLists, isFromList), expectsRelation
			continue
		case (current.isSymbol(')') || current.isSymbol(']')) && len(enclosingLists) > 0:
			isFromList, enclosingLists = enclosingLists[len(enclosingLists)-1], enclosingLists[:len(enclosingLists)-1]
		}
		expectsRelation = isFromList && current.isSymbol(',')
		if previous.isSymbol('.') {
			continue
		}
		switch string(buffer.foldWord(current)) {
		case "from":
			expectsRelation = !previous.isWord("distinct")
			isFromList = isFromList || expectsRelation
		case "join", "table":
			expectsRelation = true
		case "only":
			expectsRelation = isRelation
		case "select", "where", "group", "having", "window", "order", "returning", "into":
			isFromList = false
		default:
			if isRelation && matchRelation(current, *tokens, isMatch) {
				return true
			}
		}
	}
	return false
}

func searchConstant(constant token, constantDepth int, isMatch func(RelationName) bool) bool {
	if constantDepth > maxConstantDepth || !strings.ContainsAny(constant.text, " \t\n") {
		return false
	}
	text, _ := constant.decodeValue()
	if strings.Contains(text, "_%") || strings.HasSuffix(text, "_") {
		text = variableNamePartPattern.ReplaceAllLiteralString(text, "_0")
	}
	return searchStatements(text, false, constantDepth, isMatch)
}

// matchRelation applies isMatch to the dotted name that begins with first, unless that is a function's.
func matchRelation(first token, rest lexer, isMatch func(RelationName) bool) bool {
	var relation RelationName
	relation.Name, _ = first.decodeValue()
	next := rest.readToken()
	for ; next.isSymbol('.'); next = rest.readToken() {
		relation.Schema = relation.Name
		relation.Name, _ = rest.readToken().decodeValue()
	}
	return !next.isSymbol('(') && isMatch(relation)
}
