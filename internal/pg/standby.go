package pg

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
)

const (
	standbyTimeout      = time.Second
	receiptPollInterval = 10 * time.Millisecond
	// A standby whose primary has removed the WAL that it needs starts one receiver after
	// another, and each streams for a moment. A working one outlasts receiverLifetime.
	receiverLifetime = 100 * time.Millisecond
)

// FindDetachedStandby returns the address of a host of dsn that runs as a standby but
// receives no WAL, or "". Hosts that do not answer are skipped.
func FindDetachedStandby(ctx context.Context, dsn domain.DSN) (string, error) {
	return findHost(ctx, dsn, isDetachedStandby)
}

// FindLaggingStandby returns the address of a host of dsn that runs as a standby, has no recovery_min_apply_delay
// and has not replayed position, or "". Hosts that do not answer are skipped.
func FindLaggingStandby(ctx context.Context, dsn domain.DSN, position string) (string, error) {
	return findHost(ctx, dsn, func(ctx context.Context, conn *pgx.Conn) (isLagging bool) {
		err := conn.QueryRow(ctx, `SELECT pg_is_in_recovery() AND current_setting('recovery_min_apply_delay') = '0'
			AND pg_last_wal_replay_lsn() < $1::pg_lsn`, pgx.QueryExecModeExec, position).Scan(&isLagging)
		return err == nil && isLagging
	})
}

// FindHostWithoutCommits returns the address of a host of dsn that may run as a standby and does not confirm that it has received all that primary has flushed, or "".
// A host that refuses or closes the connection, or whose server is starting or stopping, does not run, and counts only with includesStopped.
// One of primaryHosts, which were a primary when they last answered, is no standby unless it says so.
func FindHostWithoutCommits(ctx context.Context, primary Querier, dsn domain.DSN, primaryHosts []string, includesStopped bool) (string, error) {
	var position string
	if err := primary.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&position); err != nil {
		return "", fmt.Errorf("read the primary's WAL position: %w", err)
	}
	return FindHostWithoutPosition(ctx, dsn, position, primaryHosts, includesStopped)
}

// FindHostWithoutPosition is FindHostWithoutCommits for a WAL position that the caller has read on the primary.
func FindHostWithoutPosition(ctx context.Context, dsn domain.DSN, position string, primaryHosts []string, includesStopped bool) (string, error) {
	return findHostConfig(dsn, func(address string, host *pgx.ConnConfig) bool {
		if slices.Contains(primaryHosts, address) && !checkHost(ctx, host, isStandby) {
			return false
		}
		conn, err := connectToAnyServer(ctx, host)
		if err != nil {
			return includesStopped || !HasCode(err, pgerrcode.CannotConnectNow) &&
				!slices.ContainsFunc([]error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.ENOENT, io.EOF, io.ErrUnexpectedEOF}, func(cause error) bool { return errors.Is(err, cause) })
		}
		defer Close(conn)
		ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
		defer cancel()
		return waitForReceipt(ctx, conn, position) != nil
	})
}

// waitForReceipt returns when conn's server has received position, or is a primary.
func waitForReceipt(ctx context.Context, conn *pgx.Conn, position string) error {
	for isInformed := false; ; {
		err := conn.QueryRow(ctx, `SELECT NOT pg_is_in_recovery() OR greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) >= $1::pg_lsn`,
			pgx.QueryExecModeExec, position).Scan(&isInformed)
		if err != nil || isInformed {
			return err
		}
		if err := Sleep(ctx, receiptPollInterval); err != nil {
			return err
		}
	}
}

// ReadHostRoles returns, for each host of dsn that answers, whether it is a primary. It does not connect if dsn has one host.
func ReadHostRoles(ctx context.Context, dsn domain.DSN) (isPrimaryByHost map[string]bool, err error) {
	isPrimaryByHost = map[string]bool{}
	_, err = findHostConfig(dsn, func(address string, host *pgx.ConnConfig) bool {
		return checkHost(ctx, host, func(ctx context.Context, conn *pgx.Conn) bool {
			isPrimaryByHost[address] = !isStandby(ctx, conn)
			return false
		})
	})
	return isPrimaryByHost, err
}

// isStandby uses a parameter that the server reports at the login.
func isStandby(_ context.Context, conn *pgx.Conn) bool {
	return conn.PgConn().ParameterStatus("in_hot_standby") == "on"
}

// findHost returns the address of the first host for which isMatch is true, or "". A DSN with one host has no standby.
func findHost(ctx context.Context, dsn domain.DSN, isMatch func(context.Context, *pgx.Conn) bool) (string, error) {
	return findHostConfig(dsn, func(_ string, host *pgx.ConnConfig) bool { return checkHost(ctx, host, isMatch) })
}

func findHostConfig(dsn domain.DSN, isMatch func(address string, host *pgx.ConnConfig) bool) (string, error) {
	config, err := ParseConfig(dsn)
	if err != nil {
		return "", err
	}
	addresses, hosts := SplitHosts(config)
	if len(hosts) == 1 {
		return "", nil
	}
	for index, host := range hosts {
		if isMatch(addresses[index], host) {
			return addresses[index], nil
		}
	}
	return "", nil
}

// CheckLogins opens a session on every host of dsn. It returns the error of each, and all of them if none is a primary.
func CheckLogins(ctx context.Context, dsn domain.DSN) (hostErrors []error, primaryError error) {
	config, err := ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	_, hosts := SplitHosts(config)
	hostErrors = make([]error, len(hosts))
	var hasPrimary atomic.Bool
	var logins sync.WaitGroup
	for index, host := range hosts {
		logins.Go(func() {
			conn, err := pgx.ConnectConfig(ctx, host)
			hostErrors[index] = err
			if err == nil {
				hasPrimary.Store(true)
				Close(conn)
			}
		})
	}
	logins.Wait()
	if hasPrimary.Load() {
		return hostErrors, nil
	}
	return hostErrors, errors.Join(hostErrors...)
}

// connectToAnyServer opens a session with one of the configurations of SplitHosts, also on a standby.
func connectToAnyServer(ctx context.Context, config *pgx.ConnConfig) (*pgx.Conn, error) {
	config.ValidateConnect = nil
	return pgx.ConnectConfig(ctx, config)
}

func checkHost(ctx context.Context, config *pgx.ConnConfig, isMatch func(context.Context, *pgx.Conn) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	conn, err := connectToAnyServer(ctx, config)
	if err != nil {
		return false
	}
	defer Close(conn)
	return isMatch(ctx, conn)
}

func isDetachedStandby(ctx context.Context, conn *pgx.Conn) bool {
	const receiverSQL = `SELECT pg_is_in_recovery(), coalesce((SELECT pid FROM pg_stat_wal_receiver WHERE status = 'streaming'), 0)`
	var isInRecovery bool
	var firstPID, secondPID int32
	if conn.QueryRow(ctx, receiverSQL).Scan(&isInRecovery, &firstPID) != nil || !isInRecovery {
		return false
	}
	if firstPID == 0 || Sleep(ctx, receiverLifetime) != nil || conn.QueryRow(ctx, receiverSQL).Scan(&isInRecovery, &secondPID) != nil {
		return true
	}
	return isInRecovery && secondPID != firstPID
}
