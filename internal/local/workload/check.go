package workload

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/history"
)

// Check stops the clients and checks their history against the rows of every tenant,
// neighbours included. It returns an error only if it could not run; see Report.GetError.
//
// Each database reports its own cell index, so the order of databases is irrelevant. A
// database that was created from a cell's schema counts as a part of that cell.
func (traffic *Traffic) Check(ctx context.Context, databases []domain.DSN) (*history.Report, error) {
	if err := traffic.Stop(); err != nil {
		return nil, err
	}
	final := &finalDatabase{Dataset: traffic.dataset}
	for _, dsn := range databases {
		pool, err := openPool(ctx, dsn)
		if err != nil {
			return nil, err
		}
		defer pool.Close()
		final.pools = append(final.pools, pool)
	}
	return history.Check(ctx, traffic.Log, final)
}

// finalDatabase implements history.Database.
type finalDatabase struct {
	*Dataset
	pools []*pgxpool.Pool
}

// ScanTable implements history.Database.
func (database *finalDatabase) ScanTable(ctx context.Context, table history.TableIndex, visit func(history.Row)) error {
	for _, pool := range database.pools {
		var row history.Row
		if err := pool.QueryRow(ctx, "SELECT get_cell_index()").Scan(&row.Cell); err != nil {
			return fmt.Errorf("identify cell: %w", err)
		}
		rows, _ := pool.Query(ctx, database.tables[table].getScanSQL(), database.listReferenceArguments(database.tables[table])...) // ForEachRow returns the error.
		columns := []any{(*int32)(&row.Key.Tenant), &row.Key.Number, &row.State.Version, &row.State.Checksum, &row.IsIntact}
		if _, err := pgx.ForEachRow(rows, columns, func() error { visit(row); return nil }); err != nil {
			return fmt.Errorf("read cell %d: %w", row.Cell, err)
		}
	}
	return nil
}
