package global

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/pg"
)

// position is the result of cellshift.get_global_position. Snapshot is empty on a replica before its first synchronization.
type position struct {
	Snapshot              string
	ChangeCount, Checksum int64
}

func readPosition(ctx context.Context, querier pg.Querier) (current position, err error) {
	err = querier.QueryRow(ctx, `SELECT coalesce(home_snapshot::text, ''), coalesce(change_count, 0), coalesce(checksum, 0) FROM cellshift.get_global_position()`).
		Scan(&current.Snapshot, &current.ChangeCount, &current.Checksum)
	if err != nil {
		return position{}, fmt.Errorf("read the position of the global tables: %w", err)
	}
	return current, nil
}
