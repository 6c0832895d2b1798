package fleet

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/cellrole"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// errPlanComplete makes openNewCell drop the role that it has created for a plan.
var errPlanComplete = errors.New("the plan is complete")

// ErrPlanNeedsRole means that a plan would have to change the role that owns a database's fence.
var ErrPlanNeedsRole = errors.New("the database has a fence already, and a dry run does not change the role that owns it, so its tables and sequences were not checked")

// checkPlanKeepsFence returns ErrPlanNeedsRole if useNewCell would give an existing fence to the cell's role, or change that role's password.
// It leaves an invalid request to useNewCell.
func (c *Connector) checkPlanKeepsFence(ctx context.Context, name string, dsn domain.DSN) error {
	if isValid := checkCellName(name) == nil && pg.CheckDSN(dsn) == nil; !isValid {
		return nil
	}
	admin, err := openSession(ctx, name, dsn)
	if err != nil {
		return err
	}
	defer pg.Close(admin.Conn)
	if isInstalled, err := hasFenceSchema(ctx, admin); err != nil || !isInstalled || !cellrole.IsSuperuser(admin.Conn) {
		return err
	}
	_, err = c.checkNewCellIdentity(ctx, admin)
	return cmp.Or(err, ErrPlanNeedsRole)
}

// PlanCellJumps returns the jumps that AddCell would make. A ready cell has its shares already.
// Its only write is a role for a database without a fence, which it drops again.
func (a *Admin) PlanCellJumps(ctx context.Context, request *cellshiftv1.AddCellRequest) (jumps []idrange.Jump, err error) {
	name := request.GetName()
	if a.store.Cells.Get(name).GetState() == authorityv1.CellState_CELL_STATE_READY {
		return nil, nil
	}
	if err := a.cells.checkPlanKeepsFence(ctx, name, domain.DSN(request.GetDsn())); err != nil {
		return nil, err
	}
	err = a.useNewCell(ctx, request, false, func(checked checkedCell) (err error) {
		if _, err := a.cells.readUniqueIdentity(ctx, checked.session); err != nil {
			return err
		}
		cells := a.cells.listDSNs()
		cells[domain.CellName(name)] = GetSessionDSN(checked.access)
		jumps, err = idrange.PlanJumps(ctx, authority.IDAllocationStore{Store: a.store}, []domain.CellName{domain.CellName(name)}, cells, checked.schema)
		if err != nil || a.store.Cells.Get(name).GetRoleDsn() != "" {
			return err // The role of a recorded cell must stay.
		}
		return errPlanComplete
	}, nil)
	if errors.Is(err, errPlanComplete) {
		return jumps, nil
	}
	return jumps, err
}

// PlanTenancyJumps returns the jumps that would follow ApplyTenancy. It skips the cells that are
// unreachable or do not match file, which ApplyTenancy reports.
func (a *Admin) PlanTenancyJumps(ctx context.Context, file []byte) ([]idrange.Jump, error) {
	config, err := tenancy.ParseNewFile(file)
	if err != nil {
		return nil, authority.NewError(authority.ErrInvalidArgument, "%w", err)
	}
	var mutex sync.Mutex
	var schema *tenancy.Schema
	cells := map[domain.CellName]domain.DSN{}
	_ = a.cells.useReadyCells(ctx, func(s session) error {
		loaded, err := tenancy.LoadSchema(ctx, s, config)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			schema, cells[domain.CellName(s.name)] = loaded, GetSessionDSN(a.store.Cells.Get(s.name))
		}
		return err
	})
	return idrange.PlanJumps(ctx, authority.IDAllocationStore{Store: a.store}, slices.Sorted(maps.Keys(cells)), cells, schema)
}
