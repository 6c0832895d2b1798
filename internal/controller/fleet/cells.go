package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/idrange"
	"github.com/cellshift/cellshift/internal/isolate"
	"github.com/cellshift/cellshift/internal/mover/preflight"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

var cellNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// checkedCell is a database that meets the requirements of a cell.
type checkedCell struct {
	session  session
	access   *authorityv1.Cell
	schema   *tenancy.Schema
	warnings []*cellshiftv1.Problem
}

// useNewCell checks the database of request and calls register, as openNewCell does. It then calls setUp, unless that is nil.
func (f *Fleet) useNewCell(ctx context.Context, request *cellshiftv1.AddCellRequest, isIsolated bool, register, setUp func(checkedCell) error) error {
	name, dsn := request.GetName(), domain.DSN(request.GetDsn())
	if !cellNamePattern.MatchString(name) {
		return authority.NewError(authority.ErrInvalidArgument, "cell name %q must be up to 128 letters, digits, dots, hyphens and underscores", name)
	}
	// An isolated cell's DSN derives from a stored one, which an earlier release has accepted.
	if err := pg.CheckDSN(dsn); err != nil && !isIsolated {
		return authority.NewError(authority.ErrInvalidArgument, "cell %s: %w", name, err)
	}
	config, err := f.readTenancy(ctx)
	if err != nil {
		return err
	}
	var checked checkedCell
	s, err := f.openNewCell(ctx, name, dsn, func(s session, access *authorityv1.Cell) (err error) {
		checked.session, checked.access = s, access
		checked.warnings, err = checkNewCell(ctx, s, request)
		if err != nil {
			return err
		}
		checked.schema, err = tenancy.LoadSchema(ctx, s, config)
		if err != nil {
			return cmp.Or(s.checkConnected(err), authority.NewError(authority.ErrInvalidState, "the tenancy file does not match the schema of cell %s: %w", name, err))
		}
		if err := f.checkNewReplica(ctx, s, config, checked.schema); err != nil {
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

// AddCell registers a database as a cell. It can be repeated after any failure.
func (f *Fleet) AddCell(ctx context.Context, request *cellshiftv1.AddCellRequest, isIsolated bool) (*cellshiftv1.AddCellResponse, error) {
	name, response := request.GetName(), &cellshiftv1.AddCellResponse{}
	err := f.useNewCell(ctx, request, isIsolated, func(checked checkedCell) error {
		return f.recordCell(ctx, checked.session, checked.schema, checked.access, isIsolated)
	}, func(checked checkedCell) error {
		failpoint.Reach("controller/after-cell-record")
		deferred, err := f.adoptDeferredCells(ctx, checked.session, request.GetFinishRecovery())
		if err != nil {
			return err
		}
		if !deferred.isFleetComplete && deferred.rows[name] != nil {
			response.Problems = slices.Concat(checked.warnings, deferred.listWaitProblems())
			return nil
		}
		if err := f.setUpCell(ctx, checked.session, GetSessionDSN(checked.access)); err != nil {
			return fmt.Errorf("set up cell %s (repeat `cellshift cell add`, or undo it with `cellshift cell remove`): %w", name, err)
		}
		if err := f.setUpDeferredCells(ctx, deferred, name); err != nil {
			return err
		}
		f.updateKnownCells(ctx, func(ctx context.Context, s session) error {
			return fence.AddKnownCells(ctx, s.Conn, f.listReadyCellNames())
		})
		response.Problems = slices.Concat(checked.warnings, deferred.listWaitProblems(), listSchemaWarnings(ctx, checked.session, checked.schema), f.waitForReplicas(ctx, []string{name}, false))
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, tenant := range f.ListDuplicateTenants() {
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
	if err := preflight.GetBlockingError(&cellshiftv1.Plan{Problems: problems}); err != nil {
		return nil, authority.NewError(authority.ErrInvalidState, "%w", err)
	}
	return problems, nil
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
func (f *Fleet) recordCell(ctx context.Context, s session, schema *tenancy.Schema, access *authorityv1.Cell, isIsolated bool) error {
	identity, err := f.readUniqueIdentity(ctx, s)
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
	if f.store.Cells.Get(s.name).GetState() != authorityv1.CellState_CELL_STATE_READY {
		if err := f.checkFirstCellRules(ctx, s, schema); err != nil {
			return err
		}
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
		record.Dsn, record.RoleDsn, record.Address = access.GetDsn(), access.GetRoleDsn(), address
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
	if f.store.Cells.Get(s.name).GetState() == authorityv1.CellState_CELL_STATE_ADDING {
		if err := f.adoptOpenMigration(ctx, s); err != nil {
			return err
		}
	}
	if _, err := f.reconcileCell(ctx, s); err != nil && !errors.Is(err, errInconsistent) {
		return err
	}
	if err := f.adoptForeignCounters(ctx, s); err != nil {
		return err
	}
	if err := f.finishUnroutedCutovers(ctx, s); err != nil {
		return err
	}
	if err := f.claimRootRows(ctx, s, schema); err != nil {
		return err
	}
	if err := f.insertFenceRows(ctx, s, f.tenants.listClaims()); err != nil {
		return err
	}
	if err := f.confirmServer(ctx, s); err != nil {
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
	// A new authority knows an isolated cell only by its database.
	isIsolated, err := isolate.IsIsolatedDatabase(ctx, s.Conn)
	if err != nil {
		return err
	}
	_, err = f.store.Cells.Update(ctx, s.name, func(record *authorityv1.Cell) error {
		if record.GetState() == authorityv1.CellState_CELL_STATE_ADDING {
			record.State, record.Isolated = authorityv1.CellState_CELL_STATE_READY, record.GetIsolated() || isIsolated
		}
		if record.GetState() != authorityv1.CellState_CELL_STATE_READY {
			return newCellNotFoundError(s.name)
		}
		return nil
	})
	return err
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
