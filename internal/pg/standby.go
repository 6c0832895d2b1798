package pg

import (
	"context"
	"net"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
)

const (
	standbyTimeout = time.Second
	// A standby whose primary has removed the WAL that it needs starts one receiver after
	// another, and each streams for a moment. A working one outlasts receiverLifetime.
	receiverLifetime = 100 * time.Millisecond
)

// FindDetachedStandby returns the address of a host of dsn that runs as a standby but
// receives no WAL, or "". Hosts that do not answer are skipped.
func FindDetachedStandby(ctx context.Context, dsn domain.DSN) (string, error) {
	config, err := ParseConfig(dsn)
	if err != nil {
		return "", err
	}
	addresses, hosts := SplitHosts(config)
	if len(hosts) == 1 {
		return "", nil
	}
	for index, host := range hosts {
		if isDetachedStandby(ctx, host) {
			return addresses[index], nil
		}
	}
	return "", nil
}

// SplitHosts returns each host:port of config, and a configuration for it alone.
func SplitHosts(config *pgx.ConnConfig) (hosts []string, configs []*pgx.ConnConfig) {
	byHost := map[string]*pgx.ConnConfig{}
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	for _, target := range append([]*pgconn.FallbackConfig{first}, config.Fallbacks...) {
		host := net.JoinHostPort(target.Host, strconv.Itoa(int(target.Port)))
		if existing := byHost[host]; existing != nil {
			existing.Fallbacks = append(existing.Fallbacks, target) // The same host with another TLS mode.
			continue
		}
		single := config.Copy()
		single.Host, single.Port, single.TLSConfig, single.Fallbacks = target.Host, target.Port, target.TLSConfig, nil
		byHost[host], hosts, configs = single, append(hosts, host), append(configs, single)
	}
	return hosts, configs
}

// connectToAnyServer opens a session with one of the configurations of SplitHosts, also on a standby.
func connectToAnyServer(ctx context.Context, config *pgx.ConnConfig) (*pgx.Conn, error) {
	config.ValidateConnect = nil
	return pgx.ConnectConfig(ctx, config)
}

func isDetachedStandby(ctx context.Context, config *pgx.ConnConfig) bool {
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	conn, err := connectToAnyServer(ctx, config)
	if err != nil {
		return false
	}
	defer Close(conn)
	const receiverSQL = `SELECT pg_is_in_recovery(), coalesce((SELECT pid FROM pg_stat_wal_receiver WHERE status = 'streaming'), 0)`
	var isStandby bool
	var firstPID, secondPID int32
	if conn.QueryRow(ctx, receiverSQL).Scan(&isStandby, &firstPID) != nil || !isStandby {
		return false
	}
	if firstPID == 0 || Sleep(ctx, receiverLifetime) != nil || conn.QueryRow(ctx, receiverSQL).Scan(&isStandby, &secondPID) != nil {
		return true
	}
	return isStandby && secondPID != firstPID
}
