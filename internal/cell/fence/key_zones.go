package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// RefreshKeyZones opens the ranges of parent keys in which an insert needs no reservation, if the cell has or expects an import.
// It delays no mover and no writer. A call that meets a long claiming transaction leaves the rest to the next one.
func RefreshKeyZones(ctx context.Context, conn *pgx.Conn) error {
	var generation *int64
	if err := conn.QueryRow(ctx, "SELECT cellshift.propose_zones() FROM set_config('synchronous_commit', 'off', true)").Scan(&generation); err != nil {
		return fmt.Errorf("propose key zones: %w", err)
	}
	if generation == nil {
		return nil
	}
	var haveClaimersEnded bool
	err := conn.QueryRow(ctx, "SELECT cellshift.wait_for_claimers()").Scan(&haveClaimersEnded)
	if err == nil && haveClaimersEnded {
		err = ExecuteDDL(ctx, conn, "SELECT cellshift.open_zones("+formatInteger(*generation)+")")
	}
	if err != nil {
		return fmt.Errorf("open the key zones of generation %d: %w", *generation, err)
	}
	return nil
}
