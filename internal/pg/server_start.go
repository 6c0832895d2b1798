package pg

import (
	"context"
	"fmt"
)

// ServerStartID identifies a period in which a server has lost no commit. A restart, a restore and a crash recovery each end one.
type ServerStartID string

// ReadServerStartID returns the current ServerStartID of querier's server. The recovery after a backend's crash
// can lose asynchronous commits and keeps the postmaster, but it resets the cumulative statistics.
func ReadServerStartID(ctx context.Context, querier Querier) (id ServerStartID, err error) {
	if err := querier.QueryRow(ctx, `SELECT concat(extract(epoch FROM pg_postmaster_start_time()), '/', extract(epoch FROM pg_stat_get_bgwriter_stat_reset_time()))`).Scan(&id); err != nil {
		return "", fmt.Errorf("read the server's start time: %w", err)
	}
	return id, nil
}
