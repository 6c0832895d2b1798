package assignment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

var errRebuildContended = errors.New("a row of another tenant, or of none, references a shared row of the tenant")

// RebuildAssignments assigns the shared rows that an active tenant references, before a forced seal. No application may write the cell meanwhile.
// It is one transaction, which fails after timeout or on any contention, because the seal would fence a neighbour's row and the purge would delete it.
func (assigner Assigner) RebuildAssignments(ctx context.Context, conn *pgx.Conn, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	countRows := func(sql string) (int64, error) {
		tag, err := conn.Exec(ctx, fmt.Sprintf("SET LOCAL statement_timeout = %d; %s", max(1, time.Until(deadline).Milliseconds()), sql))
		if err == nil && time.Now().After(deadline) {
			err = context.DeadlineExceeded
		}
		return tag.RowsAffected(), err
	}
	ownedQueries, sharedQueries, checkQueries := assigner.listScanQueries()
	return assigner.runTransaction(ctx, conn, "", func(state fence.State, _ [][][]byte) error {
		if state != fence.StateActive {
			return errExporting
		}
		for queries := slices.Concat(ownedQueries, sharedQueries); len(queries) > 0; {
			var nextQueries []keyQuery
			for _, query := range queries {
				rowCount, err := countRows(fmt.Sprintf("INSERT INTO cellshift.row_assignment SELECT %s, key, %s FROM (%s) AS named ON CONFLICT DO NOTHING",
					query.table.GetAssignmentRelation(), pg.QuoteLiteral(assigner.Tenant), query.sql))
				if err != nil {
					return err
				} else if rowCount > 0 {
					nextQueries = sharedQueries
				}
			}
			queries = nextQueries
		}
		for _, query := range checkQueries {
			if rowCount, err := countRows(query.sql); err != nil {
				return err
			} else if rowCount > 0 {
				return fmt.Errorf("table %s: %w", query.table.Name, errRebuildContended)
			}
		}
		return nil
	})
}
