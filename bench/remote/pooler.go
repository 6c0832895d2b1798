package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/bench/internal/nativepeer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/history"
)

func getPoolerFile(config config, server history.CellIndex) string {
	return filepath.Join(config.poolerDirectory, getCellName(server)+".ini")
}

// runPooler runs the peer's PgBouncer on this machine until it exits. It has one
// configuration file for each of the first two cells, between which its console switches.
func runPooler(ctx context.Context, config config, cells []domain.DSN) error {
	if err := os.MkdirAll(config.poolerDirectory, 0o700); err != nil {
		return err
	}
	files, authFile := map[string]string{}, filepath.Join(config.poolerDirectory, "users")
	configuration := nativepeer.PoolerConfiguration{ListenAddress: config.poolerHost, ListenPort: config.poolerPort, AuthFile: authFile, PoolSize: config.poolerSize}
	for index, dsn := range cells[:2] {
		server, err := pgconn.ParseConfig(string(dsn))
		if err != nil {
			return err
		}
		files[authFile] = fmt.Sprintf("%q %q\n", server.User, server.Password)
		configuration.Servers[index], configuration.AdminUser = fmt.Sprintf("host=%s port=%d dbname=%s", server.Host, server.Port, peerDatabase), server.User
	}
	for _, configuration.Owner = range []history.CellIndex{0, 1} {
		files[getPoolerFile(config, configuration.Owner)] = configuration.FormatFile()
	}
	for path, content := range files {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			return err
		}
	}
	if os.Geteuid() == 0 {
		return errors.New("PgBouncer does not run as root: start this subcommand as another user")
	}
	command := exec.CommandContext(ctx, "pgbouncer", getPoolerFile(config, 0))
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

// listPoolerDSNs returns a DSN of database for the PgBouncer on the machine of each router.
func listPoolerDSNs(config config, database string) (dsns []domain.DSN, err error) {
	for _, router := range listDSNs("ROUTER_%d_DSN") {
		address, err := url.Parse(string(router))
		if err != nil {
			return nil, errors.New("ROUTER_n_DSN must be a URL")
		}
		address.Host, address.Path, address.RawQuery = net.JoinHostPort(address.Hostname(), strconv.Itoa(config.poolerPort)), "/"+database, "sslmode=disable"
		if dsn := domain.DSN(address.String()); len(dsns) == 0 || dsn != dsns[len(dsns)-1] {
			dsns = append(dsns, dsn)
		}
	}
	return dsns, nil
}
