package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/local/process"
)

const poolerConfiguration = `[databases]
app = host=127.0.0.1 port=%d
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %d
unix_socket_dir =
auth_type = scram-sha-256
auth_file = %s
admin_users = app
pool_mode = transaction
default_pool_size = 16
max_client_conn = 1000
; RELOAD interrupts logins in progress, which count as failures. The default delay is 15 s.
server_login_retry = 0
log_connections = 0
log_disconnections = 0
`

// pooler is a private PgBouncer in front of one of the cells.
type pooler struct {
	cluster  *local.Cluster
	basePath string
	owner    *syscall.Credential
	port     *freeport.Range
	handle   process.Handle
	console  *pgconn.PgConn
}

func newPooler(cluster *local.Cluster, index int) (_ *pooler, err error) {
	pooler := &pooler{cluster: cluster, basePath: filepath.Join(cluster.Directory, fmt.Sprintf("pgbouncer-%d", index+1))}
	pooler.handle = process.NewHandle(pooler.basePath)
	if pooler.owner, err = getServerCredential(cluster); err != nil {
		return nil, err
	}
	pooler.port, err = freeport.Reserve(1)
	return pooler, err
}

func (pooler *pooler) start(ctx context.Context) error {
	if err := errors.Join(
		os.Chmod(pooler.cluster.Directory, 0o711), // The owner has to reach its files.
		pooler.writeFile("users", fmt.Sprintf("%q %q\n", postgres.AppRole, pooler.cluster.AppPassword)),
		pooler.writeConfiguration(sourceCell),
	); err != nil {
		return err
	}
	command := exec.Command("pgbouncer", pooler.getPath("ini"))
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: pooler.owner} // PgBouncer refuses to run as root.
	}
	return pooler.handle.EnsureReady(ctx, func() error { return pooler.handle.Start(command, false) }, func(ctx context.Context) (err error) {
		pooler.console, err = pgconn.Connect(ctx, string(pooler.getDSN("pgbouncer")))
		return err
	})
}

func (pooler *pooler) getPath(extension string) string { return pooler.basePath + "." + extension }

func (pooler *pooler) writeFile(extension, content string) error {
	path := pooler.getPath(extension)
	return errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chown(path, int(pooler.owner.Uid), int(pooler.owner.Gid)))
}

func (pooler *pooler) writeConfiguration(server history.CellIndex) error {
	return pooler.writeFile("ini", fmt.Sprintf(poolerConfiguration, pooler.cluster.Cells[server].GetPrimary().Port, pooler.port.First, pooler.getPath("users")))
}

func (pooler *pooler) getDSN(database string) domain.DSN {
	return postgres.FormatDSN(postgres.AppRole, pooler.cluster.AppPassword, database, freeport.FormatAddress(pooler.port.First))
}

// getClientDSN selects unnamed statements, because PgBouncer pools named ones only since 1.21.
func (pooler *pooler) getClientDSN() domain.DSN {
	return pooler.getDSN(local.Database) + "&default_query_exec_mode=exec"
}

// switchServer holds all clients while drain runs, and then sends them to server.
func switchServer(ctx context.Context, poolers []*pooler, server history.CellIndex, drain func() error) error {
	for _, pooler := range poolers {
		if err := pooler.writeConfiguration(server); err != nil {
			return err
		}
	}
	runOnConsoles := func(command string) error {
		var group errgroup.Group
		for _, pooler := range poolers {
			group.Go(func() error { return pooler.console.Exec(ctx, command).Close() })
		}
		return group.Wait()
	}
	if err := runOnConsoles("PAUSE app"); err != nil {
		return fmt.Errorf("pause PgBouncer: %w", err)
	}
	if err := errors.Join(runOnConsoles("RELOAD"), drain()); err != nil {
		return err
	}
	return runOnConsoles("RESUME app")
}

func (pooler *pooler) stop() {
	// The run's result is known, and the process also ends with this program.
	_ = pooler.handle.Kill(context.Background())
	pooler.port.Release()
}
