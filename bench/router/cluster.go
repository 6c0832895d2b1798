package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/freeport"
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
		b.binaries = []string{filepath.Join(b.directory, "cellshift")}
		if _, err := runCommand(ctx, nil, "go", "build", "-o", b.binaries[0], "github.com/cellshift/cellshift/cmd/cellshift"); err != nil {
			return err
		}
	}
	options := local.GetDefaultOptions(filepath.Join(b.directory, "cluster"))
	options.Executable, options.Controllers, options.Movers, options.Routers, options.Cells = b.binaries[0], 1, 0, 1, 1
	options.Settings = postgres.Settings{"max_connections": strconv.Itoa(3*b.clientCount + 50)}
	size := strconv.Itoa(b.poolSize)
	options.Arguments = map[local.Role][]string{local.RoleRouter: {"--pool-size", size, "--tenant-pool-size", size}}
	if b.scenario == "standby" {
		options.Standbys = 1
	}
	if b.cluster, err = local.Create(ctx, options); err != nil {
		return err
	}
	tenancyPath := filepath.Join(b.directory, "tenancy.yaml")
	if err := errors.Join(executeSQL(ctx, b.cluster.GetAppDSN(1), schemaSQL), os.WriteFile(tenancyPath, []byte(tenancyFile), 0o600)); err != nil {
		return err
	}
	for _, arguments := range [][]string{{"tenancy", "apply", tenancyPath}, {"cell", "add", "cell-1", "--dsn", string(b.cluster.GetAdminDSN(1))}} {
		if _, err := runCommand(ctx, b.cluster.GetClientEnvironment(), b.binaries[0], arguments...); err != nil {
			return err
		}
	}
	return executeSQL(ctx, b.cluster.GetAdminDSN(1), "VACUUM ANALYZE")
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

// startPgBouncer starts PgBouncer in transaction mode, as the owner of the cell's files. Its clients send
// a plain password, because it derives the SCRAM keys again for each login, which would count as query time.
func (b *benchmark) startPgBouncer(ctx context.Context, port int) (process.Handle, domain.DSN, error) {
	basePath, primary := filepath.Join(b.directory, "pgbouncer"), b.cluster.Cells[0].GetPrimary()
	handle := process.NewHandle(basePath)
	dsn := postgres.FormatDSN(postgres.AppRole, b.cluster.AppPassword, local.Database, freeport.FormatAddress(port))
	info, err := os.Stat(primary.GetDataDirectory())
	if err != nil {
		return handle, dsn, err
	}
	owner := info.Sys().(*syscall.Stat_t)
	for path, content := range map[string]string{
		basePath + ".users": fmt.Sprintf("%q %q\n", postgres.AppRole, b.cluster.AppPassword),
		basePath + ".ini": fmt.Sprintf("[databases]\n* = host=127.0.0.1 port=%d\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = %d\n"+
			"unix_socket_dir =\nauth_type = plain\nauth_file = %s.users\npool_mode = transaction\ndefault_pool_size = %d\n"+
			"max_client_conn = 10000\n", primary.Port, port, basePath, b.poolSize),
	} {
		if err := errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chown(path, int(owner.Uid), -1)); err != nil {
			return handle, dsn, err
		}
	}
	command := exec.Command("pgbouncer", "--quiet", basePath+".ini")
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}}
	}
	start := func() error { return handle.Start(command, false) }
	return handle, dsn, handle.EnsureReady(ctx, start, func(ctx context.Context) error { return executeSQL(ctx, dsn, "SELECT 1") })
}

func executeSQL(ctx context.Context, dsn domain.DSN, sql string) error {
	conn, err := pgconn.Connect(ctx, string(dsn))
	if err != nil {
		return err
	}
	return errors.Join(conn.Exec(ctx, sql).Close(), conn.Close(ctx))
}

func runCommand(ctx context.Context, environment []string, program string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Env = environment
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w\n%s", filepath.Base(program), arguments[0], err, output)
	}
	return string(output), nil
}
