package assignment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	blockerPollInterval = 10 * time.Millisecond
	// maxBulkPassCount bounds the passes that read all of the tenant's shared rows. Requests follow longer chains of references.
	maxBulkPassCount = 4
	// minAnalyzedRowCount is the number of new assignments from which the next pass needs their statistics.
	minAnalyzedRowCount = 1000
)

// Scan reads all references of the tenant, assigns the rows that they name and those that it has created, and checks the older assignments
// again. It returns a *ContentionError as Settle does. report receives each transaction that it waits for.
// For an exporting tenant it must follow fence.WaitForWriters, and it leaves the references of new rows' descendants to their transfer.
func (assigner Assigner) Scan(ctx context.Context, conn *pgx.Conn, report func(blocker string)) error {
	if err := requireKnownRows(ctx, conn); err != nil {
		return err
	}
	if err := assigner.releaseOutdatedPreflightRows(ctx, conn); err != nil {
		return err
	}
	ownedQueries, sharedQueries, checkQueries := assigner.listScanQueries()
	queries := slices.Concat(ownedQueries, sharedQueries)
	for passCount := 0; assigner.Lease == nil && passCount < maxBulkPassCount && len(queries) > 0; passCount++ {
		rowCount, err := assigner.assignInBulk(ctx, conn, queries)
		if errors.Is(err, errExporting) {
			break
		} else if err != nil {
			return err
		}
		queries = sharedQueries
		if rowCount == 0 {
			queries = nil
		}
	}
	for _, query := range slices.Concat(queries, checkQueries) {
		if err := assigner.requestRows(ctx, conn, GetRequestSQL(query.table, assigner.Tenant, query.sql)); err != nil {
			return fmt.Errorf("table %s: %w", query.table.Name, err)
		}
	}
	// The referenced rows come first, which leaves few created ones to search.
	if err := assigner.settleAllRequests(ctx, conn, report); err != nil {
		return err
	}
	if err := assigner.RequestCreatedRows(ctx, conn); err != nil {
		return err
	}
	return assigner.settleAllRequests(ctx, conn, report)
}

// listScanQueries returns the queries for the unassigned rows that the tenant's own rows name, for those that are tied to its shared rows, and for its contended rows.
func (assigner Assigner) listScanQueries() (ownedQueries, sharedQueries, checkQueries []keyQuery) {
	for _, table := range assigner.Schema.Tables {
		if table.Kind != tenancy.KindOwned {
			continue
		}
		isOwned := func(alias string) string { return table.GetOwnedPredicate(alias, assigner.Tenant) }
		if table.IsAssigned || table.HasAssignedAncestor() {
			sharedQueries = slices.Concat(sharedQueries, assigner.listReferencedKeys(table, isOwned), assigner.listReferrerKeys(table, isOwned))
		} else {
			ownedQueries = append(ownedQueries, assigner.listReferencedKeys(table, isOwned)...)
		}
		for _, check := range assigner.listReferrerChecks(table, isOwned) {
			if assigner.Lease == nil { // Any conflict is final, so a sample is enough.
				check.sql = check.getSampleQuery()
			}
			checkQueries = append(checkQueries, keyQuery{table, "SELECT DISTINCT key FROM (" + check.sql + ") AS contended"})
		}
	}
	return ownedQueries, sharedQueries, checkQueries
}

func (assigner Assigner) settleAllRequests(ctx context.Context, conn *pgx.Conn, report func(blocker string)) error {
	assigner.Wait = &Wait{}
	for {
		outcome, err := assigner.Settle(ctx, conn)
		if err != nil || outcome.Blocker == "" {
			return err
		}
		report(outcome.Blocker)
		if err := pg.Sleep(ctx, blockerPollInterval); err != nil {
			return err
		}
	}
}

func (assigner Assigner) requestRows(ctx context.Context, conn *pgx.Conn, statement string) error {
	request := func() error { return Write(ctx, conn, statement) }
	if assigner.Limiter == nil {
		return request()
	}
	return assigner.Limiter(ctx, request)
}

var errExporting = errors.New("the tenant is exporting")

// assignInBulk assigns the rows of queries to an active tenant, which needs no wait and no log. It requests those that have another assignment.
func (assigner Assigner) assignInBulk(ctx context.Context, conn *pgx.Conn, queries []keyQuery) (total int64, err error) {
	for _, query := range queries {
		var rowCount int64
		err := assigner.runTransaction(ctx, conn, "", func(state fence.State, _ [][][]byte) error {
			if state != fence.StateActive {
				return errExporting
			}
			return conn.QueryRow(ctx, fmt.Sprintf(`WITH named AS MATERIALIZED (%s),
				assigned AS (INSERT INTO cellshift.row_assignment (relation, key, tenant, preflight_xmin)
					SELECT %s, key, %s, (SELECT pg_snapshot_xmin(pg_current_snapshot())) FROM named ORDER BY key COLLATE "C" ON CONFLICT DO NOTHING RETURNING key),
				requested AS (%s) SELECT count(*) FROM assigned`, query.sql, query.table.GetAssignmentRelation(), pg.QuoteLiteral(assigner.Tenant),
				GetRequestSQL(query.table, assigner.Tenant, `SELECT key COLLATE "C" FROM named EXCEPT TABLE assigned`)), pgx.QueryExecModeExec).Scan(&rowCount)
		})
		if err == nil && rowCount >= minAnalyzedRowCount {
			err = Write(ctx, conn, "ANALYZE (SKIP_LOCKED) cellshift.row_assignment")
		}
		if err != nil {
			return 0, fmt.Errorf("table %s: %w", query.table.Name, err)
		}
		total += rowCount
	}
	return total, nil
}

// GetScanSignature returns the argument of the last SetScanSignature since the tenant was active, or "".
func (assigner Assigner) GetScanSignature(ctx context.Context, conn *pgx.Conn) (signature string, err error) {
	err = conn.QueryRow(ctx, "SELECT coalesce((SELECT signature FROM cellshift.assignment_scan WHERE tenant = $1), '')", assigner.Tenant).Scan(&signature)
	if err != nil {
		return "", fmt.Errorf("read the last scan for shared rows: %w", err)
	}
	return signature, nil
}

// SetScanSignature records the conditions under which Scan has succeeded.
func (assigner Assigner) SetScanSignature(ctx context.Context, conn *pgx.Conn, signature string) error {
	statement := fmt.Sprintf("INSERT INTO cellshift.assignment_scan VALUES (%s, %s) ON CONFLICT (tenant) DO UPDATE SET signature = excluded.signature",
		pg.QuoteLiteral(assigner.Tenant), pg.QuoteLiteral(signature))
	return assigner.runTransaction(ctx, conn, statement, func(fence.State, [][][]byte) error { return nil })
}
