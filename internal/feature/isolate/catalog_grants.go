package isolate

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// catalogGrantEntryPattern matches the archive entry with the privileges of a built-in function, and captures its name.
var catalogGrantEntryPattern = regexp.MustCompile(`(?m)^\d+; \d+ \d+ ACL pg_catalog FUNCTION (\w+)\(.*$`)

// ownGrantsSQL names the built-in functions whose privileges differ from their initial ones only for the session's role, unless that is a superuser.
const ownGrantsSQL = `
SELECT ARRAY(SELECT proname::text FROM pg_proc p LEFT JOIN pg_init_privs ON objoid = p.oid AND classoid = 'pg_proc'::regclass,
        coalesce(initprivs, acldefault('f', proowner)) initial_acl
    WHERE pronamespace = 'pg_catalog'::regnamespace AND proacl IS NOT NULL AND NOT current_setting('is_superuser')::boolean
    GROUP BY proname HAVING bool_and(proacl @> initial_acl AND NOT EXISTS (
        SELECT FROM unnest(proacl) item, aclexplode(ARRAY[item]) WHERE NOT initial_acl @> ARRAY[item] AND pg_get_userbyid(grantee) <> current_user)))`

// omitOwnCatalogGrants removes from entries the optional grants to the role of template, which only a superuser can repeat.
func omitOwnCatalogGrants(ctx context.Context, template domain.DSN, entries string) (string, error) {
	conn, err := pg.Connect(ctx, template)
	if err != nil {
		return "", err
	}
	defer pg.Close(conn)
	var functionNames []string
	if err := conn.QueryRow(ctx, ownGrantsSQL).Scan(&functionNames); err != nil {
		return "", fmt.Errorf("list the role's grants on functions of pg_catalog: %w", err)
	}
	return catalogGrantEntryPattern.ReplaceAllStringFunc(entries, func(entry string) string {
		if slices.Contains(functionNames, catalogGrantEntryPattern.FindStringSubmatch(entry)[1]) {
			return ""
		}
		return entry
	}), nil
}
