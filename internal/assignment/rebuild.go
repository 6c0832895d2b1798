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

var errRebuildRemapped = errors.New("the tenant's IDs differ on its owner")

// Rebuild fences, before a forced seal, the shared rows that an active tenant has taken away from a restored cell.
// No application may write that cell meanwhile.
type Rebuild struct {
	Assigner
	// Deadline bounds the statements on the restored cell.
	Deadline time.Time
	// UseOwner runs work on the tenant's owner, with a context that ends within OwnerTimeout.
	UseOwner     func(ctx context.Context, work func(context.Context, *pgx.Conn) error) error
	OwnerTimeout time.Duration
}

// RebuildOutcome describes a committed Rebuild.
type RebuildOutcome struct {
	// OwnerError is the reason for which the rows were not compared with the owner's.
	OwnerError error
	// DepartedRowCount is the number of the tenant's entries in cellshift.departed_row.
	DepartedRowCount int64
}

// FenceRows assigns the shared rows that the tenant references on conn, and that its owner has, in one transaction. A purge deletes
// assigned rows, so after any contention, or without the owner's answer, they are recorded in cellshift.departed_row instead.
func (rebuild Rebuild) FenceRows(ctx context.Context, conn *pgx.Conn) (outcome RebuildOutcome, err error) {
	tenant := pg.QuoteLiteral(rebuild.Tenant)
	err = rebuild.runTransaction(ctx, conn, "DELETE FROM cellshift.departed_row WHERE tenant = "+tenant, func(state fence.State, _ [][][]byte) error {
		if state != fence.StateActive {
			return errExporting
		}
		if err := rebuild.assignReferencedRows(ctx, conn); err != nil {
			return err
		}
		if err := executeSQL(ctx, conn, fmt.Sprintf("SET LOCAL idle_in_transaction_session_timeout = %d", (rebuild.OwnerTimeout+2*time.Second).Milliseconds())); err != nil {
			return err
		}
		// A failure on conn aborts its transaction, and so also fails the next statement.
		outcome.OwnerError = rebuild.UseOwner(ctx, func(ownerContext context.Context, owner *pgx.Conn) error {
			return rebuild.compareWithOwner(ctx, ownerContext, conn, owner)
		})
		isContended, err := rebuild.hasContention(ctx, conn)
		if err != nil {
			return errors.Join(outcome.OwnerError, err)
		}
		if isContended || outcome.OwnerError != nil {
			if _, err := rebuild.countRows(ctx, conn, `WITH released AS (DELETE FROM cellshift.row_assignment WHERE tenant = `+tenant+` RETURNING key, cellshift.find_table(relation) AS root, tenant)
				INSERT INTO cellshift.departed_row SELECT * FROM released WHERE root IS NOT NULL ON CONFLICT DO NOTHING`); err != nil {
				return err
			}
		}
		return conn.QueryRow(ctx, "SELECT count(*) FROM cellshift.departed_row WHERE tenant = "+tenant, pgx.QueryExecModeExec).Scan(&outcome.DepartedRowCount)
	})
	return outcome, err
}

// countRows runs sql until the deadline, and returns the number of rows that it has selected or changed.
func (rebuild Rebuild) countRows(ctx context.Context, conn *pgx.Conn, sql string) (int64, error) {
	tag, err := conn.Exec(ctx, fmt.Sprintf("SET LOCAL statement_timeout = %d; %s", max(1, time.Until(rebuild.Deadline).Milliseconds()), sql))
	if err == nil && time.Now().After(rebuild.Deadline) {
		err = context.DeadlineExceeded
	}
	return tag.RowsAffected(), err
}

func (rebuild Rebuild) assignReferencedRows(ctx context.Context, conn *pgx.Conn) error {
	ownedQueries, sharedQueries, _ := rebuild.listScanQueries()
	for queries := slices.Concat(ownedQueries, sharedQueries); len(queries) > 0; {
		var nextQueries []keyQuery
		for _, query := range queries {
			rowCount, err := rebuild.countRows(ctx, conn, fmt.Sprintf("INSERT INTO cellshift.row_assignment SELECT %s, key, %s FROM (%s) AS named ON CONFLICT DO NOTHING",
				query.table.GetAssignmentRelation(), pg.QuoteLiteral(rebuild.Tenant), query.sql))
			if err != nil {
				return err
			} else if rowCount > 0 {
				nextQueries = sharedQueries
			}
		}
		queries = nextQueries
	}
	return nil
}

// hasContention reports whether a reference ties an assigned row to a row of another tenant, or of none.
func (rebuild Rebuild) hasContention(ctx context.Context, conn *pgx.Conn) (bool, error) {
	_, sharedQueries, checkQueries := rebuild.listScanQueries()
	for _, query := range slices.Concat(checkQueries, sharedQueries) {
		if rowCount, err := rebuild.countRows(ctx, conn, query.sql); err != nil || rowCount > 0 {
			return rowCount > 0, err
		}
	}
	return false, nil
}

// compareWithOwner deletes the assignments of the rows that owner lacks: the tenant can have stopped referencing them before its move, so conn
// has their only copy. It records as departed the other rows of conn that owner assigns to the tenant, which has begun to reference them since.
func (rebuild Rebuild) compareWithOwner(ctx, ownerContext context.Context, conn, owner *pgx.Conn) error {
	tenant := pg.QuoteLiteral(rebuild.Tenant)
	if tag, err := owner.Exec(ownerContext, "SELECT FROM cellshift.key_mapping WHERE tenant = "+tenant); err != nil {
		return fmt.Errorf("read the owner's cellshift.key_mapping: %w", err)
	} else if tag.RowsAffected() > 0 {
		return errRebuildRemapped
	}
	for _, table := range ListTables(rebuild.Schema) {
		fromSQL := fmt.Sprintf("FROM cellshift.row_assignment WHERE tenant = %s AND relation = %s", tenant, table.GetAssignmentRelation())
		var keys, missingKeys, laterKeys []Key
		if err := conn.QueryRow(ctx, "SELECT array_agg(key::text) "+fromSQL, pgx.QueryExecModeExec).Scan(&keys); err != nil {
			return err
		}
		// The owner's assignment proves that a row has moved, also after the row's deletion.
		if err := owner.QueryRow(ownerContext, pg.FormatSQL(`WITH cellshift_referenced AS MATERIALIZED (@keys@) SELECT
			(SELECT array_agg(named.key::text) FROM (TABLE cellshift_referenced EXCEPT SELECT key @assignments@) AS named WHERE NOT EXISTS (SELECT FROM @table@ AS moved WHERE @match@) OR @is_unclaimed@),
			(SELECT array_agg(named.key::text) FROM (SELECT key @assignments@ EXCEPT TABLE cellshift_referenced) AS named)`, pg.Operands{
			"keys": GetKeysQuery(keys), "assignments": fromSQL, "table": table.GetRelation(),
			"match": table.GetAssignmentKeyMatch("moved", "named.key"), "is_unclaimed": rebuild.getUnclaimedPredicate(table),
		}), pgx.QueryExecModeExec).Scan(&missingKeys, &laterKeys); err != nil {
			return fmt.Errorf("look up the owner's rows of %s: %w", table.Name, err)
		}
		if _, err := rebuild.countRows(ctx, conn, fmt.Sprintf("DELETE %s AND key IN (%s); INSERT INTO cellshift.departed_row SELECT %s, %d::oid, %s %s ON CONFLICT DO NOTHING",
			fromSQL, GetKeysQuery(missingKeys), table.GetAssignmentKey(parentAlias), table.OID, tenant, selectRows(table, matchKeys(table, laterKeys), parentAlias))); err != nil {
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
