package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
)

const indexRowCount = 3_000_000

// secondaryIndexes are added to the three unique indexes of each of the workload's tables.
var secondaryIndexes = []string{"(title)", "(checksum)", "(updated_at)", "(version, position)"}

func compareIndexBuilds(ctx context.Context, options options, report *report) error {
	binary := filepath.Join(options.directory, "cellshift")
	if output, err := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", binary, "github.com/cellshift/cellshift/cmd/cellshift").CombinedOutput(); err != nil {
		return fmt.Errorf("build cellshift: %w\n%s", err, output)
	}
	for range options.repeatCount {
		for _, argument := range []string{"--defer-indexes=false", "--defer-indexes=true"} {
			figures, err := measureIndexBuild(ctx, options, binary, argument)
			if err != nil {
				return fmt.Errorf("%s: %w", argument, err)
			}
			report.addRun(argument, figures)
		}
	}
	return nil
}

func measureIndexBuild(ctx context.Context, options options, binary, moverArgument string) (_ []figure, err error) {
	directory, err := os.MkdirTemp("", "cellshift-bench-indexes-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	layout := local.GetDefaultOptions(directory)
	layout.Executable, layout.Settings = binary, serverSettings
	layout.Arguments = map[local.Role][]string{local.RoleMover: {moverArgument}}
	cluster, err := local.Create(ctx, layout)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Delete(context.WithoutCancel(ctx))) }()
	dataset := workload.NewDataset(workload.Options{
		TableCount: 12, MovingRowCount: int64(options.scaleCount(indexRowCount)), Neighbours: []workload.Neighbours{{TenantCount: 10, RowCount: 10_000}, {}},
	})
	dsns := []domain.DSN{cluster.GetAppDSN(1), cluster.GetAppDSN(2)}
	var statements [][]string
	for _, table := range dataset.GetTableNames() {
		for _, columns := range secondaryIndexes {
			statements = append(statements, []string{"CREATE INDEX ON " + table + columns})
		}
	}
	api, err := apiclient.New(cluster.GetClientConfig())
	if err != nil {
		return nil, err
	}
	defer api.Close()
	_, err = api.Operator.ApplyTenancy(ctx, &cellshiftv1.ApplyTenancyRequest{File: append(dataset.GetTenancyFile(), "unguarded_roles: [app]\n"...)})
	err = errors.Join(err, dataset.Seed(ctx, dsns))
	for number := 1; number <= 2 && err == nil; number++ {
		err = executeInParallel(ctx, cluster.GetAppDSN(number), statements)
		if err == nil {
			_, err = api.Operator.AddCell(ctx, &cellshiftv1.AddCellRequest{Name: string(cluster.GetCellName(number)), Dsn: string(cluster.GetAdminDSN(number))})
		}
	}
	if err != nil {
		return nil, err
	}
	traffic, err := workload.NewTraffic(dataset, directory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, traffic.Stop()) }()
	if _, err := traffic.Start(ctx, workload.Clients{Tenants: dataset.MovingTenants, DSNs: cluster.ListRouterDSNs(), WritesPerSecond: 2000 * min(1, options.scale), WriterCount: 26}); err != nil {
		return nil, err
	}
	figures, err := moveTenant(ctx, api, cluster.GetCellName(2))
	if err != nil {
		return nil, err
	}
	traffic.Log.RecordMove(dataset.MovingTenants[0], 1)
	source, sourceError := describeIndexes(ctx, cluster.GetAdminDSN(1))
	target, targetError := describeIndexes(ctx, cluster.GetAdminDSN(2))
	history, err := traffic.Check(ctx, dsns)
	if err := errors.Join(sourceError, targetError, err); err != nil {
		return nil, err
	}
	if source.Definitions != target.Definitions {
		return nil, errors.New("the target's indexes differ from the source's")
	}
	return append(figures, figure{"target_wal_mb", toMegabytes(target.WALBytes)}, figure{"target_index_mb", toMegabytes(target.IndexBytes)}), history.GetError()
}

func moveTenant(ctx context.Context, api *apiclient.Client, target domain.CellName) ([]figure, error) {
	start, copySeconds := time.Now(), 0.0
	request := &cellshiftv1.MoveRequest{Tenant: string(lease.Tenant)}
	_, err := api.Operator.StartMove(ctx, &cellshiftv1.StartMoveRequest{
		Tenant: request.GetTenant(), Target: string(target), Options: &cellshiftv1.MoveOptions{Limits: &cellshiftv1.Limits{Unthrottled: true}},
	})
	for ; err == nil; err = pg.Sleep(ctx, 20*time.Millisecond) {
		response, err := api.Operator.GetMove(ctx, request)
		if err != nil {
			return nil, err
		}
		switch move := response.GetMove(); move.GetPhase() {
		case cellshiftv1.Phase_PHASE_COPYING:
			copySeconds = getSecondsSince(start)
		case cellshiftv1.Phase_PHASE_MOVED:
			return []figure{{"move_s", getSecondsSince(start)}, {"copy_s", copySeconds}}, nil
		case cellshiftv1.Phase_PHASE_FAILED:
			return nil, errors.New(move.GetError())
		default:
		}
	}
	return nil, err
}

type indexDescription struct {
	Definitions          string
	IndexBytes, WALBytes float64
}

func describeIndexes(ctx context.Context, dsn domain.DSN) (indexDescription, error) {
	conn, err := pg.Connect(ctx, dsn)
	if err != nil {
		return indexDescription{}, err
	}
	defer pg.Close(conn)
	rows, _ := conn.Query(ctx, `SELECT string_agg(indexdef, ';' ORDER BY indexname), sum(pg_relation_size(format('public.%I', indexname)::regclass)), pg_current_wal_lsn() - '0/0'
		FROM pg_indexes WHERE schemaname = 'public'`)
	return pgx.CollectOneRow(rows, pgx.RowToStructByPos[indexDescription])
}
