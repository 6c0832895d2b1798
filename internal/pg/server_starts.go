package pg

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
)

// ServerStart identifies one lifetime of a server in one role.
type ServerStart struct {
	// TimeMicroseconds is the result of pg_postmaster_start_time, since the Unix epoch.
	TimeMicroseconds int64
	IsStandby        bool
}

// ReadServerStarts returns an entry for each host of dsn, by address. It is zero for a host that does not answer. It does not connect if dsn has one host.
func ReadServerStarts(ctx context.Context, dsn domain.DSN) (map[string]ServerStart, error) {
	starts := map[string]ServerStart{}
	_, err := findHostConfig(dsn, func(address string, host *pgx.ConnConfig) bool {
		starts[address] = readServerStart(ctx, host)
		return false
	})
	return starts, err
}

func readServerStart(ctx context.Context, host *pgx.ConnConfig) ServerStart {
	const timeout = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := connectToAnyServer(ctx, host)
	if err != nil {
		return ServerStart{}
	}
	defer Close(conn)
	var startTime time.Time
	if conn.QueryRow(ctx, "SELECT pg_postmaster_start_time()", pgx.QueryExecModeExec).Scan(&startTime) != nil {
		return ServerStart{}
	}
	return ServerStart{TimeMicroseconds: startTime.UnixMicro(), IsStandby: isStandby(ctx, conn)}
}
