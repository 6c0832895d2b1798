package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/pg"
)

// serverSettings remove the wait for the disk, which would hide CPU time, and background work at random times.
var serverSettings = postgres.Settings{
	"synchronous_commit": "off", "fsync": "off", "autovacuum": "off", "jit": "off",
	"shared_buffers": "1GB", "max_wal_size": "4GB", "checkpoint_timeout": "15min", "random_page_cost": "1.1",
}

// predicateRefreshTime exceeds the interval in which a controller adapts the fence's flags and key zones to a move's phase.
const predicateRefreshTime = 6 * time.Second

// moveStep is how far the move of movingTenant from cell-1 to cell-2 has come.
type moveStep int

const (
	stepNone moveStep = iota
	stepReady
	stepMoved
)

// state selects the measured tenant and cell, and what happens around them.
type state struct {
	name       string
	step       moveStep
	tenant     int
	cellNumber int
}

var states = []state{
	{"idle", stepNone, residentTenant, 1},
	{"neighbour", stepReady, residentTenant, 1},
	{"moving", stepReady, movingTenant, 1},
	{"old-copy", stepMoved, residentTenant, 1},
	{"reverse", stepMoved, movingTenant, 2},
}

func (s state) getName() string { return s.name }

// subject is an unfenced server behind PgBouncer, or a cluster of one build of Cellshift.
type subject struct {
	name string
	// cluster is nil for the unfenced server.
	cluster   *local.Cluster
	step      moveStep
	unfenced  *postgres.Group
	poolerDSN domain.DSN
	poolerPID int
}

func (s *subject) getGroup(current state) *postgres.Group {
	if s.cluster == nil {
		return s.unfenced
	}
	return s.cluster.Cells[current.cellNumber-1]
}

func (s *subject) getClientDSN(current state) domain.DSN {
	if s.cluster == nil {
		return s.poolerDSN
	}
	return s.cluster.GetTenantDSN(1, domain.TenantKey(strconv.Itoa(current.tenant))) + "&options=-c%20cellshift.session_tenant%3Don"
}

// dataset is the schema and the rows of each cell.
type dataset struct {
	tenancyFile string
	formatSQL   func(firstTenant int) string
}

// startSubjects starts the unfenced server, which is the first subject, and one cluster per binary.
func (b *benchmark) startSubjects(ctx context.Context, data dataset) error {
	tenancyPath := filepath.Join(b.directory, "tenancy.yaml")
	if err := os.WriteFile(tenancyPath, []byte(data.tenancyFile), 0o600); err != nil {
		return err
	}
	b.subjects = []*subject{{name: "unfenced"}}
	var tasks errgroup.Group
	unfenced := b.subjects[0]
	tasks.Go(func() error { return b.startUnfenced(ctx, unfenced, data) })
	for index, binary := range b.binaries {
		current := &subject{name: filepath.Base(binary)}
		b.subjects = append(b.subjects, current)
		options := local.GetDefaultOptions(filepath.Join(b.directory, fmt.Sprint("cluster-", index)))
		options.Executable, options.Controllers, options.Movers, options.Routers, options.Settings = binary, 1, 1, 1, serverSettings
		tasks.Go(func() error { return b.startCluster(ctx, current, options, data, tenancyPath) })
	}
	return tasks.Wait()
}

func (b *benchmark) startServer(ctx context.Context) (*postgres.Group, error) {
	port, err := b.reservePort()
	if err != nil {
		return nil, err
	}
	group, err := postgres.NewGroup(postgres.GroupOptions{Name: "unfenced", Directory: b.directory, FirstPort: port, Settings: serverSettings})
	if err != nil {
		return nil, err
	}
	b.addCleanup(group.Crash)
	if err := group.Initialize(ctx); err != nil {
		return nil, err
	}
	return group, group.CreateDatabase(ctx, local.Database)
}

