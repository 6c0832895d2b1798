// Package assignment decides which rows of shared tables travel with a tenant, on the cell that owns it.
//
// A row is assigned to the tenant if one of the tenant's rows references it, or if it references an assigned row,
// or if the tenant has created it and no other tenant uses it.
// The fence and the mover then treat it as any owned row. Every change starts as a row of
// cellshift.assignment_request, so a crash loses none; fence/sql/assignments.sql has the protocol.
package assignment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// batchSize bounds the rows of one transaction.
const batchSize = 20_000

// Key is the text of the array that Table.GetAssignmentKey yields.
type Key string

// Assigner maintains one tenant's assignments.
type Assigner struct {
	Schema *tenancy.Schema
	Tenant domain.TenantKey
	// Lease is that of the tenant's export. It is nil for a check that precedes the move.
	Lease *fence.Lease
	// Limiter, if not nil, runs each statement of Scan that reads the tenant's rows when the cell's budget allows it.
	Limiter func(ctx context.Context, read func() error) error
	// Wait is kept between calls of Settle. If it is nil, each call waits anew.
	Wait *Wait
}

// Outcome describes a call of Settle.
type Outcome struct {
	// HasChanged is true if rows were assigned or released. For an exporting tenant they are in the log.
	HasChanged bool
	// HasCreatedRows is true if there were requests for rows that the tenant has created.
	HasCreatedRows bool
	// Blocker describes a transaction that a request still waits for, or is empty if no request is left.
	Blocker string
}

// ListTables returns the assigned tables of schema.
func ListTables(schema *tenancy.Schema) (tables []*tenancy.Table) {
	for _, table := range schema.Tables {
		if table.IsAssigned {
			tables = append(tables, table)
		}
	}
	return tables
}

// GetRequestSQL returns a statement that requests the assignment or check of the rows of table in the column key of keysQuery.
func GetRequestSQL(table *tenancy.Table, tenant domain.TenantKey, keysQuery string) string {
	return fmt.Sprintf("INSERT INTO cellshift.assignment_request (tenant, relation, key) SELECT %s, %s, key FROM (%s) AS cellshift_requested",
		pg.QuoteLiteral(tenant), table.GetAssignmentRelation(), keysQuery)
}

// GetKeysQuery returns a query with the keys in a column called key.
func GetKeysQuery(keys []Key) string {
	return fmt.Sprintf("SELECT key::text[] AS key FROM unnest(%s::text[]) AS key", quoteKeys(keys))
}

// quoteKeys returns the constant of an array with the text of each key.
func quoteKeys(keys []Key) string {
	texts := make([]string, len(keys))
	for index, key := range keys {
		texts[index] = string(key)
	}
	return pg.QuoteArray(texts)
}

// selectRows returns the FROM and WHERE clauses for the rows of table that satisfy filter.
func selectRows(table *tenancy.Table, filter tenancy.RowFilter, alias string) string {
	return fmt.Sprintf("FROM %s AS %s WHERE %s", table.GetRelation(), alias, filter(alias))
}

func matchKeys(table *tenancy.Table, keys []Key) tenancy.RowFilter {
	return matchKeysQuery(table, GetKeysQuery(keys))
}

// matchKeysQuery selects the rows whose assignment key is in the column key of query.
func matchKeysQuery(table *tenancy.Table, query string) tenancy.RowFilter {
	return func(alias string) string {
		return fmt.Sprintf("EXISTS (SELECT FROM (%s) AS cellshift_keys WHERE %s)", query, table.GetAssignmentKeyMatch(alias, "cellshift_keys.key"))
	}
}

// isOther is true if the expression owner is not the tenant.
func (assigner Assigner) isOther(owner string) string {
	return owner + " IS DISTINCT FROM " + pg.QuoteLiteral(assigner.Tenant)
}

