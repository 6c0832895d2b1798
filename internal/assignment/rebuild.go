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
	"github.com/cellshift/cellshift/internal/tenancy"
)

var (
	errRebuildContended = errors.New("a reference ties a shared row of the tenant to a row of another tenant, or of none")
	errRebuildRemapped  = errors.New("the tenant's IDs differ on its owner")
)

// RebuildAssignments assigns the shared rows that an active tenant references on conn, and that its owner has, before a forced seal. No application may write conn's cell meanwhile.
// It is one transaction, which fails at deadline or on any contention, because the seal would fence a neighbour's row and the purge would delete it.
func (assigner Assigner) RebuildAssignments(ctx context.Context, conn, owner *pgx.Conn, deadline time.Time) error {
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
		if err := assigner.releaseUnmovedRows(ctx, conn, owner, deadline); err != nil {
			return err
		}
		for _, query := range slices.Concat(checkQueries, sharedQueries) {
			if rowCount, err := countRows(query.sql); err != nil {
				return err
			} else if rowCount > 0 {
				return fmt.Errorf("table %s: %w", query.table.Name, errRebuildContended)
			}
		}
		return nil
	})
}

// releaseUnmovedRows deletes the assignments of the rows that owner lacks. The tenant can have stopped referencing them before its move, so conn has their only copy.
func (assigner Assigner) releaseUnmovedRows(ctx context.Context, conn, owner *pgx.Conn, deadline time.Time) error {
	if err := executeSQL(ctx, conn, fmt.Sprintf("SET LOCAL idle_in_transaction_session_timeout = %d", (max(0, time.Until(deadline))+2*time.Second).Milliseconds())); err != nil {
		return err
	}
	ownerContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	tenant := pg.QuoteLiteral(assigner.Tenant)
	if tag, err := owner.Exec(ownerContext, "SELECT FROM cellshift.key_mapping WHERE tenant = "+tenant); err != nil {
		return fmt.Errorf("read the owner's cellshift.key_mapping: %w", err)
	} else if tag.RowsAffected() > 0 {
		return errRebuildRemapped
	}
	for _, table := range ListTables(assigner.Schema) {
		fromSQL := fmt.Sprintf("FROM cellshift.row_assignment WHERE tenant = %s AND relation = %s", tenant, table.GetAssignmentRelation())
		var keys, missingKeys []Key
		if err := conn.QueryRow(ctx, "SELECT array_agg(key::text) "+fromSQL, pgx.QueryExecModeExec).Scan(&keys); err != nil {
			return err
		}
		// The owner's assignment proves that a row has moved, also after the row's deletion.
		unassignedSQL := GetKeysQuery(keys) + " EXCEPT SELECT key " + fromSQL
		if err := owner.QueryRow(ownerContext, fmt.Sprintf("SELECT array_agg(named.key::text) FROM (%s) AS named WHERE NOT EXISTS (SELECT FROM %s AS moved WHERE %s) OR %s",
			unassignedSQL, table.GetRelation(), table.GetAssignmentKeyMatch("moved", "named.key"), assigner.getUnclaimedPredicate(table)), pgx.QueryExecModeExec).Scan(&missingKeys); err != nil {
			return fmt.Errorf("look up the owner's rows of %s: %w", table.Name, err)
		}
		if err := executeSQL(ctx, conn, fmt.Sprintf("DELETE %s AND key IN (%s)", fromSQL, GetKeysQuery(missingKeys))); err != nil {
			return err
		}
	}
	return nil
}

// getUnclaimedPredicate is true if named.key is not referenced by the tenant's own rows, and so can be a resident's.
// It is false for a table that only other shared rows lead to.
func (assigner Assigner) getUnclaimedPredicate(table *tenancy.Table) string {
	ownedQueries, _, _ := assigner.listScanQueries()
	referencedSQL := ""
	for _, query := range ownedQueries {
		if query.table == table {
			referencedSQL += ` UNION ALL SELECT key COLLATE "C" FROM (` + query.sql + ") AS referenced"
		}
	}
	if referencedSQL == "" {
		return "false"
	}
	return `named.key COLLATE "C" NOT IN (SELECT key FROM (SELECT NULL::text[] AS key` + referencedSQL + ") AS claimed WHERE key IS NOT NULL)"
}
