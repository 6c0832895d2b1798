package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/cellrole"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/cell/guardedrole"
	"github.com/cellshift/cellshift/internal/cell/preparation"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/data/indexbuild"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/global"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// RemoveCell uninstalls the fence and forgets the cell. It returns the number of routes that it deleted.
func (a *Admin) RemoveCell(ctx context.Context, request *cellshiftv1.RemoveCellRequest) (int64, error) {
	name, force := request.GetName(), request.GetForce()
	access := proto.CloneOf(a.store.Cells.Get(name))
	if access == nil {
		return 0, newCellNotFoundError(name)
	}
	isReachable, err := a.checkRemovable(ctx, name, access, force)
	if err != nil {
		return 0, err
	}
	_, err = a.store.Cells.Update(ctx, name, func(record *authorityv1.Cell) error {
		if record.GetDsn() == "" {
			return newCellNotFoundError(name)
		}
		// A cell in another state has an unfinished `cell add` or `cell remove`.
		if count := a.tenants.CountTenants(name); count > 0 && record.GetState() == authorityv1.CellState_CELL_STATE_READY && !force && !request.GetDeleteRoutes() {
			return authority.NewError(authority.ErrInvalidState,
				"cell %s owns %d tenants, which routers would refuse: run `cellshift cell drain` first, or confirm with --delete-routes", name, count)
		}
		record.State = authorityv1.CellState_CELL_STATE_REMOVING
		return nil
	})
	if err := errors.Join(err, a.store.Synchronize(ctx)); err != nil {
		return 0, err
	}
	guard := a.store.Cells.NewGuard(name, a.store.Cells.GetEntry(name).Revision)
	failpoint.Reach("controller/after-cell-removing")
	tenantCount := a.tenants.CountTenants(name)
	err = forEach(ctx, a.listReferences(name), func(ctx context.Context, tenant authority.Tenant) error {
		_, err := a.store.UpdateTenant(ctx, tenant.Key, func(tenant authority.Tenant) error { return tenant.ForgetCell(name, isReachable) }, guard)
		return err
	})
	if err != nil {
		return 0, err
	}
	err = useRecord(ctx, name, access, func(s session) error {
		return lockInstallation(ctx, s, func() error {
			// A delayed removal must not uninstall the fence of a cell that was added again.
			if entry, err := a.store.Cells.Read(ctx, name); err != nil || a.store.Cells.NewGuard(name, entry.Revision) != guard {
				return err
			}
			if err := a.registrar.handOverSignUps(ctx, s, force); err != nil {
				return err
			}
			return a.uninstallCell(ctx, s, access)
		})
	})
	if err != nil {
		if !force || !errors.Is(err, ErrUnreachable) {
			return 0, err
		}
		slog.Warn("removing a cell without uninstalling its fence", "cell", name, "error", err)
	}
	if err := a.store.RemovedCells.Put(ctx, name, &authorityv1.Document{}); err != nil {
		return 0, err
	}
	a.cells.updateKnownCells(ctx, func(ctx context.Context, s session) error {
		return fence.DeleteKnownCell(ctx, s.Conn, domain.CellName(name))
	})
	return tenantCount, a.store.Cells.Delete(ctx, name, guard)
}

func (a *Admin) uninstallCell(ctx context.Context, s session, access *authorityv1.Cell) error {
	// A grant that began before the removal would limit a sequence again.
	if err := endOtherSessions(ctx, s); err != nil {
		return err
	}
	if err := idrange.ReleaseCell(ctx, authority.IDAllocationStore{Store: a.store}, domain.CellName(s.name), GetSessionDSN(access)); err != nil {
		return err
	}
	// A mover's idle sessions hold replication origins, which cannot be dropped while they are in use.
	if err := endOtherSessions(ctx, s); err != nil {
		return err
	}
	if err := useAdministrator(ctx, s, access, func(admin *pgx.Conn) error { return guardedrole.Uninstall(ctx, admin) }); err != nil {
		return err
	}
	if err := global.Uninstall(ctx, s.Conn); err != nil {
		return err
	}
	if err := fence.Uninstall(ctx, s.Conn); err != nil {
		return err
	}
	// Only now can no mover defer another index.
	if err := indexbuild.BuildConcurrently(ctx, s.Conn); err != nil {
		return err
	}
	return useSuperuser(ctx, s.name, access, func(admin session) error { return cellrole.Uninstall(ctx, admin.Conn) })
}

