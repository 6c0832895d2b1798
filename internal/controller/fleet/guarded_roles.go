package fleet

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/cell/guardedrole"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// guardRoles applies guarded_roles to the cell. `cell add` must not break an application that names no tenant yet, so a cell
// that has tenants gets a new guarded role only from a `tenancy apply` that follows its registration. isApplying means that the caller is one.
func (i *Installer) guardRoles(ctx context.Context, s session, isApplying bool) error {
	schema, err := i.ensureInstalled(ctx, s)
	if err != nil {
		return err
	}
	if len(schema.Roles.Guarded) == 0 {
		if isInstalled, err := guardedrole.IsInstalled(ctx, s); err != nil || !isInstalled {
			return err
		}
	}
	return lockInstallation(ctx, s, func() error {
		// Reading under the lock keeps a delayed call from undoing a removal or a newer file.
		if _, err := i.readCellGuard(ctx, s.name); err != nil {
			return err
		}
		config, err := i.readTenancy(ctx)
		if err != nil {
			return err
		}
		scope := guardedrole.Scope{Roles: config.GetRoles().Guarded, Schema: schema}
		if !isApplying && i.store.Tenancy.GetEntry().Revision < i.store.Cells.GetEntry(s.name).CreateRevision {
			if scope.Roles, err = listRolesOfNewCell(ctx, s, scope); err != nil {
				return err
			}
		}
		return scope.Enforce(ctx, s.Conn, func(work func(*pgx.Conn) error) error {
			return useAdministrator(ctx, s, i.store.Cells.Get(s.name), work)
		})
	})
}

// checkRolesOfOldCopies fails for a role that has gained access after a cutover's check. A file without a guarded role has no guard to bypass.
func checkRolesOfOldCopies(ctx context.Context, s session, schema *tenancy.Schema) error {
	if len(schema.Roles.Guarded) == 0 {
		return nil
	}
	if copies, err := fence.ListStatuses(ctx, s, fence.StateImporting, fence.StateSealed); err != nil || len(copies) == 0 {
		return err
	}
	statuses, err := guardedrole.Scope{Roles: schema.Roles.Guarded, Schema: schema}.ListStatuses(ctx, s.Conn)
	for _, status := range statuses {
		if !schema.Roles.IsDeclared(status.Role) {
			return fmt.Errorf("role %s can read a tenant's old or incomplete copy: list it under %s or %s", status.Role, tenancy.GuardedRolesKey, tenancy.UnguardedRolesKey)
		}
	}
	return err
}

// useAdministrator runs work as the role of record's own DSN. s is a session of the cell's role, which can be the same.
func useAdministrator(ctx context.Context, s session, record *authorityv1.Cell, work func(*pgx.Conn) error) error {
	if record.GetRoleDsn() == "" {
		return work(s.Conn)
	}
	return useSuperuser(ctx, s.name, record, func(admin session) error { return work(admin.Conn) })
}

// listRolesOfNewCell returns all roles of scope if the cell has no tenant or has a copy of one, and otherwise those that it has guarded before.
// A restore can have removed both the guard and its record from a cell that a tenant has left.
func listRolesOfNewCell(ctx context.Context, s session, scope guardedrole.Scope) ([]domain.RoleName, error) {
	var hasTenant bool
	if err := s.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+scope.Schema.Root.GetRelation()+")").Scan(&hasTenant); err != nil {
		return nil, fmt.Errorf("look for a root row: %w", err)
	}
	if copies, err := fence.ListStatuses(ctx, s, fence.StateImporting, fence.StateSealed); err != nil || !hasTenant || len(copies) > 0 {
		return scope.Roles, err
	}
	return guardedrole.ListRecordedRoles(ctx, s, scope.Roles)
}

// listSessionWarnings returns a warning with the open sessions of the roles that config would begin to guard.
func (i *Installer) listSessionWarnings(ctx context.Context, s session, config *tenancy.Config) ([]*cellshiftv1.Problem, error) {
	recorded, err := guardedrole.ListRecordedRoles(ctx, s, config.GetRoles().Guarded)
	if err != nil {
		return nil, err
	}
	roles := slices.DeleteFunc(slices.Clone(config.GetRoles().Guarded), func(role domain.RoleName) bool { return slices.Contains(recorded, role) })
	sessions, err := guardedrole.ListEarlierSessions(ctx, s.Conn, roles)
	if err != nil {
		return nil, err
	}
	routerIDs := i.quotas.ListRouterProcessIDs(domain.CellName(s.name))
	sessions = slices.DeleteFunc(sessions, func(found guardedrole.Session) bool {
		return routerIDs[found.ProcessID] || found.Application == pg.RouterApplicationName
	})
	if len(sessions) == 0 {
		return nil, nil
	}
	return []*cellshiftv1.Problem{{
		Check: "roles",
		Description: fmt.Sprintf("on cell %s, these sessions bypass the routers, and after reconnecting get SQLSTATE 42501 from a tenant's table unless their transaction calls cellshift.check_owner: %s",
			s.name, guardedrole.FormatSessions(sessions)),
		Remedy: "connect them to a router with their tenant, or give cell-wide jobs a role of unguarded_roles",
	}}, nil
}

// PlanGuardedRoles returns the sessions that ApplyTenancy would affect. It skips the cells that are unreachable, and an invalid file has none.
func (i *Installer) PlanGuardedRoles(ctx context.Context, file []byte) (problems []*cellshiftv1.Problem) {
	config, err := tenancy.ParseNewFile(file)
	if err != nil || len(config.GetRoles().Guarded) == 0 {
		return nil
	}
	var mutex sync.Mutex
	err = i.cells.useReadyCells(ctx, func(s session) error {
		warnings, err := i.listSessionWarnings(ctx, s, config)
		mutex.Lock()
		defer mutex.Unlock()
		problems = append(problems, warnings...)
		return err
	})
	if err != nil {
		problems = append(problems, &cellshiftv1.Problem{Check: "roles", Description: "some sessions could not be listed: " + err.Error(), Remedy: "see `cellshift cell list`"})
	}
	slices.SortFunc(problems, func(left, right *cellshiftv1.Problem) int {
		return strings.Compare(left.Description, right.Description)
	})
	return problems
}
