package sqlscan

// IsChannelCommand reports whether the statement, whose text is sql, is LISTEN or NOTIFY. Those take no snapshot, and act only at the commit.
func (s *Statement) IsChannelCommand(sql string) bool {
	tokens := lexer{sql: sql}
	return s.Flags.Has(FlagNotifies|FlagMayPin) && tokens.readToken().isAnyWord("listen", "notify")
}
