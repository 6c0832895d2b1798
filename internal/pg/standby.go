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
	hosts := map[string][]*pgconn.FallbackConfig{}
	for _, host := range append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...) {
		address := net.JoinHostPort(host.Host, strconv.Itoa(int(host.Port)))
		hosts[address] = append(hosts[address], host)
	}
	if len(hosts) == 1 {
		return "", nil
	}
	for address, variants := range hosts {
		single := config.Copy()
		single.Host, single.Port, single.TLSConfig, single.Fallbacks = variants[0].Host, variants[0].Port, variants[0].TLSConfig, variants[1:]
		single.ValidateConnect = nil
		if isDetachedStandby(ctx, single) {
			return address, nil
		}
	}
	return "", nil
}

func isDetachedStandby(ctx context.Context, config *pgx.ConnConfig) bool {
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, config)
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
