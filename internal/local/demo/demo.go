// Package demo moves a tenant under load on a temporary local cluster, and checks the
// recorded history against the four promises.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/cli/moveview"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const (
	sourceNumber = 1
	targetNumber = 2

	neighbourCount = 50
	// settleDuration is how long the clients run before the first move and after the last.
	settleDuration = 2 * time.Second
	startupTimeout = 3 * time.Minute
)

// Options sizes the demo.
type Options struct {
	// RowCount and TableCount describe the tenant that moves.
	RowCount   int64
	TableCount int
	// WritesPerSecond is that tenant's rate. It reads twice as often, and the neighbours add half of both.
	WritesPerSecond float64
	// BinDirectory overrides the discovery of PostgreSQL.
	BinDirectory string
	// Output receives the progress.
	Output io.Writer
}

type runner struct {
	Options
	cluster *local.Cluster
	api     *apiclient.Client
	dataset *workload.Dataset
	traffic *workload.Traffic
	tenant  history.TenantID
	clients *workload.Group
}

// Run performs the demo and deletes its cluster, also when ctx is cancelled. A broken
// promise is reported in the result, not as an error.
func Run(ctx context.Context, options Options) (result *Result, err error) {
	directory, err := os.MkdirTemp("", "cellshift-demo-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()

	r := &runner{Options: options}
	if err := r.startCluster(ctx, directory); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Delete(ctx)) }()
	r.api, err = apiclient.New(r.cluster.GetClientConfig())
	if err != nil {
		return nil, err
	}
	defer r.api.Close()
	if err := r.seedCells(ctx); err != nil {
		return nil, err
	}
	if err := r.registerCells(ctx); err != nil {
		return nil, err
	}
	r.traffic, err = workload.NewTraffic(r.dataset, directory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.traffic.Stop()) }()
	return r.moveUnderLoad(ctx)
}

func (r *runner) printStep(format string, arguments ...any) {
	fmt.Fprintf(r.Output, "\n==> "+format+"\n", arguments...)
}

func (r *runner) startCluster(ctx context.Context, directory string) error {
	installation, err := pginstall.FindInstallation(r.BinDirectory)
	if err != nil {
		return err
	}
	options := local.GetDefaultOptions(directory)
	options.BinDirectories = []string{installation.BinDirectory}
	options.Settings = postgres.Settings{"shared_buffers": "256MB"}
	r.printStep("Starting %d controllers, %d movers, %d routers and %d PostgreSQL %d cells",
		options.Controllers, options.Movers, options.Routers, options.Cells, installation.MajorVersion)
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	r.cluster, err = local.Create(ctx, options)
	return err
}

func (r *runner) listUnguardedDSNs() []domain.DSN {
	return []domain.DSN{r.cluster.GetUnguardedDSN(sourceNumber), r.cluster.GetUnguardedDSN(targetNumber)}
}

func (r *runner) seedCells(ctx context.Context) error {
	neighbours := workload.Neighbours{TenantCount: neighbourCount, RowCount: r.RowCount / 4}
	r.dataset = workload.NewDataset(workload.Options{
		TableCount: r.TableCount, MovingRowCount: r.RowCount, Neighbours: []workload.Neighbours{neighbours, neighbours},
	})
	r.tenant = r.dataset.MovingTenants[0]
	r.printStep("Loading tenant %s into cell-1 (%s rows in %d tables), and %d other tenants into each cell",
		r.tenant, textformat.FormatCount(r.RowCount), r.TableCount, neighbourCount)
	return r.dataset.Seed(ctx, r.listUnguardedDSNs())
}

func (r *runner) registerCells(ctx context.Context) error {
	r.printStep("Registering the cells: cellshift tenancy apply, cellshift cell add")
	if _, err := r.api.Operator.ApplyTenancy(ctx, &cellshiftv1.ApplyTenancyRequest{File: r.dataset.GetTenancyFile()}); err != nil {
		return fmt.Errorf("apply the tenancy file: %w", err)
	}
	for _, number := range []int{sourceNumber, targetNumber} {
		request := &cellshiftv1.AddCellRequest{Name: string(r.cluster.GetCellName(number)), Dsn: string(r.cluster.GetAdminDSN(number))}
		if _, err := r.api.Operator.AddCell(ctx, request); err != nil {
			return fmt.Errorf("add %s: %w", request.GetName(), err)
		}
	}
	r.printStep("Guarding the application's role: cellshift tenancy apply, with guarded_roles")
	if _, err := r.api.Operator.ApplyTenancy(ctx, &cellshiftv1.ApplyTenancyRequest{File: r.dataset.GetGuardedTenancyFile()}); err != nil {
		return fmt.Errorf("apply guarded_roles: %w", err)
	}
	return nil
}

