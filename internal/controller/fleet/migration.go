package fleet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/global"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/schemadiff"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// comparisonPoolSize is the number of connections with which a comparison reads one cell.
const comparisonPoolSize = 2

// The end of a migration waits for the migrator's transactions: for migratorLockTimeout in a command, and for backgroundLockTimeout in a repeated task.
const (
	migratorLockTimeout   = 10 * time.Second
	backgroundLockTimeout = 100 * time.Millisecond
)

// RevokeLapsedLeases makes each replication's target refuse the movers that have lost the job. Such a
// mover does not hear of a pause while it is cut off from the controllers, and a paused successor takes no lease on the cells.
func (a *Admin) RevokeLapsedLeases(ctx context.Context) error {
	return forEach(ctx, a.tenants.ListTenantsWithJob(), func(ctx context.Context, listed authority.Tenant) error {
		tenant, err := a.store.UpdateTenant(ctx, listed.Key, func(tenant authority.Tenant) error {
			if authority.IsReplication(tenant.GetJob()) && tenant.GetJob().GetMover() == nil {
				tenant.Generation++
			}
			return nil
		})
		job := tenant.GetJob()
		if err != nil || !authority.IsReplication(job) || job.GetNeedsAdmission() {
			return err
		}
		lease := fence.Lease{Tenant: tenant.Key, Epoch: domain.Epoch(job.GetEpoch()), Generation: domain.Generation(cmp.Or(job.GetGeneration(), tenant.GetGeneration()))}
		err = a.cells.useCell(ctx, job.GetTarget(), func(target session) error { return fence.RevokeEarlierLeases(ctx, target.Conn, lease) })
		if fence.IsSuperseded(err) {
			return nil // The cell already has a later generation.
		}
		return err
	})
}

// SetMigration calls fence.SetMigration on every ready cell, and outdates the audits of the copies that an earlier migration has written.
// It returns the cells' primaries: in the order of their names, but with the home of the global tables last,
// so that no change of the home's run is replicated to a cell that has not had its own.
func (a *Admin) SetMigration(ctx context.Context, id fence.MigrationID) ([]*cellshiftv1.CellAddress, error) {
	if id != "" {
		if err := a.cells.checkNoCellMissing(ctx); err != nil {
			return nil, err
		}
	}
	return a.updateMigratedCells(ctx, func(s session) error {
		return fence.SetMigration(ctx, s.Conn, id, id.BindToCell(domain.CellName(s.name)))
	})
}

// EndMigration is SetMigration for the end of the run id, or of any run if id is empty. Otherwise it leaves the ID of a later run, which a delayed call can find.
func (a *Admin) EndMigration(ctx context.Context, id fence.MigrationID) ([]*cellshiftv1.CellAddress, error) {
	if id == "" {
		return a.SetMigration(ctx, "")
	}
	return a.updateMigratedCells(ctx, func(s session) error { return fence.EndMigration(ctx, s.Conn, id, migratorLockTimeout) })
}

// ListGlobalConflicts waits for the replicas of the global tables to compare what a migration has changed, and describes the conflicts that stop them.
func (a *Admin) ListGlobalConflicts(ctx context.Context, cells []*cellshiftv1.CellAddress) []string {
	problems := a.installer.waitForReplicas(ctx, sliceutil.Map(cells, (*cellshiftv1.CellAddress).GetName), false)
	return slices.DeleteFunc(sliceutil.Map(problems, (*cellshiftv1.Problem).GetDescription), func(description string) bool { return !global.DescribesConflict(description) })
}

func (a *Admin) updateMigratedCells(ctx context.Context, update func(session) error) ([]*cellshiftv1.CellAddress, error) {
	var mutex sync.Mutex
	primaries := map[string]*cellshiftv1.CellAddress{}
	err := a.cells.useReadyCells(ctx, func(s session) error {
		hosts, _ := pg.SplitHosts(s.Config())
		mutex.Lock()
		primaries[s.name] = &cellshiftv1.CellAddress{Name: s.name, Hosts: hosts, Database: a.store.Cells.Get(s.name).GetAddress().GetDatabase()}
		mutex.Unlock()
		if err := update(s); err != nil {
			return err
		}
		return a.outdateMigratedCopies(ctx, s)
	})
	names := slices.Sorted(maps.Keys(primaries))
	if index := slices.Index(names, a.installer.getGlobalHome()); index >= 0 {
		names = slices.Concat(names[:index], names[index+1:], names[index:index+1])
	}
	return sliceutil.Map(names, func(name string) *cellshiftv1.CellAddress { return primaries[name] }), err
}

