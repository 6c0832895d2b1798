package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/idrange"
	"github.com/cellshift/cellshift/internal/indexbuild"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/preflight"
	"github.com/cellshift/cellshift/internal/tenancy"
)

var cellNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// A mover's idle sessions hold replication origins, which cannot be dropped while they are in use.
const endOtherSessionsSQL = `SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity
	WHERE datname = current_database() AND usename = session_user AND application_name = 'cellshift' AND pid <> pg_backend_pid()`

// AddCell registers a database as a cell. It can be repeated after any failure.
func (f *Fleet) AddCell(ctx context.Context, request *cellshiftv1.AddCellRequest, isIsolated bool) (*cellshiftv1.AddCellResponse, error) {
	name, dsn := request.GetName(), domain.DSN(request.GetDsn())
	if !cellNamePattern.MatchString(name) {
		return nil, authority.NewError(authority.ErrInvalidArgument, "cell name %q must be up to 128 letters, digits, dots, hyphens and underscores", name)
	}
	config, err := f.readTenancy(ctx)
	if err != nil {
		return nil, err
	}
	s, err := openSession(ctx, name, dsn)
	if err != nil {
		return nil, err
	}
	defer pg.Close(s.Conn)
	problems, err := preflight.CheckCell(ctx, s)
	if err != nil {
		return nil, err
	}
	publicationProblems, err := preflight.CheckSubscribers(ctx, s, request.GetAllowAllTablesPublication())
	if err != nil {
		return nil, err
	}
	problems = append(problems, publicationProblems...)
	if err := preflight.GetBlockingError(&cellshiftv1.Plan{Problems: problems}); err != nil {
		return nil, authority.NewError(authority.ErrInvalidState, "%w", err)
	}
	schema, err := tenancy.LoadSchema(ctx, s, config)
	if err != nil {
		return nil, authority.NewError(authority.ErrInvalidState, "the tenancy file does not match the schema of cell %s: %w", name, err)
	}
	if err := f.recordCell(ctx, s, schema, dsn, isIsolated); err != nil {
		return nil, err
	}
	failpoint.Reach("controller/after-cell-record")
	if err := f.setUpCell(ctx, s, dsn); err != nil {
		return nil, fmt.Errorf("set up cell %s (repeat `cellshift cell add`, or undo it with `cellshift cell remove`): %w", name, err)
	}
	response := &cellshiftv1.AddCellResponse{Problems: append(problems, listSchemaWarnings(name, schema)...)}
	for _, tenant := range f.ListDuplicateTenants() {
		if slices.Contains(tenant.GetDuplicateCells(), name) {
			response.DuplicateTenants = append(response.DuplicateTenants, string(tenant.Key))
		}
	}
	slices.Sort(response.DuplicateTenants)
	return response, nil
}

func (f *Fleet) recordCell(ctx context.Context, s session, schema *tenancy.Schema, dsn domain.DSN, isIsolated bool) error {
	identity, err := f.readUniqueIdentity(ctx, s)
	if err != nil {
		return err
	}
	config, err := pg.ParseConfig(dsn)
	if err != nil {
		return err
	}
	address := &cellshiftv1.CellAddress{Name: s.name}
	address.Hosts, _ = pg.SplitHosts(config)
	var isInstalled bool
	if err := s.QueryRow(ctx, `SELECT current_database(), to_regnamespace('cellshift') IS NOT NULL`).Scan(&address.Database, &isInstalled); err != nil {
		return fmt.Errorf("read the database's name: %w", err)
	}
	// For a ready cell the call only replaces the DSN, which a duplicate must not prevent.
	if f.store.Cells.Get(s.name).GetState() != authorityv1.CellState_CELL_STATE_READY {
		if err := f.checkUniqueKeys(ctx, s, schema, isInstalled); err != nil {
			return err
		}
	}
	_, err = f.store.Cells.Update(ctx, s.name, func(record *authorityv1.Cell) error {
		switch state := record.GetState(); {
		case state == authorityv1.CellState_CELL_STATE_UNSPECIFIED:
			record.State, record.Identity, record.Isolated = authorityv1.CellState_CELL_STATE_ADDING, identity.physicalID, isIsolated
		case state == authorityv1.CellState_CELL_STATE_REMOVING:
			return authority.NewError(authority.ErrInvalidState, "cell %s is being removed: finish `cellshift cell remove` first", s.name)
		case !identity.matchesCell(s.name, record.GetIdentity()), state == authorityv1.CellState_CELL_STATE_READY && !isInstalled:
			return authority.NewError(authority.ErrInvalidState, "cell %s is already registered, with another database", s.name)
		}
		record.Dsn, record.Address = string(dsn), address
		return nil
	})
	return errors.Join(err, f.store.Synchronize(ctx))
}

