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
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/global"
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
func (f *Fleet) getGlobalHome() string {
	entry, cached := f.store.Tenancy.GetEntry(), f.globalHome.Load()
	if cached == nil || cached.revision != entry.Revision {
		cached = &parsedHome{revision: entry.Revision}
		if config, err := tenancy.Parse(entry.Value.GetContent()); err == nil {
			cached.name = string(config.GetGlobalHome())
		}
		f.globalHome.Store(cached)
	}
	return cached.name
}

// DescribeGlobalReplication returns nil unless the fleet has global tables and their home is ready.
func (f *Fleet) DescribeGlobalReplication() *cellshiftv1.GlobalReplication {
	home, cells := domain.CellName(f.getGlobalHome()), f.listDSNs()
	if cells[home] == "" {
		return nil
	}
	replication := &cellshiftv1.GlobalReplication{}
	for _, name := range slices.Sorted(maps.Keys(cells)) {
		if access := f.GetCellAccess(string(name)); name == home {
			replication.Home = access
		} else {
			replication.Replicas = append(replication.Replicas, access)
		}
	}
	return replication
}

func (f *Fleet) checkNotHome(name string) error {
	if name == f.getGlobalHome() && len(f.listDSNs()) > 1 && f.listDSNs()[domain.CellName(name)] != "" {
		return authority.NewError(authority.ErrInvalidState, "cell %s is the home of the global tables, and --force is not given: change their home, or remove the other cells first", name)
	}
	return nil
}

// openMember binds config to a registered cell. The caller must close the connection of a member that has one.
func (f *Fleet) openMember(ctx context.Context, name domain.CellName, config *tenancy.Config) (member global.Member, err error) {
	s, err := f.openCellSession(ctx, string(name), GetSessionDSN(f.store.Cells.Get(string(name))))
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
func (f *Fleet) checkGlobalTables(ctx context.Context, config *tenancy.Config, prefersHome bool) error {
	home, cells := config.GetGlobalHome(), f.listDSNs()
	switch previous := domain.CellName(f.getGlobalHome()); {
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
		member, err := f.openMember(ctx, name, config)
		if member.Conn != nil {
			defer pg.Close(member.Conn)
		}
		switch {
		case errors.Is(err, ErrUnreachable) && !f.addsGlobalTable(ctx, config):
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

func (f *Fleet) addsGlobalTable(ctx context.Context, config *tenancy.Config) bool {
	stored, err := f.readTenancy(ctx)
	return err != nil || slices.ContainsFunc(config.ListGlobalTables(), func(name tenancy.TableName) bool { return !slices.Contains(stored.ListGlobalTables(), name) })
}

// checkNewReplica is checkGlobalTables for the database of a `cell add`.
func (f *Fleet) checkNewReplica(ctx context.Context, s session, config *tenancy.Config, schema *tenancy.Schema) error {
	home := config.GetGlobalHome()
	if home == "" || f.store.Cells.Get(s.name).GetState() == authorityv1.CellState_CELL_STATE_READY {
		return nil
	}
	if err := global.CheckSchema(schema); err != nil {
		return authority.NewError(authority.ErrInvalidState, "cell %s: %w", s.name, err)
	}
	if string(home) == s.name {
		return nil
	}
	isHomeDeferred, err := f.isDeferredCell(ctx, string(home))
	if err != nil {
		return err
	}
	if f.listDSNs()[home] == "" && !isHomeDeferred {
		return authority.NewError(authority.ErrInvalidState,
			"the global tables would be read-only on cell %s, and their home %s is not registered: add that cell first, or correct global_home in the tenancy file", s.name, home)
	}
	homeMember, err := f.openMember(ctx, home, config)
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

// waitForReplicas returns a warning for each of the named cells whose global tables are not current soon.
func (f *Fleet) waitForReplicas(ctx context.Context, names []string, prefersHome bool) (problems []*cellshiftv1.Problem) {
	if f.getGlobalHome() == "" {
		return nil
	}
	failures := make([]error, len(names))
	var waits sync.WaitGroup
	for index, name := range names {
		waits.Go(func() {
			failures[index] = f.useCell(ctx, name, func(s session) error {
				schema, err := f.ensureInstalled(ctx, s)
				if err == nil && prefersHome {
					err = global.PreferHome(ctx, s)
				}
				if err != nil {
					return err
				}
				return global.WaitUntilCurrent(ctx, s, len(global.ListTables(schema)), replicaWaitTimeout)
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

// runGlobalLoop prunes the home's log and reads the cell's status. It opens a session only while the fleet has global tables.
func (m *monitor) runGlobalLoop(ctx context.Context) {
	for ; ctx.Err() == nil; authority.Sleep(ctx, globalInterval) {
		if m.fleet.getGlobalHome() == "" {
			m.updateStatus(func(status *authorityv1.CellStatus) { status.GlobalTables = nil })
			m.reportStep(ctx, "global", nil)
			continue
		}
		// The other loops report a failed connection.
		_ = m.fleet.useCell(ctx, m.name, func(s session) error {
			return pg.RunOnPrimary(ctx, m.dsn, s.Conn, func(ctx context.Context, _ pg.Identity) error {
				for ; ctx.Err() == nil && !s.IsClosed() && m.fleet.getGlobalHome() != ""; authority.Sleep(ctx, globalInterval) {
					m.runStep(ctx, "global", maintenanceTimeout, func(ctx context.Context) error { return m.watchGlobalTables(ctx, s) })
				}
				return nil
			})
		})
	}
}

func (m *monitor) watchGlobalTables(ctx context.Context, s session) error {
	if err := global.SetReplicas(ctx, s, slices.Collect(maps.Keys(m.fleet.listDSNs()))); err != nil {
		return err
	}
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
	if err := m.fleet.checkTriggerWrites(ctx, s); err != nil || !current.IsHome {
		return err
	}
	return m.fleet.checkReplicasRegistered(ctx, s)
}

// checkReplicasRegistered fails if the home waits for a replica that the authority lacks, as during a recovery.
// It ends the wait for one whose removal the home has missed.
func (f *Fleet) checkReplicasRegistered(ctx context.Context, home session) error {
	names, err := global.ListReplicas(ctx, home)
	if err != nil {
		return err
	}
	var missingError error
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return f.store.Cells.Get(name) != nil }) {
		removal, err := f.store.RemovedCells.Read(ctx, name)
		if err == nil && removal.Revision != 0 {
			err = fence.DeleteKnownCell(ctx, home.Conn, domain.CellName(name))
		} else if err == nil {
			missingError = fmt.Errorf("a deleted global key cannot be inserted again while cell %[1]s is not registered: run `cellshift cell add` for it, "+
				"or, if it is gone for good, DELETE FROM cellshift.known_cell WHERE name = '%[1]s' on this cell", name)
		}
		if err != nil {
			return err
		}
	}
	return missingError
}

// demoteFormerHome precedes the confirmation of a server, which can have been restored to a time when it was the home.
func (f *Fleet) demoteFormerHome(ctx context.Context, s session) error {
	config, err := f.readTenancy(ctx)
	if errors.Is(err, authority.ErrInvalidState) {
		return nil // Without a tenancy file there is no home.
	} else if err != nil {
		return err
	}
	return global.DemoteFormerHome(ctx, s, config.GetGlobalHome())
}
