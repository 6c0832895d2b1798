package pg

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// primaryTimes has the time at which this process last found a primary at each host:port.
var primaryTimes = struct {
	sync.Mutex
	byAddress map[string]int64
}{byAddress: map[string]int64{}}

// requirePrimary replaces pgconn's check, whose unqualified function call would resolve in the application's
// search_path in a session that keeps the database's defaults.
func requirePrimary(ctx context.Context, conn *pgconn.PgConn) error {
	results, err := conn.Exec(ctx, "SELECT pg_catalog.pg_is_in_recovery()").ReadAll()
	if err == nil && string(results[0].Rows[0][0]) == "t" {
		return errors.New("server is in standby mode")
	}
	return err
}

// selectPrimary makes config accept only a primary, and try the last known one first.
// Otherwise every connection after a failover would wait for a dead host to time out.
func selectPrimary(config *pgconn.Config) {
	hosts := ListTargets(config)
	getTime := func(host *pgconn.FallbackConfig) int64 { return primaryTimes.byAddress[formatAddress(host)] }
	primaryTimes.Lock()
	// A stable sort keeps the order of a host's TLS modes.
	slices.SortStableFunc(hosts, func(a, b *pgconn.FallbackConfig) int { return cmp.Compare(getTime(b), getTime(a)) })
	primaryTimes.Unlock()
	setTargets(config, hosts)

	// A connection knows only its IP address, so the lookup records the host names.
	var namesByIP sync.Map
	lookUp := config.LookupFunc
	config.LookupFunc = func(ctx context.Context, name string) ([]string, error) {
		addresses, err := lookUp(ctx, name)
		for _, ip := range addresses {
			namesByIP.Store(ip, name)
		}
		return addresses, err
	}
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if err := requirePrimary(ctx, conn); err != nil {
			return err
		}
		ip, port, _ := net.SplitHostPort(conn.Conn().RemoteAddr().String()) // A Unix socket matches no name.
		if name, isKnown := namesByIP.Load(ip); isKnown {
			primaryTimes.Lock()
			defer primaryTimes.Unlock()
			primaryTimes.byAddress[net.JoinHostPort(name.(string), port)] = time.Now().UnixNano()
		}
		return nil
	}
}