func (r *runner) startClients(ctx context.Context) (err error) {
	r.printStep("Starting clients through the routers: %.0f writes/s and %.0f reads/s for tenant %s, and half as many for the others",
		r.WritesPerSecond, 2*r.WritesPerSecond, r.tenant)
	startGroup := func(tenants []history.TenantID, writesPerSecond float64) (*workload.Group, error) {
		return r.traffic.Start(ctx, workload.Clients{
			Tenants: tenants, DSNs: r.cluster.ListRouterDSNs(), WritesPerSecond: writesPerSecond, ReadsPerSecond: 2 * writesPerSecond,
		})
	}
	for _, neighbours := range r.dataset.Neighbours {
		if _, err := startGroup(neighbours, r.WritesPerSecond/4); err != nil {
			return err
		}
	}
	r.clients, err = startGroup(r.dataset.MovingTenants, r.WritesPerSecond)
	if err != nil {
		return err
	}
	return pg.Sleep(ctx, settleDuration)
}

func (r *runner) moveUnderLoad(ctx context.Context) (*Result, error) {
	if err := r.startClients(ctx); err != nil {
		return nil, err
	}
	var observed observations
	var err error
	observed.isWritableAfterAbort, err = r.abortMove(ctx)
	if err != nil {
		return nil, err
	}

	r.printStep("Moving it: cellshift move start %s --to cell-2 --wait", r.tenant)
	observed.move, err = r.startMove(ctx, cellshiftv1.CutoverMode_CUTOVER_MODE_AUTO, moveview.NewPhaseCondition(cellshiftv1.Phase_PHASE_MOVED))
	if err != nil {
		return nil, err
	}
	r.traffic.Log.RecordMove(r.tenant, targetNumber-1)
	observed.isWritableAfterMove, err = r.isWritableOnSource(ctx)
	if err != nil {
		return nil, err
	}
	if err := pg.Sleep(ctx, settleDuration); err != nil {
		return nil, err
	}

	r.printStep("Checking what every client sent and received against the rows on both cells")
	observed.report, err = r.traffic.Check(ctx, r.listUnguardedDSNs())
	if err != nil {
		return nil, err
	}
	observed.summary = r.clients.GetSummary()
	return newResult(observed), nil
}

// abortMove aborts a move that has copied rows, and reports whether the source still accepts writes.
func (r *runner) abortMove(ctx context.Context) (bool, error) {
	r.printStep("Starting a move and aborting it: cellshift move abort %s", r.tenant)
	isReady := moveview.NewPhaseCondition(cellshiftv1.Phase_PHASE_READY)
	_, err := r.startMove(ctx, cellshiftv1.CutoverMode_CUTOVER_MODE_MANUAL, func(move *cellshiftv1.Move) (bool, error) {
		isSatisfied, err := isReady(move)
		return isSatisfied || move.GetProgress().GetRowsCopied() > 0, err
	})
	if err != nil {
		return false, err
	}
	response, err := r.api.Operator.AbortMove(ctx, &cellshiftv1.MoveRequest{Tenant: r.tenant.String()})
	if err != nil {
		return false, fmt.Errorf("abort the move: %w", err)
	}
	if _, err := r.followMove(ctx, response.GetMove(), moveview.CheckAborted); err != nil {
		return false, err
	}
	return r.isWritableOnSource(ctx)
}

func (r *runner) startMove(ctx context.Context, mode cellshiftv1.CutoverMode, condition moveview.Condition) (*cellshiftv1.Move, error) {
	response, err := r.api.Operator.StartMove(ctx, &cellshiftv1.StartMoveRequest{
		Tenant: r.tenant.String(), Target: string(r.cluster.GetCellName(targetNumber)), Options: &cellshiftv1.MoveOptions{Cutover: mode},
	})
	if err != nil {
		return nil, fmt.Errorf("start the move: %w", err)
	}
	return r.followMove(ctx, response.GetMove(), condition)
}

func (r *runner) followMove(ctx context.Context, move *cellshiftv1.Move, condition moveview.Condition) (*cellshiftv1.Move, error) {
	display := moveview.NewDisplay(r.Output)
	defer display.Finish()
	return moveview.Follow(ctx, r.api.Operator, move, condition, display.Update)
}
