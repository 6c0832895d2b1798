package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/feature/isolate"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/preflight"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

var cellNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// Admin runs the commands that add, remove, restore or migrate cells, or change their rules.
type Admin struct {
	store      *authority.Store
	tenants    *TenantIndex
	cells      *Connector
	installer  *Installer
	reconciler *Reconciler
	registrar  *Registrar
}

func checkCellName(name string) error {
	if !cellNamePattern.MatchString(name) {
		return authority.NewError(authority.ErrInvalidArgument, "cell name %q must be up to 128 letters, digits, dots, hyphens and underscores", name)
	}
	return nil
}

// checkedCell is a database that meets the requirements of a cell.
type checkedCell struct {
	session  session
	access   *authorityv1.Cell
	schema   *tenancy.Schema
	warnings []*cellshiftv1.Problem
}

// useNewCell checks the database of request and calls register, as openNewCell does. It then calls setUp, unless that is nil.
func (a *Admin) useNewCell(ctx context.Context, request *cellshiftv1.AddCellRequest, isIsolated bool, register, setUp func(checkedCell) error) error {
	name, dsn := request.GetName(), domain.DSN(request.GetDsn())
	if err := checkCellName(name); err != nil {
		return err
	}
	// An isolated cell's DSN derives from a stored one, which an earlier release has accepted.
	if err := pg.CheckDSN(dsn); err != nil && !isIsolated {
		return authority.NewError(authority.ErrInvalidArgument, "cell %s: %w", name, err)
	}
	config, err := a.installer.readTenancy(ctx)
	if err != nil {
		return err
	}
	var checked checkedCell
	s, err := a.cells.openNewCell(ctx, name, dsn, func(s session, access *authorityv1.Cell) (err error) {
		checked.session, checked.access = s, access
		checked.warnings, err = checkNewCell(ctx, s, request)
		if err != nil {
			return err
		}
		checked.schema, err = tenancy.LoadSchema(ctx, s, config)
		if err != nil {
			return cmp.Or(s.checkConnected(err), authority.NewError(authority.ErrInvalidState, "the tenancy file does not match the schema of cell %s: %w", name, err))
		}
		if problems, err := preflight.CheckTableAccess(ctx, s, checked.schema); err != nil || len(problems) > 0 {
			return cmp.Or(err, refuseBlockingProblems(problems))
		}
		if err := a.checkCellDeclarations(ctx, checked, isIsolated); err != nil {
			return err
		}
		if err := a.installer.checkNewReplica(ctx, s, config, checked.schema); err != nil {
			return err
		}
		return register(checked)
	})
	if s.Conn != nil {
		defer pg.Close(s.Conn)
	}
	if err != nil || setUp == nil {
		return err
	}
	return setUp(checked)
}

