package fence

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// evictionTimeout is how long a router has to acknowledge a generation. Safety does not depend on it.
const evictionTimeout = 2 * time.Second

// waitForRouters returns when no router can send an unguarded statement for a tenant that was not active at the call.
func waitForRouters(ctx context.Context, conn *pgx.Conn) error {
	var generation int64
	if err := conn.QueryRow(ctx, "SELECT cellshift.get_cell_generation()").Scan(&generation); err != nil {
		return fmt.Errorf("read the cell's generation: %w", err)
	}
	for start := time.Now(); ; {
		if time.Since(start) > evictionTimeout {
			if _, err := conn.Exec(ctx, "UPDATE cellshift.router_registration SET is_revoked = true WHERE acknowledged_generation < $1 AND NOT is_revoked", generation); err != nil {
				return fmt.Errorf("revoke registrations: %w", err)
			}
		}
		var remainingCount int
		err := conn.QueryRow(ctx, `SELECT (SELECT count(*) FROM cellshift.router_registration WHERE acknowledged_generation < $1 AND NOT is_revoked) + (
			SELECT count(pg_terminate_backend(pid)) FROM cellshift.router_backend JOIN pg_stat_activity USING (pid, backend_start)
			JOIN cellshift.router_registration ON id = registration WHERE is_revoked)`, generation).Scan(&remainingCount)
		if err != nil || remainingCount == 0 {
			return err
		}
		if err := pg.Sleep(ctx, 2*time.Millisecond); err != nil {
			return err
		}
	}
}