// Settle processes the requests until each that is left waits for an open transaction.
// It returns a *ContentionError if the tenant needs a row that must also stay on the cell.
func (assigner Assigner) Settle(ctx context.Context, conn *pgx.Conn) (outcome Outcome, err error) {
	assigner.Wait = cmp.Or(assigner.Wait, &Wait{})
	createdBatchSize, extensionCount := batchSize, 0
	for {
		dueIDs, hasRequested, hasCreated, err := assigner.pollRequests(ctx, conn)
		if err != nil {
			return outcome, fmt.Errorf("read the requests for shared rows: %w", err)
		}
		// Only a full batch is followed by another, so that new requests cannot keep the call from returning.
		if hasCreated && createdBatchSize == batchSize {
			outcome.HasCreatedRows = true
			if createdBatchSize, err = assigner.resolveCreatedRequests(ctx, conn); err != nil {
				return outcome, err
			}
			continue
		}
		if dueIDs == noRequestIDs && !hasRequested {
			if blockers := assigner.Wait.transactions.Remaining; len(blockers) > 0 {
				outcome.Blocker = blockers[0].Description
			}
			return outcome, nil
		}
		hasAssigned, err := assigner.advanceRequests(ctx, conn, dueIDs)
		outcome.HasChanged = outcome.HasChanged || hasAssigned
		contention, isContended := errors.AsType[*ContentionError](err)
		if isContended && contention.hasSharedReferrer() && extensionCount < maxExtensionCount {
			// The tenant may need that referrer itself, through references that have not been followed yet.
			if hasAssigned, err := assigner.extendAssignments(ctx, conn); err != nil {
				return outcome, err
			} else if hasAssigned {
				outcome.HasChanged, extensionCount = true, extensionCount+1
				continue
			}
		}
		if isContended && assigner.Lease != nil {
			outcome.HasChanged, err = true, assigner.releaseUnreferencedRows(ctx, conn, contention)
		}
		if err != nil {
			return outcome, err
		}
	}
}

// maxExtensionCount bounds the calls of extendAssignments in one Settle, since a busy tenant can always have new rows.
const maxExtensionCount = 32

// extendAssignments assigns, without a check, the requested rows and those that the tenant's shared rows reference.
func (assigner Assigner) extendAssignments(ctx context.Context, conn *pgx.Conn) (hasAssigned bool, err error) {
	for _, table := range assigner.Schema.Tables {
		if !table.IsAssigned && !table.HasAssignedAncestor() {
			continue
		}
		for _, query := range assigner.listReferencedKeys(table, func(alias string) string { return table.GetOwnedPredicate(alias, assigner.Tenant) }) {
			if err := Write(ctx, conn, GetRequestSQL(query.table, assigner.Tenant, query.sql)); err != nil {
				return false, err
			}
		}
	}
	return assigner.advanceRequests(ctx, conn, noRequestIDs)
}

// batch has the rows of one table that a transaction has taken from the requests.
type batch struct {
	// due have ended their wait. logged are new, and either due or just assigned.
	due, logged []Key
	// unconfirmed are those of logged that were requested by key, so that another row can have taken the key since.
	unconfirmed []Key
}

