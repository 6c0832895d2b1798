package pg

import (
	"context"
	"fmt"
)

// RouterApplicationName is the application_name of a router's backend, unless its client has one.
const RouterApplicationName = "cellshift-router"

// ProcessID identifies a backend on its server.
type ProcessID = uint32

// ConnectionUsage describes the client connections of one server, in all its databases.
type ConnectionUsage struct {
	// Limit is max_connections without the connections that PostgreSQL reserves for privileged roles.
	Limit int
	// CellshiftCount counts the connections of controllers and movers.
	CellshiftCount int
	// ClientProcessIDs are the backends of all other clients, routers included.
	ClientProcessIDs []ProcessID
}

// ReadConnectionUsage counts only the role's own sessions unless it is a member of pg_read_all_stats.
func ReadConnectionUsage(ctx context.Context, querier Querier) (usage ConnectionUsage, err error) {
	if err := querier.QueryRow(ctx, `
		SELECT current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
				- coalesce(current_setting('reserved_connections', true)::int, 0),
			count(*) FILTER (WHERE application_name = 'cellshift'), array_agg(pid) FILTER (WHERE application_name <> 'cellshift')
		FROM pg_stat_get_activity(NULL) WHERE backend_type = 'client backend'`).Scan(&usage.Limit, &usage.CellshiftCount, &usage.ClientProcessIDs); err != nil {
		return usage, fmt.Errorf("count the server's connections: %w", err)
	}
	return usage, nil
}

// GetFreeCount returns the number of further connections that the server accepts from an ordinary role.
func (u ConnectionUsage) GetFreeCount() int {
	return u.Limit - u.CellshiftCount - len(u.ClientProcessIDs)
}

// GetHeadroom returns the number of connections that routers and movers leave free for new direct clients.
func (u ConnectionUsage) GetHeadroom() int { return max(u.Limit/20, 2) }

// GetCellshiftReserve returns the number of connections that routers leave to controllers and movers.
func (u ConnectionUsage) GetCellshiftReserve() int { return min(max(u.Limit/6, 20), u.Limit/2) }
