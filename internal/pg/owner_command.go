package pg

// GetOwnerCommandSQL returns a statement that runs statement, which needs the owner of the relation with the quoted name.
// If the cell's role is not a member of that owner, it runs the equivalent command of cellshift_admin.execute_as_owner.
func GetOwnerCommandSQL(relation, statement, command string) string {
	return "DO " + QuoteLiteral(FormatSQL(`BEGIN
		IF pg_catalog.to_regnamespace('cellshift_admin') IS NULL
			OR (SELECT pg_catalog.pg_has_role(relowner, 'USAGE') FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) @relation@::pg_catalog.regclass) THEN
			@statement@;
		ELSE
			PERFORM cellshift_admin.execute_as_owner(@relation@, @command@);
		END IF; END`, Operands{"relation": QuoteLiteral(relation), "statement": statement, "command": QuoteLiteral(command)}))
}