// advanceRequests runs one transaction. hasAssigned means that it has logged new rows, if the tenant is exporting.
func (assigner Assigner) advanceRequests(ctx context.Context, conn *pgx.Conn, dueIDs string) (hasAssigned bool, err error) {
	tenant := pg.QuoteLiteral(assigner.Tenant)
	// The subquery's snapshot precedes the function's deletion of the due requests.
	query := fmt.Sprintf(`SELECT relation_name, row_key::text, is_new, is_due, (relation_name, row_key) IN (
			SELECT relation, key FROM cellshift.assignment_request WHERE tenant = %[1]s AND id = ANY (%[2]s) AND is_key_change)
		FROM cellshift.advance_assignments(%[1]s, %[2]s, %[3]d)`, tenant, pg.QuoteLiteral(dueIDs), batchSize)
	err = assigner.runTransaction(ctx, conn, query, func(state fence.State, rows [][][]byte) error {
		batches := map[string]*batch{}
		for _, row := range rows {
			relation, key, isNew, isDue := string(row[0]), Key(row[1]), string(row[2]) == "t", string(row[3]) == "t"
			if batches[relation] == nil {
				batches[relation] = &batch{}
			}
			if isDue {
				batches[relation].due = append(batches[relation].due, key)
			}
			if isNew {
				batches[relation].logged = append(batches[relation].logged, key)
			}
			if isKeyChange := string(row[4]) == "t"; isNew && !isKeyChange && state == fence.StateExporting {
				batches[relation].unconfirmed = append(batches[relation].unconfirmed, key)
			}
			hasAssigned = hasAssigned || isNew
		}
		var checks []contentionCheck
		statements := assigner.listConfirmationStatements(batches)
		for _, table := range ListTables(assigner.Schema) {
			current := batches[table.Name.Quote()]
			if current == nil {
				continue
			}
			if len(current.due) > 0 {
				filter := matchKeys(table, current.due)
				checks = append(append(checks, assigner.getAssigneeCheck(table, filter)), assigner.listReferrerChecks(table, filter)...)
				isConfirmed := matchKeysQuery(table, fmt.Sprintf("SELECT key FROM (%s) AS due WHERE %s = %s", GetKeysQuery(current.due), table.GetAssigneeExpression("key"), tenant))
				for _, query := range slices.Concat(assigner.listReferencedKeys(table, isConfirmed), assigner.listReferrerKeys(table, isConfirmed)) {
					statements = append(statements, GetRequestSQL(query.table, assigner.Tenant, query.sql))
				}
			}
			if len(current.logged) > 0 && state == fence.StateExporting {
				statements = append(statements, assigner.getLogSQL(table, current.logged))
			}
		}
		return assigner.runChecks(ctx, conn, checks, statements)
	})
	return hasAssigned, err
}

func (assigner Assigner) getLogSQL(table *tenancy.Table, keys []Key) string {
	return fence.GetLogRowsSQL(table, assigner.Tenant, func(alias string) string { return selectRows(table, matchKeys(table, keys), alias) })
}

// keyQuery yields assignment keys of table in a column called key.
type keyQuery struct {
	table *tenancy.Table
	sql   string
}

// listReferencedKeys returns the queries for the shared rows, other than the tenant's, that the selected rows of table reference.
func (assigner Assigner) listReferencedKeys(table *tenancy.Table, filter tenancy.RowFilter) (queries []keyQuery) {
	for _, path := range table.ListAssignmentPaths() {
		queries = append(queries, assigner.excludeAssigned(path.Assigned, path.GetKeysQuery(childAlias, selectRows(table, filter, childAlias))))
	}
	return queries
}

// listReferrerKeys returns the queries for the shared rows, other than the tenant's and those that a neighbour has created, that reference the selected rows of table.
func (assigner Assigner) listReferrerKeys(table *tenancy.Table, filter tenancy.RowFilter) (queries []keyQuery) {
	for _, reference := range tenancy.ListAssigningReferences(table.ReferencedBy) {
		if child := reference.Child; child.IsAssigned {
			queries = append(queries, assigner.excludeAssigned(child, "SELECT DISTINCT "+child.GetAssignmentKey(childAlias)+" AS key "+selectReferrers(reference, filter)+
				" AND NOT "+assigner.getNeighbourRowPredicate(child, childAlias)))
		}
	}
	return queries
}

func (assigner Assigner) excludeAssigned(table *tenancy.Table, keysQuery string) keyQuery {
	// The concatenation keeps the planner from reading all of the tenant's assignments for each key.
	return keyQuery{table, fmt.Sprintf(`SELECT key FROM (%s) AS named WHERE NOT EXISTS (
		SELECT FROM cellshift.row_assignment a WHERE a.relation = %s AND a.key = named.key COLLATE "C" AND a.tenant || '' = %s OFFSET 0)`,
		keysQuery, table.GetAssignmentRelation(), pg.QuoteLiteral(assigner.Tenant))}
}