func (f *Fleet) setUpCell(ctx context.Context, s session, dsn domain.DSN) error {
	f.forgetInstallation(s.name) // The catalog's digest does not cover a renamed role.
	schema, err := f.ensureInstalled(ctx, s)
	if err != nil {
		return err
	}
	if _, err := f.reconcileCell(ctx, s); err != nil && !errors.Is(err, errInconsistent) {
		return err
	}
	if err := f.claimRootRows(ctx, s, schema); err != nil {
		return err
	}
	if err := f.insertFenceRows(ctx, s, f.tenants.listClaims()); err != nil {
		return err
	}
	cells := f.listDSNs()
	cells[domain.CellName(s.name)] = dsn
	if err := idrange.AssignShares(ctx, authority.LedgerStore{Store: f.store}, domain.CellName(s.name), cells, schema); err != nil {
		return err
	}
	// AssignShares can have created tables, which the roles that dump the database must be able to read.
	if _, err := f.ensureInstalled(ctx, s); err != nil {
		return err
	}
	_, err = f.store.Cells.Update(ctx, s.name, func(record *authorityv1.Cell) error {
		if record.GetState() == authorityv1.CellState_CELL_STATE_ADDING {
			record.State = authorityv1.CellState_CELL_STATE_READY
		}
		if record.GetState() != authorityv1.CellState_CELL_STATE_READY {
			return newCellNotFoundError(s.name)
		}
		return nil
	})
	return err
}