func (a *Admin) outdateMigratedCopies(ctx context.Context, s session) error {
	return fence.ReportMigratedCopies(ctx, s.Conn, func(key domain.TenantKey) error {
		_, err := a.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error {
			tenant.OutdateCopyAudit(s.name)
			return nil
		})
		return err
	})
}

// closeEndedMigration ends a migration on a cell that was unreachable at its end, or has been restored to a time before it.
// The cell is read first, because a run is recorded in the authority before any cell has its ID.
func (a *Admin) closeEndedMigration(ctx context.Context, s session) error {
	id, err := fence.ReadMigration(ctx, s.Conn)
	if err != nil || id == "" {
		return err
	}
	if current, err := a.store.Migration.Read(ctx); err != nil || current.Value.GetId() != "" {
		return err
	}
	if err := fence.EndMigration(ctx, s.Conn, id, backgroundLockTimeout); err != nil {
		return err
	}
	return a.outdateMigratedCopies(ctx, s)
}

// adoptOpenMigration pauses the moves if the cell records a migration that has not ended. A lost authority can have begun it.
func (a *Admin) adoptOpenMigration(ctx context.Context, s session, guards ...authority.Guard) error {
	id, err := fence.ReadMigration(ctx, s.Conn)
	if err != nil || id == "" {
		return err
	}
	_, err = a.store.Migration.Update(ctx, func(migration *authorityv1.Migration) error {
		if migration.GetId() == "" {
			migration.Id, migration.StartTime = string(id), timestamppb.Now()
		}
		return nil
	}, guards...)
	return err
}

// CompareCells describes what would block a move from the first ready cell to each other one, or back.
// failures has the cells that it could not compare.
func (a *Admin) CompareCells(ctx context.Context) (differences []string, failures []error) {
	var first *schemadiff.Cell
	for _, name := range slices.Sorted(maps.Keys(a.cells.listDSNs())) {
		cell, err := a.openComparedCell(ctx, name)
		if err != nil {
			failures = append(failures, err)
			continue
		}
		if first == nil {
			first = cell
			defer first.Pool.Close()
			continue
		}
		descriptions, err := describeDifferences(ctx, *first, *cell)
		if err == nil && len(descriptions) == 0 {
			descriptions, err = describeDifferences(ctx, *cell, *first)
		}
		cell.Pool.Close()
		differences = append(differences, descriptions...)
		if err != nil {
			failures = append(failures, fmt.Errorf("compare cells %s and %s: %w", first.Name, name, err))
		}
	}
	return differences, failures
}

func (a *Admin) openComparedCell(ctx context.Context, name domain.CellName) (*schemadiff.Cell, error) {
	cell := &schemadiff.Cell{Name: name}
	return cell, a.cells.useCell(ctx, string(name), func(s session) error {
		identity, err := pg.GetIdentity(ctx, s)
		if err != nil {
			return err
		}
		cell.Schema, err = a.installer.ensureInstalled(ctx, s)
		if err != nil {
			return err
		}
		cell.Pool, err = pg.NewPool(a.cells.listDSNs()[name], identity, comparisonPoolSize, nil)
		return err
	})
}

func describeDifferences(ctx context.Context, source, target schemadiff.Cell) ([]string, error) {
	prefix := fmt.Sprintf("source %s, target %s: ", source.Name, target.Name)
	if differences := tenancy.CompareSchemas(source.Schema, target.Schema); len(differences) > 0 {
		return sliceutil.Map(differences, func(difference tenancy.Difference) string { return prefix + difference.String() }), nil
	}
	result, err := new(schemadiff.Cache).Compare(ctx, source, target)
	return sliceutil.Map(result.ListBlocking(), func(difference schemadiff.Difference) string { return prefix + difference.Description }), err
}