// runTransaction locks the tenant's assignments, passes the rows of query to work, and commits if that succeeds.
func (assigner Assigner) runTransaction(ctx context.Context, conn *pgx.Conn, query string, work func(state fence.State, rows [][][]byte) error) error {
	lease := "NULL, NULL"
	if assigner.Lease != nil {
		lease = fmt.Sprintf("%d, %d", assigner.Lease.Epoch, assigner.Lease.Generation)
	}
	results, err := conn.PgConn().Exec(ctx, fmt.Sprintf("%s; SELECT cellshift.lock_assignments(%s, %s); %s", beginSQL, pg.QuoteLiteral(assigner.Tenant), lease, query)).ReadAll()
	commitSQL := "COMMIT"
	if err == nil {
		state := fence.State(results[2].Rows[0][0])
		if state != fence.StateActive {
			commitSQL = fence.CountAssignmentsSQL + "; COMMIT"
		}
		err = work(state, results[len(results)-1].Rows)
	}
	if err == nil {
		failpoint.Reach("assignment/before-commit")
		err = executeSQL(ctx, conn, commitSQL)
		failpoint.Reach("assignment/after-commit")
	}
	if err == nil {
		return nil
	}
	if _, isContended := errors.AsType[*ContentionError](err); !isContended {
		err = fmt.Errorf("assign shared rows: %w", err)
	}
	if rollbackErr := executeSQL(ctx, conn, "ROLLBACK"); rollbackErr != nil {
		return errors.Join(err, rollbackErr)
	}
	return err
}

// Without this setting, the cost of the owner functions would make the server compile a search for one row.
const beginSQL = "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE; SET LOCAL jit = off"

// Write runs statements in one transaction and one round trip, also on a connection that is read-only by default.
func Write(ctx context.Context, conn *pgx.Conn, statements ...string) error {
	if err := executeSQL(ctx, conn, "SET TRANSACTION READ WRITE", strings.Join(statements, ";")); err != nil {
		return fmt.Errorf("request shared rows: %w", err)
	}
	failpoint.Reach("assignment/after-request")
	return nil
}

func executeSQL(ctx context.Context, conn *pgx.Conn, statements ...string) error {
	return conn.PgConn().Exec(ctx, strings.Join(statements, ";")).Close()
}

// Retain keeps Release from deleting the tenant's assignments while work runs. It occupies one connection of pool.
func Retain(ctx context.Context, pool *pg.Pool, tenant domain.TenantKey, work func() error) error {
	// Unlike a prepared statement's portal, the simple protocol leaves no snapshot in the idle transaction.
	options := pgx.TxOptions{BeginQuery: fmt.Sprintf(`BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = 0;
		SELECT pg_advisory_xact_lock_shared(cellshift.get_preflight_lock(%s))`, pg.QuoteLiteral(tenant))}
	return pool.Use(ctx, func(conn *pgx.Conn) error {
		return pgx.BeginTxFunc(ctx, conn, options, func(pgx.Tx) error { return work() })
	})
}

// Release deletes the tenant's assignments if it is active on the cell and no call of Retain is running. Otherwise it does nothing.
func Release(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) error {
	for {
		results, err := conn.PgConn().Exec(ctx, fmt.Sprintf("SET TRANSACTION READ WRITE; SELECT cellshift.release_assignments(%s, %d)", pg.QuoteLiteral(tenant), batchSize)).ReadAll()
		if err != nil {
			return fmt.Errorf("release the shared rows of tenant %s: %w", tenant, err)
		}
		if string(results[1].Rows[0][0]) != "t" {
			return nil
		}
	}
}
