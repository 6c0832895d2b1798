package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/global"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	globalInterval = time.Second
	// replicaWaitTimeout is how long a command waits for the first synchronization of a replica, which then continues in the background.
	replicaWaitTimeout = 15 * time.Second
	// maxSilentLag is the lag from which a replica's status is an error, also if no mover reports one.
	maxSilentLag = 10 * time.Second
)

// parsedHome is the global_home of one revision of the tenancy file.
type parsedHome struct {
	revision int64
	name     string
}

// getGlobalHome returns "" if the mirrored tenancy file has no global table.
func (i *Installer) getGlobalHome() string {
	entry, cached := i.store.Tenancy.GetEntry(), i.globalHome.Load()
	if cached == nil || cached.revision != entry.Revision {
		cached = &parsedHome{revision: entry.Revision}
		if config, err := tenancy.Parse(entry.Value.GetContent()); err == nil {
			cached.name = string(config.GetGlobalHome())
		}
		i.globalHome.Store(cached)
	}
	return cached.name
}

// DescribeGlobalReplication returns nil unless the fleet has global tables and their home is ready.
func (i *Installer) DescribeGlobalReplication() *cellshiftv1.GlobalReplication {
	home, cells := domain.CellName(i.getGlobalHome()), i.cells.listDSNs()
	if cells[home] == "" {
		return nil
	}
	replication := &cellshiftv1.GlobalReplication{}
	for _, name := range slices.Sorted(maps.Keys(cells)) {
		if access := i.cells.GetCellAccess(string(name)); name == home {
			replication.Home = access
		} else {
			replication.Replicas = append(replication.Replicas, access)
		}
	}
	return replication
}

func (i *Installer) checkNotHome(name string) error {
	if name == i.getGlobalHome() && len(i.cells.listDSNs()) > 1 && i.cells.listDSNs()[domain.CellName(name)] != "" {
		return authority.NewError(authority.ErrInvalidState, "cell %s is the home of the global tables, and --force is not given: change their home, or remove the other cells first", name)
	}
	return nil
}

// openMember binds config to a registered cell. The caller must close the connection of a member that has one.
func (i *Installer) openMember(ctx context.Context, name domain.CellName, config *tenancy.Config) (member global.Member, err error) {
	s, err := i.cells.openCellSession(ctx, string(name), GetSessionDSN(i.store.Cells.Get(string(name))))
	if err != nil {
		return member, err
	}
	member = global.Member{Name: name, Conn: s.Conn, HasFence: true}
	if member.Schema, err = tenancy.LoadSchema(ctx, s, config); err == nil {
		err = global.CheckSchema(member.Schema)
	}
	if err != nil {
		return member, authority.NewError(authority.ErrInvalidArgument, "cell %s: %w", name, err)
	}
	return member, nil
}

// checkGlobalTables fails if config has global tables whose rows cannot be merged on their home. A
// file that adds such a table needs every cell, because a cell that misses it would keep accepting writes.
func (i *Installer) checkGlobalTables(ctx context.Context, config *tenancy.Config, prefersHome bool) error {
	home, cells := config.GetGlobalHome(), i.cells.listDSNs()
	switch previous := domain.CellName(i.getGlobalHome()); {
	case home == "" || len(cells) == 0:
		return nil
	case cells[home] == "":
		return authority.NewError(authority.ErrInvalidArgument, "global_home names cell %q, which is not registered: see `cellshift cell list`", home)
	case previous != "" && previous != home:
		return authority.NewError(authority.ErrInvalidArgument,
			"global_home cannot change from %s to %s in one step, because both would accept writes for a moment: first apply a file that declares the global tables `reference`", previous, home)
	}
	var homeMember global.Member
	var replicas []global.Member
	for _, name := range slices.Sorted(maps.Keys(cells)) {
		member, err := i.openMember(ctx, name, config)
		if member.Conn != nil {
			defer pg.Close(member.Conn)
		}
		switch {
		case errors.Is(err, ErrUnreachable) && !i.addsGlobalTable(ctx, config):
			return nil
		case err != nil:
			return err
		case name == home:
			homeMember = member
		default:
			replicas = append(replicas, member)
		}
	}
	return convertConflict(global.FindConflicts(ctx, homeMember, replicas, prefersHome))
}

func (i *Installer) addsGlobalTable(ctx context.Context, config *tenancy.Config) bool {
	stored, err := i.readTenancy(ctx)
	return err != nil || slices.ContainsFunc(config.ListGlobalTables(), func(name tenancy.TableName) bool { return !slices.Contains(stored.ListGlobalTables(), name) })
}

// checkNewReplica is checkGlobalTables for the database of a `cell add`.
func (i *Installer) checkNewReplica(ctx context.Context, s session, config *tenancy.Config, schema *tenancy.Schema) error {
	home := config.GetGlobalHome()
	if home == "" || i.store.Cells.Get(s.name).GetState() == authorityv1.CellState_CELL_STATE_READY {
		return nil
	}
	if err := global.CheckSchema(schema); err != nil {
		return authority.NewError(authority.ErrInvalidState, "cell %s: %w", s.name, err)
	}
	if string(home) == s.name {
		return nil
	}
	isHomeDeferred, err := i.cells.isDeferredCell(ctx, string(home))
	if err != nil {
		return err
	}
	if i.cells.listDSNs()[home] == "" && !isHomeDeferred {
		return authority.NewError(authority.ErrInvalidState,
			"the global tables would be read-only on cell %s, and their home %s is not registered: add that cell first, or correct global_home in the tenancy file", s.name, home)
	}
	homeMember, err := i.openMember(ctx, home, config)
	if homeMember.Conn != nil {
		defer pg.Close(homeMember.Conn)
	}
	if err != nil {
		return err
	}
	return convertConflict(global.FindConflicts(ctx, homeMember, []global.Member{{Name: domain.CellName(s.name), Conn: s.Conn, Schema: schema}}, false))
}

