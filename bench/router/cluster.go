package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/local/process"
)

const (
	rowCount = 200_000
	// valueFactor relates a row's value to its id, so that a client can check each answer.
	valueFactor = 7
	tenant      = domain.TenantKey("1")
	tenancyFile = "root: {table: public.orgs, key: id}\ndefault_columns: [org_id]\n"
)

var schemaSQL = fmt.Sprintf(`
	CREATE TABLE orgs AS SELECT generate_series(1, 9000) AS id;
	CREATE TABLE items AS SELECT 1 AS org_id, id, id * %d AS value FROM generate_series(1, %d) AS id;
	ALTER TABLE orgs ADD PRIMARY KEY (id);
	ALTER TABLE items ADD PRIMARY KEY (org_id, id)`, valueFactor, rowCount)

// benchmark is a running cluster with one cell.
type benchmark struct {
	config
	directory string
	cluster   *local.Cluster
	// allowedCores is this program's affinity at its start.
	allowedCores []string
}

func (b *benchmark) createCluster(ctx context.Context) (err error) {
	// The servers run as another user when this program runs as root.
	if err := os.Chmod(b.directory, 0o755); err != nil {
		return err
	}
	if len(b.binaries) == 0 {
		b.binaries = make([]string, 1)
		b.binaries[0], err = harness.BuildBinary(ctx, b.directory)
		if err != nil {
			return err
		}
	}
	options := local.GetDefaultOptions(filepath.Join(b.directory, "cluster"))
	options.Executable, options.Controllers, options.Movers, options.Routers, options.Cells = b.binaries[0], 1, 0, 1, 1
	options.Settings = postgres.Settings{"max_connections": strconv.Itoa(3*b.clientCount + 50)}
	size := strconv.Itoa(b.poolSize)
	options.Arguments = map[local.Role][]string{local.RoleRouter: {"--pool-size", size, "--tenant-pool-size", size, "--min-pool-size", size}}
	if b.scenario == "standby" {
		options.Standbys = 1
	}
	b.cluster, err = local.Create(ctx, options)
	if err != nil {
		return err
	}
	tenancyPath := filepath.Join(b.directory, "tenancy.yaml")
	if err := errors.Join(harness.ExecuteSQL(ctx, b.cluster.GetAppDSN(1), schemaSQL), os.WriteFile(tenancyPath, []byte(tenancyFile), 0o600)); err != nil {
		return err
	}
	for _, arguments := range [][]string{{"tenancy", "apply", tenancyPath}, {"cell", "add", "cell-1", "--dsn", string(b.cluster.GetAdminDSN(1))}} {
		if _, err := harness.RunCommand(ctx, b.cluster.GetClientEnvironment(), b.binaries[0], arguments...); err != nil {
			return err
		}
	}
	return harness.ExecuteSQL(ctx, b.cluster.GetAdminDSN(1), "VACUUM ANALYZE")
}

func (b *benchmark) deleteCluster(ctx context.Context) (err error) {
	if b.cluster != nil {
		err = b.cluster.Delete(ctx)
	}
	return errors.Join(err, os.RemoveAll(b.directory))
}

func (b *benchmark) getPrimaryPID() int {
	return b.cluster.GetProcess(b.cluster.Cells[0].GetPrimary().Name).GetPID()
}

// restartRouter runs the router from binary with GOMAXPROCS set to coreCount.
func (b *benchmark) restartRouter(ctx context.Context, binary string, coreCount int) (process.Handle, error) {
	node := b.cluster.ListNodes(local.RoleRouter)[0]
	handle := b.cluster.GetProcess(node.Name)
	if err := handle.Kill(ctx); err != nil {
		return handle, err
	}
	b.cluster.Executable, node.Environment = binary, []string{fmt.Sprint("GOMAXPROCS=", coreCount)}
	return handle, b.cluster.StartNode(ctx, node)
}