// AddCell registers a database as a cell. It can be repeated after any failure. The cell becomes ready only while guards hold.
func (a *Admin) AddCell(ctx context.Context, request *cellshiftv1.AddCellRequest, isIsolated bool, guards ...authority.Guard) (*cellshiftv1.AddCellResponse, error) {
	name, response := request.GetName(), &cellshiftv1.AddCellResponse{}
	err := a.useNewCell(ctx, request, isIsolated, func(checked checkedCell) error {
		return a.recordCell(ctx, checked.session, checked.schema, checked.access, isIsolated)
	}, func(checked checkedCell) error {
		failpoint.Reach("controller/after-cell-record")
		deferred, err := a.adoptDeferredCells(ctx, checked.session, request.GetFinishRecovery())
		if err != nil {
			return err
		}
		if !deferred.isFleetComplete && deferred.rows[name] != nil {
			response.Problems = slices.Concat(checked.warnings, deferred.listWaitProblems())
			return nil
		}
		if err := a.setUpCell(ctx, checked.session, GetSessionDSN(checked.access), guards...); err != nil {
			return fmt.Errorf("set up cell %s (repeat `cellshift cell add`, or undo it with `cellshift cell remove`): %w", name, err)
		}
		if err := a.setUpDeferredCells(ctx, deferred, name); err != nil {
			return err
		}
		a.cells.updateKnownCells(ctx, func(ctx context.Context, s session) error {
			return fence.AddKnownCells(ctx, s.Conn, a.cells.listReadyCellNames())
		})
		response.Problems = slices.Concat(checked.warnings, deferred.listWaitProblems(), listSchemaWarnings(ctx, checked.session, checked.schema), a.installer.waitForReplicas(ctx, []string{name}, false))
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, tenant := range a.tenants.ListDuplicateTenants() {
		if slices.Contains(tenant.GetDuplicateCells(), name) {
			response.DuplicateTenants = append(response.DuplicateTenants, string(tenant.Key))
		}
	}
	slices.Sort(response.DuplicateTenants)
	return response, nil
}

// checkNewCell returns the warnings about a database's settings, or an error for the first requirement that it lacks.
func checkNewCell(ctx context.Context, s session, request *cellshiftv1.AddCellRequest) ([]*cellshiftv1.Problem, error) {
	problems, err := preflight.CheckCell(ctx, s)
	if err != nil {
		return nil, err
	}
	publicationProblems, err := preflight.CheckSubscribers(ctx, s, request.GetAllowAllTablesPublication())
	if err != nil {
		return nil, err
	}
	problems = append(problems, publicationProblems...)
	return problems, refuseBlockingProblems(problems)
}

// checkCellDeclarations exempts a database that is a cell already, or a copy of one, so that nothing delays a change of its DSN.
func (a *Admin) checkCellDeclarations(ctx context.Context, checked checkedCell, isIsolated bool) error {
	s, schema := checked.session, checked.schema
	if isCell, err := hasFenceSchema(ctx, s); err != nil || isCell || isIsolated {
		return err
	}
	ownerProblems, err := preflight.CheckOwners(ctx, s, schema)
	if err != nil {
		return err
	}
	signUpProblems, err := preflight.CheckSignUpCells(ctx, s, domain.CellName(s.name), domain.CellName(a.registrar.getFirstCellName()), schema)
	if err != nil {
		return err
	}
	idRangeProblems, err := preflight.CheckFirstIDRanges(ctx, authority.IDAllocationStore{Store: a.store}, domain.CellName(s.name), GetSessionDSN(checked.access), schema)
	return cmp.Or(err, refuseBlockingProblems(slices.Concat(ownerProblems, signUpProblems, idRangeProblems)))
}

func refuseBlockingProblems(problems []*cellshiftv1.Problem) error {
	if err := preflight.GetBlockingError(&cellshiftv1.Plan{Problems: problems}); err != nil {
		return authority.NewError(authority.ErrInvalidState, "%w", err)
	}
	return nil
}

// readAddress returns the hosts of dsn, and the name of the database of s.
func readAddress(ctx context.Context, s session, dsn domain.DSN) (*cellshiftv1.CellAddress, error) {
	config, err := pg.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	address := &cellshiftv1.CellAddress{Name: s.name}
	address.Hosts, _ = pg.SplitHosts(config)
	if err := s.QueryRow(ctx, `SELECT current_database()`).Scan(&address.Database); err != nil {
		return nil, fmt.Errorf("read the database's name: %w", err)
	}
	return address, nil
}

func hasFenceSchema(ctx context.Context, s session) (exists bool, err error) {
	if err := s.QueryRow(ctx, `SELECT to_regnamespace('cellshift') IS NOT NULL`).Scan(&exists); err != nil {
		return false, fmt.Errorf("find schema cellshift: %w", err)
	}
	return exists, nil
}

// recordCell stores the DSNs of access.
func (a *Admin) recordCell(ctx context.Context, s session, schema *tenancy.Schema, access *authorityv1.Cell, isIsolated bool) error {
	identity, err := a.cells.readUniqueIdentity(ctx, s)
	if err != nil {
		return err
	}
	address, err := readAddress(ctx, s, domain.DSN(access.GetDsn()))
	if err != nil {
		return err
	}
	isInstalled, err := hasFenceSchema(ctx, s)
	if err != nil {
		return err
	}
	// For a ready cell the call only replaces the DSN, which a duplicate must not prevent.
	if a.store.Cells.Get(s.name).GetState() != authorityv1.CellState_CELL_STATE_READY {
		if err := a.installer.checkFirstCellRules(ctx, s, schema); err != nil {
			return err
		}
		if err := a.registrar.checkUniqueKeys(ctx, s, schema, isInstalled); err != nil {
			return err
		}
	}
	_, err = a.store.Cells.Update(ctx, s.name, func(record *authorityv1.Cell) error {
		switch state := record.GetState(); {
		case state == authorityv1.CellState_CELL_STATE_UNSPECIFIED:
			record.State, record.Identity, record.Isolated = authorityv1.CellState_CELL_STATE_ADDING, identity.physicalID, isIsolated
		case state == authorityv1.CellState_CELL_STATE_REMOVING:
			return authority.NewError(authority.ErrInvalidState, "cell %s is being removed: finish `cellshift cell remove` first", s.name)
		case !identity.matchesCell(s.name, record.GetIdentity()), state == authorityv1.CellState_CELL_STATE_READY && !isInstalled:
			return authority.NewError(authority.ErrInvalidState, "cell %s is already registered, with another database", s.name)
		}
		record.Dsn, record.RoleDsn, record.Address = access.GetDsn(), access.GetRoleDsn(), address
		return nil
	})
	return errors.Join(err, a.store.Synchronize(ctx))
}

// errGuardChanged means that a cell has not become ready, because a guard of setUpCell no longer holds.
var errGuardChanged = errors.New("a record on which the cell depends has changed")

func (a *Admin) setUpCell(ctx context.Context, s session, dsn domain.DSN, guards ...authority.Guard) error {
	a.installer.forgetInstallation(s.name) // The catalog's digest does not cover a renamed role.
	schema, err := a.installer.ensureInstalled(ctx, s)
	if err != nil {
		return err
	}
	if a.store.Cells.Get(s.name).GetState() == authorityv1.CellState_CELL_STATE_ADDING {
		if err := a.adoptOpenMigration(ctx, s); err != nil {
			return err
		}
		if err := a.installer.adoptTypeOrigins(ctx, s); err != nil {
			return err
		}
	}
	if _, err := a.reconciler.reconcileCell(ctx, s); err != nil && !errors.Is(err, errInconsistent) {
		return err
	}
	if err := a.reconciler.adoptForeignCounters(ctx, s); err != nil {
		return err
	}
	if err := a.reconciler.finishUnroutedCutovers(ctx, s); err != nil {
		return err
	}
	if err := a.registrar.claimRootRows(ctx, s, schema); err != nil {
		return err
	}
	if err := a.registrar.insertFenceRows(ctx, s, a.tenants.listClaims()); err != nil {
		return err
	}
	if err := a.registrar.confirmServer(ctx, s); err != nil {
		return err
	}
	if a.store.Cells.Get(s.name).GetState() == authorityv1.CellState_CELL_STATE_ADDING {
		// The cell accepts the keys of its shares as soon as it has them.
		if _, err := a.registrar.restrictSignUpCells(ctx, s, schema, fence.NoSequenceKeys); err != nil {
			return err
		}
	}
	cells := a.cells.listDSNs()
	cells[domain.CellName(s.name)] = dsn
	if err := idrange.AssignIDRanges(ctx, authority.IDAllocationStore{Store: a.store}, domain.CellName(s.name), cells, schema); err != nil {
		return err
	}
	failpoint.Reach("controller/after-first-shares")
	// A cell without shares would refuse the keys of its own sequence.
	if err := a.registrar.setUpSignUps(ctx, s, schema); err != nil {
		return err
	}
	if err := a.installer.guardRoles(ctx, s, false); err != nil {
		slog.Warn("cannot apply guarded_roles", "cell", s.name, "error", err) // The monitor repeats it, and `cell list` shows the cause.
	}
	// AssignIDRanges can have created tables, which the roles that dump the database must be able to read.
	if _, err := a.installer.ensureInstalled(ctx, s); err != nil {
		return err
	}
	// A new authority knows an isolated cell only by its database.
	isIsolated, err := isolate.IsIsolatedDatabase(ctx, s.Conn)
	if err != nil {
		return err
	}
	_, err = a.store.Cells.Update(ctx, s.name, func(record *authorityv1.Cell) error {
		if record.GetState() == authorityv1.CellState_CELL_STATE_ADDING {
			record.State, record.Isolated = authorityv1.CellState_CELL_STATE_READY, record.GetIsolated() || isIsolated
		}
		if record.GetState() != authorityv1.CellState_CELL_STATE_READY {
			return newCellNotFoundError(s.name)
		}
		return nil
	}, guards...)
	if errors.Is(err, authority.ErrSuperseded) {
		return errGuardChanged
	}
	return err
}

// PrepareSequences makes the target's sequences continue above the source's.
func (a *Admin) PrepareSequences(ctx context.Context, source, target string) error {
	return a.cells.useCell(ctx, source, func(s session) error {
		schema, err := a.installer.ensureInstalled(ctx, s)
		if err != nil {
			return err
		}
		return idrange.PrepareMove(ctx, authority.IDAllocationStore{Store: a.store}, domain.CellName(source), domain.CellName(target), a.cells.listDSNs(), schema)
	})
}
