package pg

import "fmt"

// RestrictedView is the name under which a statement of GetRestrictedSQL reads and writes its relation. It has the
// relation's columns, tableoid and ctid. It belongs to the session's role, so no policy of the relation applies to it.
const RestrictedView = "pg_temp.cellshift_relation"

// restrictedSQL evaluates one statement as the expression of an index, because an index build is a security-restricted
// operation of the table's owner. Unlike under SET ROLE or in a SECURITY DEFINER function, the application's code can then
// neither change the role, nor leave a setting, a prepared statement, a cursor or a deferred trigger for the session's role.
const restrictedSQL = `
	CREATE VIEW ` + RestrictedView + ` AS SELECT tableoid, ctid, * FROM %[1]s;
	GRANT SELECT, INSERT, UPDATE ON ` + RestrictedView + ` TO %[2]s;
	CREATE FUNCTION pg_temp.cellshift_execute(text) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; RETURN true; END';
	CREATE FUNCTION pg_temp.cellshift_evaluate(text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN pg_temp.cellshift_execute($1); END';
	GRANT EXECUTE ON FUNCTION pg_temp.cellshift_execute, pg_temp.cellshift_evaluate TO %[2]s;
	CREATE TABLE pg_temp.cellshift_statement AS SELECT %[3]s::text AS statement;
	ALTER TABLE pg_temp.cellshift_statement OWNER TO %[2]s;
	CREATE INDEX ON pg_temp.cellshift_statement (pg_temp.cellshift_evaluate(statement));
	DROP TABLE pg_temp.cellshift_statement;
	DROP FUNCTION pg_temp.cellshift_evaluate, pg_temp.cellshift_execute;
	DROP VIEW ` + RestrictedView + `;`

// GetRestrictedSQL returns statements that run statement as the owner, with its settings, in a security-restricted operation.
// They return no rows. relation is the FROM item behind RestrictedView. The scope must have IsRestricted.
func (scope ExpressionContext) GetRestrictedSQL(relation, statement string) string {
	settings := ExpressionContext{settings: scope.settings, CallsApplicationCode: true}
	return fmt.Sprintf(restrictedSQL, relation, QuoteIdentifier(scope.Owner), QuoteLiteral("SET LOCAL row_security = on;"+settings.GetEnterSQL()+statement))
}

// GetTemporaryTableSQL returns statements that create a table which lasts until the end of the transaction, and which the owner can fill and read.
func (scope ExpressionContext) GetTemporaryTableSQL(name, columnDefinitions string) string {
	script := fmt.Sprintf("CREATE TEMPORARY TABLE %s (%s) ON COMMIT DROP;", name, columnDefinitions)
	if scope.CanAssumeOwner || scope.IsRestricted {
		script += fmt.Sprintf("GRANT SELECT, INSERT ON %s TO %s;", name, QuoteIdentifier(scope.Owner))
	}
	return script
}
