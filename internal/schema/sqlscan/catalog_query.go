package sqlscan

import (
	"bytes"
	"iter"
	"strings"
)

// usesObjectOIDs reports whether name, in lower case, is a system catalog, function or type through which a query can return or take the OID of a type.
// Another object can have the same OID, as after pg_upgrade, and must then have one number in all the queries of a tool such as pg_dump.
func usesObjectOIDs(name []byte) bool {
	suffix, isSystemName := bytes.CutPrefix(name, []byte("pg_"))
	if !isSystemName {
		switch string(name) {
		case "regtype", "to_regtype", "format_type", "oidvectortypes", "has_type_privilege", "obj_description", "regproc", "regprocedure", "regnamespace":
			return true
		default:
			return false
		}
	}
	switch string(suffix) {
	case "type", "typeof", "basetype", "attribute", "enum", "range", "class", "proc", "aggregate", "cast", "operator", "opclass", "opfamily", "am", "amop", "amproc",
		"constraint", "depend", "shdepend", "description", "seclabel", "seclabels", "init_privs", "default_acl", "sequence", "transform", "namespace", "extension",
		"attrdef", "index", "inherits", "partitioned_table", "rewrite", "trigger", "event_trigger", "policy", "language", "collation", "conversion",
		"statistic_ext", "roles", "authid", "database", "tablespace", "subscription", "user_mapping", "user_mappings", "describe_object", "identify_object":
		return true
	}
	for _, prefix := range []string{"get_", "ts_", "foreign_", "publication"} {
		if bytes.HasPrefix(suffix, []byte(prefix)) {
			return string(suffix) != "get_serial_sequence"
		}
	}
	return bytes.HasSuffix(suffix, []byte("_is_visible"))
}

// ReadsCatalog reports whether one statement uses such a name as a relation, a function or a type. A column or table of the application can have it too.
func ReadsCatalog(sql string, hasBackslashEscapes bool) bool {
	var buffer keywordBuffer
	var previous, beforePrevious token
	tokens, isFromClause := lexer{sql: sql, hasBackslashEscapes: hasBackslashEscapes}, map[int]bool{}
	startsRelation := false
	for current := tokens.readToken(); current.kind != tokenEnd; beforePrevious, previous, current = previous, current, tokens.readToken() {
		if name := buffer.foldName(current); usesObjectOIDs(name) {
			next := tokens.peekToken()
			isType := previous.isSymbol(':') || previous.isWord("as") && next.isSymbol(')') || next.isString()
			isQualified := previous.isSymbol('.') && strings.EqualFold(beforePrevious.text, "pg_catalog")
			if isType || isQualified || next.isSymbol('(') || startsRelation && bytes.HasPrefix(name, []byte("pg_")) {
				return true
			}
		}
		switch {
		case current.isAnyWord("from", "join", "table"):
			isFromClause[tokens.depth], startsRelation = true, true
		case current.isAnyWord("select", "where", "group", "order", "window", "values"):
			isFromClause[tokens.depth], startsRelation = false, false
		case current.isSymbol('('):
			isFromClause[tokens.depth] = startsRelation
		case !current.isWord("only"):
			startsRelation = current.isSymbol(',') && isFromClause[tokens.depth]
		}
	}
	return false
}

// StoredQueryName identifies a statement of SQL's PREPARE, or a cursor.
type StoredQueryName struct {
	Name     string
	IsCursor bool
}

// FindStoredQuery returns the name in PREPARE, DECLARE, EXECUTE or FETCH, or else the zero value. isDefinition is true for the first two.
func FindStoredQuery(sql string) (stored StoredQueryName, isDefinition bool) {
	tokens := lexer{sql: sql}
	first, name := tokens.readToken(), tokens.readToken()
	if !first.isAnyWord("prepare", "declare", "execute", "fetch") {
		return stored, false
	}
	for first.isWord("fetch") && !tokens.isAtEnd() {
		name = tokens.readToken()
	}
	stored.Name, _ = name.decodeValue()
	stored.IsCursor = first.isAnyWord("declare", "fetch")
	return stored, first.isAnyWord("prepare", "declare")
}

// IterateConstants yields the start and end offsets of the numbers and strings of one statement, with their quotes.
func IterateConstants(sql string, hasBackslashEscapes bool) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		tokens := lexer{sql: sql, hasBackslashEscapes: hasBackslashEscapes}
		for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
			start := tokens.offset - len(current.text)
			if current.kind == tokenString || current.kind == tokenEscapeString {
				start -= len("''")
			} else if current.kind != tokenNumber {
				continue
			}
			if !yield(start, tokens.offset) {
				return
			}
		}
	}
}

// ListCastOIDColumns returns the names that a result column can have if it is an OID which the statement casts to an integer or to text.
func ListCastOIDColumns(sql string, hasBackslashEscapes bool) (names []string) {
	tokens := lexer{sql: sql, hasBackslashEscapes: hasBackslashEscapes}
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		source, _ := current.decodeValue()
		isFunction := source == "to_regtype" || source == "pg_typeof"
		printsName := isFunction || source == "regtype"
		if !current.isName() || !printsName && !isTypeOIDColumn(source) {
			continue
		}
		cast := tokens
		for isFunction && cast.readToken().kind != tokenEnd && cast.depth > tokens.depth {
			continue
		}
		if !cast.acceptWord("as") && cast.readToken().text+cast.readToken().text != "::" {
			continue
		}
		target := token{tokenWord, strings.TrimPrefix(cast.readDottedName(), "pg_catalog.")}
		if !target.isAnyWord("int", "integer", "int4", "int8", "bigint") && (printsName || !target.isAnyWord("text", "varchar")) {
			continue
		}
		for cast.peekToken().isSymbol(')') {
			cast.readToken()
		}
		cast.acceptWord("as")
		if alias := cast.readToken(); alias.isName() && !alias.isWord("from") {
			name, _ := alias.decodeValue()
			names = append(names, name)
		} else {
			names = append(names, source, "to_regtype", "pg_typeof", "array_agg", "int4", "int8", "text", "varchar")
		}
	}
	return names
}

func isTypeOIDColumn(name string) bool {
	return strings.HasSuffix(name, "typid") || token{tokenWord, name}.isAnyWord("oid", "typarray", "typelem", "typbasetype", "rngsubtype", "reltype", "prorettype")
}