// checkRemovable fails if the removal would stop halfway, or lose data without force. It updates access as restoreRole does.
func (a *Admin) checkRemovable(ctx context.Context, name string, access *authorityv1.Cell, force bool) (isReachable bool, err error) {
	references := a.listReferences(name)
	if !force {
		if err := cmp.Or(checkUnused(name, references), a.installer.checkNotHome(name)); err != nil {
			return false, err
		}
	}
	err = restoreRole(ctx, name, access)
	if err == nil && !force {
		// Only the last step of the removal uses this DSN.
		if err = useSuperuser(ctx, name, access, func(session) error { return nil }); err != nil {
			err = fmt.Errorf("%w; if the cell's DSN has changed, repeat `cellshift cell add` first", err)
		}
	}
	if err == nil {
		err = useRecord(ctx, name, access, func(s session) error {
			if err := fence.CheckUninstallable(ctx, s); err != nil || force {
				return err
			}
			// The cell's role cannot see which file a setting is from.
			return cmp.Or(checkNoCopies(ctx, s), checkNoPreservedRows(ctx, s),
				useSuperuser(ctx, name, access, func(admin session) error { return checkNotPrepared(ctx, admin) }))
		})
	}
	switch {
	case pg.HasCode(err, pgerrcode.DependentObjectsStillExist):
		return false, authority.NewError(authority.ErrInvalidState, "%w", err)
	case errors.Is(err, ErrUnreachable) && force:
		return false, nil
	case errors.Is(err, ErrUnreachable):
		return false, fmt.Errorf("cannot uninstall the fence, and --force is not given: %w", err)
	case err != nil:
		return false, err
	}
	for _, tenant := range references {
		if err := tenant.Clone().ForgetCell(name, true); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (a *Admin) listReferences(name string) []authority.Tenant {
	var tenants []authority.Tenant
	for key, entry := range a.store.Tenants.List() {
		tenant := authority.Tenant{Key: domain.TenantKey(key), Tenant: entry.Value}
		if tenant.Cell == name || tenant.IsUsingCell(name) || slices.Contains(slices.Concat(tenant.RetainedCells, tenant.DuplicateCells, tenant.FormerCells), name) {
			tenants = append(tenants, tenant)
		}
	}
	return tenants
}

func checkUnused(name string, references []authority.Tenant) error {
	const maxExamples = 5
	var causes []string
	for _, tenant := range references {
		switch {
		case authority.IsActive(tenant.Move) && tenant.IsUsingCell(name):
			causes = append(causes, fmt.Sprintf("tenant %q is moving (wait, or run `cellshift move abort`)", tenant.Key))
		case tenant.IsUsingCell(name), slices.Contains(tenant.RetainedCells, name), tenant.Cell == name && len(tenant.RetainedCells) > 0:
			causes = append(causes, fmt.Sprintf("tenant %q has an old copy that depends on the fence (run `cellshift move purge`)", tenant.Key))
		}
	}
	if len(causes) > 0 {
		slices.Sort(causes)
		return authority.NewError(authority.ErrInvalidState, "cell %s is in use by %d tenants, and --force is not given: %s",
			name, len(causes), strings.Join(causes[:min(len(causes), maxExamples)], "; "))
	}
	return nil
}

// checkNoCopies fails if the cell fences a copy. The authority can lack its record, and without the fence nothing tells it from the owner's rows.
func checkNoCopies(ctx context.Context, s session) error {
	copies, err := fence.ListStatuses(ctx, s, fence.StateSealed, fence.StateImporting)
	switch {
	case pg.HasCode(err, pgerrcode.UndefinedTable):
		return nil
	case err != nil || len(copies) == 0:
		return err
	}
	return authority.NewError(authority.ErrInvalidState,
		"tenant %q has an old copy that depends on the fence (%d copies in all), and --force is not given: add its owner's cell if that is missing, and run `cellshift move purge`",
		copies[0].Tenant, len(copies))
}

// checkNotPrepared fails if the removal would delete the only record of the settings that `cell prepare` has replaced.
func checkNotPrepared(ctx context.Context, s session) error {
	isPrepared, err := preparation.IsPrepared(ctx, s.Conn)
	switch {
	case pg.HasCode(err, pgerrcode.UndefinedTable):
		return nil
	case err != nil || !isPrepared:
		return err
	}
	return authority.NewError(authority.ErrInvalidState,
		"it has the settings of `cell prepare`, and --force is not given: run `cellshift cell prepare %s --restore --dsn DSN` first", s.name)
}
