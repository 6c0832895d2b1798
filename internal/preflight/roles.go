package preflight

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/guardedrole"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	// earlierSessionTimeout lets the routers replace their connections after a `tenancy apply`.
	earlierSessionTimeout      = 5 * time.Second
	earlierSessionPollInterval = 100 * time.Millisecond

	guardedRoleComment = "These roles can then use tenants' tables only after naming a tenant, to a router or to cellshift.check_owner. Route the application first:\n" +
		"`tenancy apply --dry-run` lists the sessions that bypass the routers. List a role under unguarded_roles instead if it may read old copies, as a backup does."
)

// checkRoles refuses a move whose old or incomplete copy an application's session could read. A revert creates no further copy.
func (r *run) checkRoles(ctx context.Context) ([]*problem, error) {
	if r.IsRevert {
		return nil, nil
	}
	return r.listRoleProblems(ctx, earlierSessionTimeout)
}

// CheckRoles repeats the check of the roles for a move in progress. It does not wait for sessions to end.
func CheckRoles(ctx context.Context, request Request) ([]*cellshiftv1.Problem, error) {
	sessions := newSessionPool(request)
	defer sessions.close()
	return (&run{Request: request, sessions: sessions}).listRoleProblems(ctx, 0)
}

func (r *run) listRoleProblems(ctx context.Context, sessionTimeout time.Duration) (problems []*problem, err error) {
	err = r.sessions.useSession(ctx, func(current session) error {
		sourceProblems, err := checkCellRoles(ctx, current.source, r.SourceName, r.SourceSchema, sessionTimeout)
		if err != nil {
			return err
		}
		targetProblems, err := checkCellRoles(ctx, current.target, r.TargetName, r.TargetSchema, sessionTimeout)
		problems = slices.Concat(sourceProblems, targetProblems)
		return err
	})
	return problems, err
}

func checkCellRoles(ctx context.Context, conn *pgx.Conn, cell domain.CellName, schema *tenancy.Schema, sessionTimeout time.Duration) (problems []*problem, err error) {
	scope := guardedrole.Scope{Roles: schema.Roles.Guarded, Schema: schema}
	statuses, err := scope.ListStatuses(ctx, conn)
	if err != nil {
		return nil, fmt.Errorf("cell %s: %w", cell, err)
	}
	var enforcedRoles []domain.RoleName
	for _, status := range statuses {
		subject := fmt.Sprintf("role %s on cell %s", status.Role, cell)
		switch {
		case !schema.Roles.IsDeclared(status.Role):
			problems = append(problems, newUndeclared("roles", subject+" can use tenants' tables, and is in neither guarded_roles nor unguarded_roles, so it could read an old copy",
				"declare each such role in the tenancy file", tenancy.NewListDeclaration(tenancy.GuardedRolesKey, string(status.Role), guardedRoleComment)))
		case !slices.Contains(scope.Roles, status.Role):
		case status.Obstacle != "":
			problems = append(problems, newBlocker("roles", subject+" cannot be guarded: "+status.Obstacle,
				"give the application a role without superuser and without a default role on a current PostgreSQL, or list this one under unguarded_roles"))
		case !status.IsEnforced:
			statements, err := scope.ListStatements(ctx, conn)
			if err != nil {
				return nil, fmt.Errorf("cell %s: %w", cell, err)
			}
			problems = append(problems, newBlocker("roles", subject+" is in guarded_roles, but its sessions are not guarded yet",
				"route the application, and repeat `cellshift tenancy apply`; if Cellshift's role cannot change roles, first "+guardedrole.FormatRemedy(statements)))
		case len(status.ExposedRelations) > 0:
			relations := strings.Join(status.ExposedRelations, ", ")
			problems = append(problems, newBlocker("roles", fmt.Sprintf("%s can use %s without naming a tenant, through a grant to PUBLIC", subject, relations),
				fmt.Sprintf("on every cell, grant those privileges to the roles that need them, and run `REVOKE ALL ON %s FROM PUBLIC`", relations)))
		default:
			enforcedRoles = append(enforcedRoles, status.Role)
		}
	}
	sessionProblems, err := checkEarlierSessions(ctx, conn, cell, enforcedRoles, sessionTimeout)
	return append(problems, sessionProblems...), err
}

func checkEarlierSessions(ctx context.Context, conn *pgx.Conn, cell domain.CellName, roles []domain.RoleName, timeout time.Duration) ([]*problem, error) {
	for deadline := time.Now().Add(timeout); len(roles) > 0; {
		sessions, err := guardedrole.ListEarlierSessions(ctx, conn, roles)
		if err != nil || len(sessions) == 0 {
			return nil, err
		}
		if time.Now().After(deadline) {
			commands := sliceutil.Map(sliceutil.GroupBy(sessions, func(found guardedrole.Session) string { return found.Server }), func(group []guardedrole.Session) string {
				processIDs := sliceutil.Map(group, func(found guardedrole.Session) string { return fmt.Sprint(found.ProcessID) })
				return fmt.Sprintf("on %s of cell %s: `SELECT pg_terminate_backend(unnest(ARRAY[%s]))`", group[0].Server, cell, strings.Join(processIDs, ", "))
			})
			return []*problem{newBlocker("roles",
				fmt.Sprintf("cell %s has sessions from before their role was guarded, which could read an old copy: %s", cell, guardedrole.FormatSessions(sessions)),
				"let those clients reconnect, or run "+strings.Join(commands, ", and "))}, nil
		}
		if err := pg.Sleep(ctx, earlierSessionPollInterval); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
