package preflight

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/pg"
)

// checkHypertables refuses a database with a hypertable of TimescaleDB, which rejects the fence's ALTER TABLE of a chunk, and names its chunks differently on each cell.
// subject names the cell.
func checkHypertables(ctx context.Context, q pg.Querier, subject string) ([]*problem, error) {
	var names string
	var hasCatalog bool
	err := q.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_class WHERE relname = 'hypertable' AND relnamespace = to_regnamespace('_timescaledb_catalog'))`).Scan(&hasCatalog)
	if err == nil && hasCatalog {
		err = q.QueryRow(ctx, `SELECT coalesce(string_agg(format('%I.%I', schema_name, table_name), ', ' ORDER BY id), '') FROM _timescaledb_catalog.hypertable`).Scan(&names)
	}
	if err != nil {
		return nil, fmt.Errorf("list the hypertables of %s: %w", subject, err)
	}
	if names == "" {
		return nil, nil
	}
	return []*problem{newBlocker("unsupported", fmt.Sprintf("%s has hypertables of TimescaleDB, whose chunks cannot be fenced: %s", subject, names),
		"convert them to tables with declarative partitioning, or keep them in another database")}, nil
}