func convertConflict(err error) error {
	if errors.Is(err, global.ErrConflict) {
		return authority.NewError(authority.ErrInvalidState, "%w", err)
	}
	return err
}

// waitForReplicas returns a warning for each of the named cells whose global tables are not current soon, or lack a migration's writes.
func (i *Installer) waitForReplicas(ctx context.Context, names []string, prefersHome bool) (problems []*cellshiftv1.Problem) {
	if i.getGlobalHome() == "" {
		return nil
	}
	failures := make([]error, len(names))
	var waits sync.WaitGroup
	for index, name := range names {
		waits.Go(func() {
			failures[index] = i.cells.useCell(ctx, name, func(s session) error {
				schema, err := i.ensureInstalled(ctx, s)
				if err == nil && prefersHome {
					err = global.PreferHome(ctx, s)
				}
				if err != nil {
					return err
				}
				if err := global.WaitUntilCurrent(ctx, s, len(global.ListTables(schema)), replicaWaitTimeout); err != nil {
					return err
				}
				return global.CheckDiscardedWrites(ctx, s)
			})
		})
	}
	waits.Wait()
	for _, failure := range failures {
		if failure != nil {
			problems = append(problems, &cellshiftv1.Problem{Check: "global", Description: failure.Error(), Remedy: "the movers keep trying; `cellshift cell list` shows the lag"})
		}
	}
	return problems
}

// WaitForGlobalComparisons fails unless every replica soon has the home's result of the previous migration.
func (a *Admin) WaitForGlobalComparisons(ctx context.Context) error {
	if a.installer.getGlobalHome() == "" {
		return nil
	}
	return a.cells.useReadyCells(ctx, func(s session) error {
		err := global.WaitUntilCompared(ctx, s, replicaWaitTimeout)
		if errors.Is(err, global.ErrNotCurrent) {
			return authority.NewError(authority.ErrInvalidState, "%w", err)
		}
		return err
	})
}

// runGlobalLoop prunes the home's log and reads the cell's status. It opens a session only while the fleet has global tables.
func (m *monitor) runGlobalLoop(ctx context.Context) {
	for ; ctx.Err() == nil; authority.Sleep(ctx, globalInterval) {
		if m.fleet.Installer.getGlobalHome() == "" {
			m.updateStatus(func(status *authorityv1.CellStatus) { status.GlobalTables = nil })
			m.reportStep(ctx, "global", nil)
			continue
		}
		// The other loops report a failed connection.
		_ = m.fleet.Cells.useCell(ctx, m.name, func(s session) error {
			return pg.RunOnPrimary(ctx, m.dsn, s.Conn, func(ctx context.Context, _ pg.Identity) error {
				for ; ctx.Err() == nil && !s.IsClosed() && m.fleet.Installer.getGlobalHome() != ""; authority.Sleep(ctx, globalInterval) {
					m.runStep(ctx, "global", maintenanceTimeout, func(ctx context.Context) error { return m.watchGlobalTables(ctx, s) })
				}
				return nil
			})
		})
	}
}

func (m *monitor) watchGlobalTables(ctx context.Context, s session) error {
	if err := global.MaintainLog(ctx, s, global.DefaultRetention); err != nil {
		return err
	}
	current, err := global.ReadStatus(ctx, s)
	if err != nil || current == nil {
		return err
	}
	m.updateStatus(func(status *authorityv1.CellStatus) {
		// The rounding keeps a healthy replica's status from changing with every sample.
		status.GlobalTables = &cellshiftv1.GlobalTablesStatus{IsHome: current.IsHome, LogEntryCount: current.LogEntryCount, LagSeconds: math.Floor(2*current.Lag.Seconds()) / 2}
	})
	if current.Error != "" || current.Lag > maxSilentLag {
		return fmt.Errorf("the global tables are behind their home: %s", cmp.Or(current.Error, "a mover is comparing them, or no mover runs"))
	}
	if err := errors.Join(global.CheckStoredConflicts(ctx, s), global.CheckDiscardedWrites(ctx, s)); err != nil || !current.IsHome {
		return err
	}
	return m.fleet.Installer.checkReplicasRegistered(ctx, s)
}

// checkReplicasRegistered fails if the home waits for a replica that the authority lacks, as during a recovery.
// It ends the wait for one whose removal the home has missed.
func (i *Installer) checkReplicasRegistered(ctx context.Context, home session) error {
	missing, removed, err := i.cells.listUnregisteredCells(ctx, home)
	for _, name := range removed {
		err = errors.Join(err, fence.DeleteKnownCell(ctx, home.Conn, name))
	}
	if err != nil || len(missing) == 0 {
		return err
	}
	return fmt.Errorf("no deleted global key is released while cell %[1]s is not registered: run `cellshift cell add` for it, "+
		"or, if it is gone for good, DELETE FROM cellshift.known_cell WHERE name = '%[1]s' on this cell", missing[0])
}

// demoteFormerHome precedes the confirmation of a server, which can have been restored to a time when it was the home.
func (i *Installer) demoteFormerHome(ctx context.Context, s session) error {
	config, err := i.readTenancy(ctx)
	if errors.Is(err, authority.ErrInvalidState) {
		return nil // Without a tenancy file there is no home.
	} else if err != nil {
		return err
	}
	return global.DemoteFormerHome(ctx, s, config.GetGlobalHome())
}
