package fence

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func hasGlobalTables(schema *tenancy.Schema) bool {
	return slices.ContainsFunc(schema.Tables, func(table *tenancy.Table) bool { return table.Kind == tenancy.KindGlobal })
}

// SavePrivilegePolicy makes the event triggers enforce the roles and trusted owners of schema. It needs an installed fence, and writes nothing if they are current.
func SavePrivilegePolicy(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema) error {
	tablesWithoutTenants := listRelations(schema, func(table *tenancy.Table) bool {
		return isFenced(table) && table.Kind != tenancy.KindOwned && table.Kind != tenancy.KindShared
	})
	var policy string
	var isCurrent bool
	err := conn.QueryRow(ctx, `SELECT policy::text, policy IS NOT DISTINCT FROM cellshift.get_privilege_policy() FROM jsonb_build_object(
		'trusted_owners', $1::text[]::text, 'declared_roles', $2::text[]::text, 'tables_without_tenants', $3::oid[]::text, 'has_global_tables', $4::boolean) AS policy`,
		schema.TrustedOwners.FormatLikePatterns(), schema.Roles.ListDeclared().FormatLikePatterns(), tablesWithoutTenants, hasGlobalTables(schema)).Scan(&policy, &isCurrent)
	if err == nil && !isCurrent {
		err = ExecuteDDL(ctx, conn, "COMMENT ON TABLE cellshift.privilege_policy IS "+pg.QuoteLiteral(policy))
	}
	if err != nil {
		return fmt.Errorf("save the declared roles and %s: %w", tenancy.TrustedOwnersKey, err)
	}
	return nil
}

// UntrustedCode is an object through which Role, which trusted_owners does not match, could act with the privileges of Cellshift's role.
type UntrustedCode struct {
	Role        domain.RoleName
	Description string
}

// ListUntrustedCode needs no fence, and evaluates none of the application's code. querier is a session of Cellshift's role.
func ListUntrustedCode(ctx context.Context, querier pg.Querier, schema *tenancy.Schema) ([]UntrustedCode, error) {
	rows, _ := querier.Query(ctx, `SELECT role_name, description FROM (
			SELECT oid, $1::text[], $2::boolean, $3::integer, '{}'::oid[] FROM pg_roles WHERE rolname = session_user
		) AS parameter(fence_owner, trusted_patterns, has_global_tables, max_age, named_functions), LATERAL (`+readSQL("untrusted_code")+`) AS code ORDER BY 1, 2`,
		schema.TrustedOwners.FormatLikePatterns(), hasGlobalTables(schema), math.MaxInt32) // CollectRows reports the error.
	found, err := pgx.CollectRows(rows, pgx.RowToStructByPos[UntrustedCode])
	if err != nil {
		return nil, fmt.Errorf("list the code of untrusted roles: %w", err)
	}
	return found, nil
}
