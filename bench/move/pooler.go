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

	"github.com/cellshift/cellshift/bench/internal/nativepeer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/local/process"
	"github.com/cellshift/cellshift/internal/local/workload"
)

// pooler is a private PgBouncer in front of the cells.
type pooler struct {
	cluster  *local.Cluster
	basePath string
	owner    *syscall.Credential
	size     int
	port     *freeport.Range
	handle   process.Handle
	console  *pgconn.PgConn
}

// poolerSet is the PgBouncers of one method.
type poolerSet []*pooler

func (poolers *poolerSet) startPoolers(ctx context.Context, cluster *local.Cluster, count, poolSize int) error {
	for index := range count {
		pooler, err := newPooler(cluster, index, poolSize)
		if err != nil {
			return err
		}
		*poolers = append(*poolers, pooler)
		if err := pooler.start(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (poolers *poolerSet) getClients(database string) workload.Clients {
	clients := workload.Clients{Access: workload.AccessProxy}
	for _, pooler := range *poolers {
		clients.DSNs = append(clients.DSNs, pooler.getClientDSN(database))
	}
	return clients
}

func (poolers *poolerSet) stopPoolers() {
	for _, pooler := range *poolers {
		pooler.stop()
	}
}

func newPooler(cluster *local.Cluster, index, size int) (_ *pooler, err error) {
	pooler := &pooler{cluster: cluster, size: size, basePath: filepath.Join(cluster.Directory, fmt.Sprintf("pgbouncer-%d", index+1))}
	pooler.handle = process.NewHandle(pooler.basePath)
	pooler.owner, err = getServerCredential(cluster)
	if err != nil {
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

func (pooler *pooler) writeConfiguration(owner history.CellIndex) error {
	var servers [2]string
	for index := range servers {
		servers[index] = fmt.Sprintf("host=127.0.0.1 port=%d dbname=%s", pooler.cluster.Cells[index].GetPrimary().Port, local.Database)
	}
	return pooler.writeFile("ini", nativepeer.PoolerConfiguration{
		Servers: servers, Owner: owner, ListenAddress: "127.0.0.1", ListenPort: pooler.port.First,
		AuthFile: pooler.getPath("users"), AdminUser: postgres.AppRole, PoolSize: pooler.size,
	}.FormatFile())
}

func (pooler *pooler) getDSN(database string) domain.DSN {
	return postgres.FormatDSN(postgres.AppRole, pooler.cluster.AppPassword, database, freeport.FormatAddress(pooler.port.First))
}

// getClientDSN selects unnamed statements, because PgBouncer pools named ones only since 1.21.
func (pooler *pooler) getClientDSN(database string) domain.DSN {
	return pooler.getDSN(database) + "&default_query_exec_mode=exec"
}

func (pooler *pooler) stop() {
	// The run's result is known, and the process also ends with this program.
	_ = pooler.handle.Kill(context.Background())
	pooler.port.Release()
}
