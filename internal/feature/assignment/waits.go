package assignment

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

// Wait has a batch of requests with an assignment, and the transactions that may have found none. It is valid until the server restarts.
type Wait struct {
	// requestIDs is the text of an array.
	requestIDs   string
	transactions fence.Wait
}

// requestsSQL yields up to $2 of tenant $1's requests with an assignment and their lookup locks, and whether there is a request
// of the stage requested, and one of the stage created. An active tenant's assignments have no effect, and so need no wait.
const requestsSQL = `WITH assigned AS (SELECT * FROM cellshift.assignment_request WHERE tenant = $1 AND stage IN ('assigned', 'known') ORDER BY id LIMIT $2)
	SELECT ARRAY(SELECT id FROM assigned)::text,
		ARRAY(SELECT DISTINCT cellshift.get_lookup_lock(relation, row_key) FROM assigned, LATERAL (VALUES (key), (NULL)) AS locked(row_key) WHERE (SELECT cellshift.get_state($1) <> 'active')),
		EXISTS (SELECT FROM cellshift.assignment_request WHERE tenant = $1 AND stage = 'requested'),
		EXISTS (SELECT FROM cellshift.assignment_request WHERE tenant = $1 AND stage = 'created')`

const noRequestIDs = "{}"

// pollRequests polls the current wait, or begins the next. It returns the IDs of its requests if it has ended, and whether a row still needs its assignment, or resolveCreatedRequests.
func (assigner Assigner) pollRequests(ctx context.Context, conn *pgx.Conn) (dueIDs string, hasRequested, hasCreated bool, err error) {
	wait := assigner.Wait
	var locks []int64
	err = conn.QueryRow(ctx, requestsSQL, pgx.QueryExecModeCacheStatement, assigner.Tenant, batchSize).Scan(&dueIDs, &locks, &hasRequested, &hasCreated)
	switch {
	case err != nil:
	case len(locks) == 0:
		*wait = Wait{requestIDs: dueIDs}
	case len(wait.transactions.Remaining) > 0:
		err = fence.PollWaits(ctx, conn, assigner.Tenant, &wait.transactions)
	default: // The locks are read after the snapshot that shows the assignments.
		wait.requestIDs = dueIDs
		wait.transactions, err = fence.BeginLockWait(ctx, conn, locks)
	}
	if len(wait.transactions.Remaining) > 0 {
		return noRequestIDs, hasRequested, hasCreated, err
	}
	return wait.requestIDs, hasRequested, hasCreated, err
}