// RemoveCell uninstalls the fence and forgets the cell. It returns the number of routes that it deleted.
func (f *Fleet) RemoveCell(ctx context.Context, request *cellshiftv1.RemoveCellRequest) (int64, error) {
	name, force := request.GetName(), request.GetForce()
	if f.store.Cells.Get(name) == nil {
		return 0, newCellNotFoundError(name)
	}
	if !force {
		if err := f.checkRemovable(name); err != nil {
			return 0, err
		}
	}
	err := f.useCell(ctx, name, func(s session) error { return fence.CheckUninstallable(ctx, s) })
	switch {
	case pg.HasCode(err, pgerrcode.DependentObjectsStillExist):
		return 0, authority.NewError(authority.ErrInvalidState, "%w", err)
	case errors.Is(err, ErrUnreachable) && !force:
		return 0, fmt.Errorf("cannot uninstall the fence, and --force is not given: %w", err)
	case err != nil && !errors.Is(err, ErrUnreachable):
		return 0, err
	case err == nil && slices.ContainsFunc(f.listReferences(name), func(tenant authority.Tenant) bool { return tenant.Cutover != nil && tenant.IsUsingCell(name) }):
		// A committed attempt can still be rolled back to its source, which then has the only copy of later writes.
		return 0, authority.NewError(authority.ErrInvalidState, "a cutover on cell %s is not completed: try again in a few seconds", name)
	}
	record, err := f.store.Cells.Update(ctx, name, func(record *authorityv1.Cell) error {
		if record.GetDsn() == "" {
			return newCellNotFoundError(name)
		}
		// A cell in another state has an unfinished `cell add` or `cell remove`.
		if count := f.CountTenants(name); count > 0 && record.GetState() == authorityv1.CellState_CELL_STATE_READY && !force && !request.GetDeleteRoutes() {
			return authority.NewError(authority.ErrInvalidState,
				"cell %s owns %d tenants, which routers would refuse: run `cellshift cell drain` first, or confirm with --delete-routes", name, count)
		}
		record.State = authorityv1.CellState_CELL_STATE_REMOVING
		return nil
	})
	if err = errors.Join(err, f.store.Synchronize(ctx)); err != nil {
		return 0, err
	}
	guard := f.store.Cells.NewGuard(name, f.store.Cells.GetEntry(name).Revision)
	failpoint.Reach("controller/after-cell-removing")
	tenantCount := f.CountTenants(name)
	err = forEach(ctx, f.listReferences(name), func(ctx context.Context, tenant authority.Tenant) error {
		_, err := f.store.UpdateTenant(ctx, tenant.Key, func(tenant authority.Tenant) error { return tenant.ForgetCell(name) }, guard)
		return err
	})
	if err != nil {
		return 0, err
	}
	err = f.useCell(ctx, name, func(s session) error {
		return lockInstallation(ctx, s, func() error {
			// A delayed removal must not uninstall the fence of a cell that was added again.
			if entry, err := f.store.Cells.Read(ctx, name); err != nil || f.store.Cells.NewGuard(name, entry.Revision) != guard {
				return err
			}
			if err := idrange.ReleaseCell(ctx, authority.LedgerStore{Store: f.store}, domain.CellName(name), domain.DSN(record.GetDsn())); err != nil {
				return err
			}
			if _, err := s.Exec(ctx, endOtherSessionsSQL); err != nil {
				return fmt.Errorf("end the movers' sessions: %w", err)
			}
			if err := fence.Uninstall(ctx, s.Conn); err != nil {
				return err
			}
			// Only now can no mover defer another index.
			return indexbuild.BuildConcurrently(ctx, s.Conn)
		})
	})
	if err != nil {
		if !force || !errors.Is(err, ErrUnreachable) {
			return 0, err
		}
		slog.Warn("removing a cell without uninstalling its fence", "cell", name, "error", err)
	}
	return tenantCount, f.store.Cells.Delete(ctx, name, guard)
}

func (f *Fleet) listReferences(name string) []authority.Tenant {
	var tenants []authority.Tenant
	for key, entry := range f.store.Tenants.List() {
		tenant := authority.Tenant{Key: domain.TenantKey(key), Tenant: entry.Value}
		if tenant.Cell == name || tenant.IsUsingCell(name) || slices.Contains(tenant.RetainedCells, name) || slices.Contains(tenant.DuplicateCells, name) {
			tenants = append(tenants, tenant)
		}
	}
	return tenants
}

func (f *Fleet) checkRemovable(name string) error {
	const maxExamples = 5
	var causes []string
	for _, tenant := range f.listReferences(name) {
		switch {
		case authority.IsActive(tenant.Move) && tenant.IsUsingCell(name):
			causes = append(causes, fmt.Sprintf("tenant %q is moving (wait, or run `cellshift move abort`)", tenant.Key))
		case tenant.IsUsingCell(name), tenant.Cell != "" && slices.Contains(tenant.RetainedCells, name):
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

// PrepareSequences makes the target's sequences continue above the source's.
func (f *Fleet) PrepareSequences(ctx context.Context, source, target string) error {
	return f.useCell(ctx, source, func(s session) error {
		schema, err := f.ensureInstalled(ctx, s)
		if err != nil {
			return err
		}
		return idrange.PrepareMove(ctx, authority.LedgerStore{Store: f.store}, domain.CellName(source), domain.CellName(target), f.listDSNs(), schema)
	})
}
