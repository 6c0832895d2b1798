package cellrole

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// grantMembershipsSQL runs @script@ and rolls it back, and then repeats the memberships that it has given @role@.
const grantMembershipsSQL = `
	DECLARE
		statements text;
	BEGIN
		BEGIN
			EXECUTE @script@;
			SELECT string_agg(format('GRANT %s TO %s', roleid::regrole, member::regrole), ';') INTO statements FROM pg_auth_members WHERE member = @role@::regrole;
			RAISE SQLSTATE 'CS000';
		EXCEPTION WHEN SQLSTATE 'CS000' THEN
			EXECUTE statements;
		END;
	END`

// grantMemberships gives a new role the memberships that it will work with, because a line of pg_hba.conf can match
// by one of them. It creates no object, so that dropping the role undoes it.
func grantMemberships(ctx context.Context, admin *pgx.Conn, role string) error {
	script := formatAdminSchema(role) + "SELECT cellshift_admin.grant_access(NULL)"
	block := strings.NewReplacer("@script@", pg.QuoteLiteral(script), "@role@", pg.QuoteLiteral(role)).Replace(grantMembershipsSQL)
	return executeDDL(ctx, admin, "DO "+pg.QuoteLiteral(block))
}
