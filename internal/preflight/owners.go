package preflight

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const maxListedObjectCount = 5

const tableOwnersSQL = `SELECT rolname::text, rolsuper FROM pg_roles
	WHERE oid IN (SELECT relowner FROM pg_class WHERE relkind IN ('r', 'p') AND coalesce(pg_partition_root(oid), oid) = ANY ($1::oid[])) ORDER BY 1`

// checkOwners finds an owner that a migration has added since `cell add`, or that an earlier release has accepted. A revert is never delayed for it.
func (r *run) checkOwners(ctx context.Context) (problems []*problem, err error) {
	if r.IsRevert {
		return nil, nil
	}
	err = r.sessions.useSession(ctx, func(current session) error {
		sourceProblems, err := CheckOwners(ctx, current.source, r.SourceSchema)
		if err != nil {
			return err
		}
		targetProblems, err := CheckOwners(ctx, current.target, r.TargetSchema)
		problems = slices.CompactFunc(slices.Concat(sourceProblems, targetProblems), func(left, right *problem) bool { return left.Description == right.Description })
		return err
	})
	return problems, err
}

// CheckOwners returns the roles that trusted_owners must name.
func CheckOwners(ctx context.Context, querier pg.Querier, schema *tenancy.Schema) ([]*cellshiftv1.Problem, error) {
	codeProblems, err := CheckUntrustedCode(ctx, querier, schema)
	if err != nil {
		return nil, err
	}
	ownerProblems, err := checkSeveralOwners(ctx, querier, schema)
	return append(ownerProblems, codeProblems...), err
}

// CheckUntrustedCode refuses each role whose code would run as Cellshift's role, unless trusted_owners names it.
func CheckUntrustedCode(ctx context.Context, querier pg.Querier, schema *tenancy.Schema) ([]*cellshiftv1.Problem, error) {
	objects, err := fence.ListUntrustedCode(ctx, querier, schema)
	groups := sliceutil.GroupBy(objects, func(object fence.UntrustedCode) string { return string(object.Role) })
	return sliceutil.Map(groups, func(group []fence.UntrustedCode) *problem {
		descriptions := sliceutil.Map(group[:min(len(group), maxListedObjectCount)], func(object fence.UntrustedCode) string { return object.Description })
		return newUndeclared("privileges",
			fmt.Sprintf("role %s could act with the privileges of Cellshift's role (%d of %d causes): %s", group[0].Role, len(descriptions), len(group), strings.Join(descriptions, "; ")),
			"list the role under trusted_owners in the tenancy file, or give its functions to a superuser", newTrustedOwnerDeclaration(string(group[0].Role)))
	}), err
}

func newTrustedOwnerDeclaration(role string) tenancy.Declaration {
	return tenancy.NewListDeclaration(tenancy.TrustedOwnersKey, role, "These roles may obtain the privileges of Cellshift's role, which can read and write every table.")
}

// checkSeveralOwners refuses a cell whose tables have several owners, unless trusted_owners names those that are not superusers.
// An owner controls the fence's triggers on its tables, and their lookups read the others' tables.
func checkSeveralOwners(ctx context.Context, querier pg.Querier, schema *tenancy.Schema) ([]*cellshiftv1.Problem, error) {
	type owner struct {
		Name        string
		IsSuperuser bool
	}
	rows, _ := querier.Query(ctx, tableOwnersSQL, sliceutil.Map(schema.Tables, func(table *tenancy.Table) uint32 { return table.OID })) // CollectRows reports the error.
	owners, err := pgx.CollectRows(rows, pgx.RowToStructByPos[owner])
	if err != nil {
		return nil, fmt.Errorf("list the tables' owners: %w", err)
	}
	var declarations []tenancy.Declaration
	for _, found := range owners {
		if len(owners) > 1 && !found.IsSuperuser && !schema.TrustedOwners.Matches(found.Name) {
			declarations = append(declarations, newTrustedOwnerDeclaration(found.Name))
		}
	}
	if len(declarations) == 0 {
		return nil, nil
	}
	return []*problem{newUndeclared("privileges",
		fmt.Sprintf("the tables have the owners %s, and each could read rows of the others' tables through the fence's triggers",
			strings.Join(sliceutil.Map(owners, func(found owner) string { return found.Name }), ", ")),
		"give the tables one owner, or list each under trusted_owners in the tenancy file", declarations...)}, nil
}