func (b *benchmark) reservePort() (int, error) {
	ports, err := freeport.Reserve(1)
	if err != nil {
		return 0, err
	}
	b.addCleanup(func(context.Context) error { ports.Release(); return nil })
	return ports.First, nil
}

func (b *benchmark) startUnfenced(ctx context.Context, s *subject, data dataset) (err error) {
	s.unfenced, err = b.startServer(ctx)
	if err != nil {
		return err
	}
	if err := harness.ExecuteSQL(ctx, s.unfenced.GetAppDSN(local.Database), data.formatSQL(1)); err != nil {
		return err
	}
	port, err := b.reservePort()
	if err != nil {
		return err
	}
	// PgBouncer carries named statements in transaction mode only from version 1.21 on. The server does the same work in session mode.
	pooler, dsn, err := harness.StartPgBouncer(ctx, s.unfenced, b.directory, port, "pool_mode = session\nserver_reset_query = DEALLOCATE ALL\ndefault_pool_size = 100")
	b.addCleanup(pooler.Kill)
	s.poolerDSN, s.poolerPID = dsn, pooler.GetPID()
	return err
}

func (b *benchmark) startCluster(ctx context.Context, s *subject, options local.Options, data dataset, tenancyPath string) (err error) {
	s.cluster, err = local.Create(ctx, options)
	if err != nil {
		return err
	}
	b.addCleanup(s.cluster.Delete)
	var tasks errgroup.Group
	for index := range s.cluster.Cells {
		tasks.Go(func() error {
			return harness.ExecuteSQL(ctx, s.cluster.GetAppDSN(index+1), data.formatSQL(1+index*tenantsPerCell))
		})
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	if err := s.runCommands(ctx, []string{"tenancy", "apply", tenancyPath}); err != nil {
		return err
	}
	guardedPath := filepath.Join(s.cluster.Directory, "guarded.yaml")
	if err := os.WriteFile(guardedPath, []byte(data.tenancyFile+"\nguarded_roles: [app]\nunique_per_cell: [\"*\"]\nsign_up_cells: [\"*\"]\n"), 0o600); err != nil {
		return err
	}
	// The second cell needs sign_up_cells. The benchmark also runs earlier releases, which know none of the declarations.
	for _, number := range []int{1, 2} {
		if err := s.runCommands(ctx, []string{"cell", "add", string(s.cluster.GetCellName(number)), "--dsn", string(s.cluster.GetAdminDSN(number))},
			[]string{"tenancy", "apply", guardedPath}); err != nil && !strings.Contains(err.Error(), `unknown key "guarded_roles"`) {
			return err
		}
	}
	return nil
}

func (s *subject) runCommands(ctx context.Context, commands ...[]string) error {
	for _, arguments := range commands {
		if _, err := harness.RunCommand(ctx, s.cluster.GetClientEnvironment(), s.cluster.Executable, arguments...); err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
	}
	return nil
}

// enterState advances the move of every cluster, and vacuums the measured servers.
func (b *benchmark) enterState(ctx context.Context, next state) error {
	tenant := strconv.Itoa(movingTenant)
	commands := map[moveStep][][]string{
		stepNone:  {{"move", "start", tenant, "--to", "cell-2", "--cutover", "manual", "--unthrottled"}, {"move", "wait", tenant, "--phase", "ready"}},
		stepReady: {{"move", "cutover", tenant}},
	}
	var tasks errgroup.Group
	for _, s := range b.subjects {
		tasks.Go(func() (err error) {
			for ; s.cluster != nil && s.step < next.step && err == nil; s.step++ {
				err = errors.Join(s.runCommands(ctx, commands[s.step]...), pg.Sleep(ctx, predicateRefreshTime))
			}
			return errors.Join(err, harness.ExecuteSQL(ctx, s.getGroup(next).GetAdminDSN(local.Database), "VACUUM ANALYZE"))
		})
	}
	return tasks.Wait()
}
