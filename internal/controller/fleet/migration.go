package fleet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/types/known/timestamppb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schemadiff"
	"github.com/cellshift/cellshift/internal/sliceutil"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// comparisonPoolSize is the number of connections with which a comparison reads one cell.
const comparisonPoolSize = 2

// RevokeLapsedLeases makes each replication's target refuse the movers that have lost the job. Such a
// mover does not hear of a pause while it is cut off from the controllers, and a paused successor takes no lease on the cells.
func (f *Fleet) RevokeLapsedLeases(ctx context.Context) error {
	return forEach(ctx, f.ListTenantsWithJob(), func(ctx context.Context, listed authority.Tenant) error {
		tenant, err := f.store.UpdateTenant(ctx, listed.Key, func(tenant authority.Tenant) error {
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
		err = f.useCell(ctx, job.GetTarget(), func(target session) error { return fence.RevokeEarlierLeases(ctx, target.Conn, lease) })
		if fence.IsSuperseded(err) {
			return nil // The cell already has a later generation.
		}
		return err
	})
}

// SetMigration calls fence.SetMigration on every ready cell, and outdates the audits of the copies that an earlier migration has written.
// It returns the cells' primaries: the home of the global tables first, and the others in the order of their names.
func (f *Fleet) SetMigration(ctx context.Context, id fence.MigrationID) ([]*cellshiftv1.CellAddress, error) {
	var mutex sync.Mutex
	primaries := map[string]*cellshiftv1.CellAddress{}
	err := f.useReadyCells(ctx, func(s session) error {
		hosts, _ := pg.SplitHosts(s.Config())
		mutex.Lock()
		primaries[s.name] = &cellshiftv1.CellAddress{Name: s.name, Hosts: hosts, Database: f.store.Cells.Get(s.name).GetAddress().GetDatabase()}
		mutex.Unlock()
		if err := fence.SetMigration(ctx, s.Conn, id); err != nil {
			return err
		}
		return f.outdateMigratedCopies(ctx, s)
	})
	names := slices.Sorted(maps.Keys(primaries))
	if index := slices.Index(names, f.getGlobalHome()); index > 0 {
		names = slices.Concat(names[index:index+1], names[:index], names[index+1:])
	}
	return sliceutil.Map(names, func(name string) *cellshiftv1.CellAddress { return primaries[name] }), err
}

func (f *Fleet) outdateMigratedCopies(ctx context.Context, s session) error {
	return fence.ReportMigratedCopies(ctx, s.Conn, func(key domain.TenantKey) error {
		_, err := f.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error {
			tenant.OutdateCopyAudit(s.name)
			return nil
		})
		return err
	})
}

// closeEndedMigration ends a migration on a cell that was unreachable at its end, or has been restored to a time before it.
// The cell is read first, because a run is recorded in the authority before any cell has its ID.
func (f *Fleet) closeEndedMigration(ctx context.Context, s session) error {
	id, err := fence.ReadMigration(ctx, s.Conn)
	if err != nil || id == "" {
		return err
	}
	if current, err := f.store.Migration.Read(ctx); err != nil || current.Value.GetId() != "" {
		return err
	}
	if err := fence.EndMigration(ctx, s.Conn, id); err != nil {
		return err
	}
	return f.outdateMigratedCopies(ctx, s)
}

// adoptOpenMigration pauses the moves if the cell records a migration that has not ended. A lost authority can have begun it.
func (f *Fleet) adoptOpenMigration(ctx context.Context, s session) error {
	id, err := fence.ReadMigration(ctx, s.Conn)
	if err != nil || id == "" {
		return err
	}
	_, err = f.store.Migration.Update(ctx, func(migration *authorityv1.Migration) error {
		if migration.GetId() == "" {
			migration.Id, migration.StartTime = string(id), timestamppb.Now()
		}
		return nil
	})
	return err
}

// CompareCells describes what would block a move from the first ready cell to each other one, or back.
// failures has the cells that it could not compare.
func (f *Fleet) CompareCells(ctx context.Context) (differences []string, failures []error) {
	var first *schemadiff.Cell
	for _, name := range slices.Sorted(maps.Keys(f.listDSNs())) {
		cell, err := f.openComparedCell(ctx, name)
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

func (f *Fleet) openComparedCell(ctx context.Context, name domain.CellName) (*schemadiff.Cell, error) {
	cell := &schemadiff.Cell{Name: name}
	return cell, f.useCell(ctx, string(name), func(s session) error {
		identity, err := pg.GetIdentity(ctx, s)
		if err != nil {
			return err
		}
		cell.Schema, err = f.ensureInstalled(ctx, s)
		if err != nil {
			return err
		}
		cell.Pool, err = pg.NewPool(f.listDSNs()[name], identity, comparisonPoolSize, nil)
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
