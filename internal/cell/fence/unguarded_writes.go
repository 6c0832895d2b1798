package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// UnguardedWrite is a write by a session that has not named the row's tenant to a router or to check_owner.
type UnguardedWrite struct {
	Tenant domain.TenantKey
	// IsRefused is true if the cell has a fenced copy of the tenant, and false if it exports the tenant.
	IsRefused bool
	Session   string
}

// TakeUnguardedWrites returns the first such write since the previous call, if there was one.
func TakeUnguardedWrites(ctx context.Context, querier pg.Querier) ([]UnguardedWrite, error) {
	rows, _ := querier.Query(ctx, "SELECT * FROM cellshift.take_unguarded_write()") // CollectRows reports the error.
	writes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[UnguardedWrite])
	if err != nil {
		return nil, fmt.Errorf("read the sample of unguarded writes: %w", err)
	}
	return writes, nil
}
