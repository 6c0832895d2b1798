package pg

import "fmt"

// GetOwnerCommandSQL returns a statement that runs statement, which needs the owner of the relation with the quoted name.
// If the cell's role is not a member of that owner, it runs the equivalent command of cellshift_admin.execute_as_owner.
func GetOwnerCommandSQL(relation, statement, command string) string {
	return "DO " + QuoteLiteral(fmt.Sprintf(`BEGIN
		IF pg_catalog.to_regnamespace('cellshift_admin') IS NULL
			OR (SELECT pg_catalog.pg_has_role(relowner, 'USAGE') FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) %[1]s::pg_catalog.regclass) THEN
			%[2]s;
		ELSE
			PERFORM cellshift_admin.execute_as_owner(%[1]s, %[3]s);
		END IF; END`, QuoteLiteral(relation), statement, QuoteLiteral(command)))
}
