package assignment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/feature/remap"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// Rebuild fences, before a forced seal, the shared rows that a tenant has taken away from a restored cell.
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
// An exporting tenant keeps the assignments of its move. FenceUnknownRows applies afterwards if, and only if, the outcome has an OwnerError.
func (rebuild Rebuild) FenceRows(ctx context.Context, conn *pgx.Conn) (outcome RebuildOutcome, err error) {
	tenant := pg.QuoteLiteral(rebuild.Tenant)
	err = rebuild.runTransaction(ctx, conn, "DELETE FROM cellshift.departed_row WHERE tenant = "+tenant, func(state fence.State, _ [][][]byte) error {
		isActive := state == fence.StateActive
		if isActive {
			if err := rebuild.assignReferencedRows(ctx, conn); err != nil {
				return err
			}
		}
		// A failure on conn aborts its transaction, and so also fails the next statement.
		if outcome.OwnerError = rebuild.askOwner(ctx, conn, isActive); outcome.OwnerError != nil {
			if err := executeSQL(ctx, conn, getUnknownRowsSQL(rebuild.Tenant)); err != nil {
				return errors.Join(outcome.OwnerError, err)
			}
		}
		if isActive {
			if err := rebuild.withdrawUnsafeAssignments(ctx, conn, outcome.OwnerError == nil); err != nil {
				return errors.Join(outcome.OwnerError, err)
			}
		}
		return conn.QueryRow(ctx, "SELECT count(*) FROM cellshift.departed_row WHERE tenant = "+tenant+" AND NOT "+isUnknownRowsRecord, pgx.QueryExecModeExec).Scan(&outcome.DepartedRowCount)
	})
	return outcome, err
}

// askOwner runs compareWithOwner in the transaction of conn.
func (rebuild Rebuild) askOwner(ctx context.Context, conn *pgx.Conn, releasesRows bool) error {
	if err := executeSQL(ctx, conn, fmt.Sprintf("SET LOCAL idle_in_transaction_session_timeout = %d", (rebuild.OwnerTimeout+2*time.Second).Milliseconds())); err != nil {
		return err
	}
	return rebuild.UseOwner(ctx, func(ownerContext context.Context, owner *pgx.Conn) error {
		return rebuild.compareWithOwner(ctx, ownerContext, conn, owner, releasesRows)
	})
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

// withdrawUnsafeAssignments moves all of the tenant's assignments to cellshift.departed_row, unless isConfirmed,
// and no reference ties one of their rows to a row of another tenant, or of none.
func (rebuild Rebuild) withdrawUnsafeAssignments(ctx context.Context, conn *pgx.Conn, isConfirmed bool) error {
	_, sharedQueries, checkQueries := rebuild.listScanQueries()
	isSafe := isConfirmed
	for queries := slices.Concat(checkQueries, sharedQueries); isSafe && len(queries) > 0; queries = queries[1:] {
		rowCount, err := rebuild.countRows(ctx, conn, queries[0].sql)
		if err != nil {
			return err
		}
		isSafe = rowCount == 0
	}
	if isSafe {
		return nil
	}
	_, err := rebuild.countRows(ctx, conn, fmt.Sprintf(`WITH released AS (DELETE FROM cellshift.row_assignment WHERE tenant = %s RETURNING key, cellshift.find_table(relation) AS root, tenant)
		INSERT INTO cellshift.departed_row SELECT * FROM released WHERE root IS NOT NULL ON CONFLICT DO NOTHING`, pg.QuoteLiteral(rebuild.Tenant)))
	return err
}

// compareWithOwner records as departed the unassigned rows of conn that the tenant has on owner: it has begun to reference them since the backup.
// With releasesRows, it deletes the assignments of the rows that owner lacks: the tenant can have stopped referencing them, so conn has their only copy.
func (rebuild Rebuild) compareWithOwner(ctx, ownerContext context.Context, conn, owner *pgx.Conn, releasesRows bool) error {
	tenant := pg.QuoteLiteral(rebuild.Tenant)
	for _, table := range ListTables(rebuild.Schema) {
		if err := rebuild.requireUnmappedKeys(ownerContext, owner, table); err != nil {
			return err
		}
		fromSQL := fmt.Sprintf("FROM cellshift.row_assignment WHERE tenant = %s AND relation = %s", tenant, table.GetAssignmentRelation())
		var keys, missingKeys, laterKeys []Key
		if err := conn.QueryRow(ctx, "SELECT array_agg(key::text) "+fromSQL, pgx.QueryExecModeExec).Scan(&keys); err != nil {
			return err
		}
		// The owner's assignment proves that a row has moved, also after the row's deletion. A key that the tenant does not name can be a resident's.
		// An import makes the tenant the creator of each row, which outlasts the assignment.
		ownQuery, isUnclaimed := rebuild.getOwnReferencesQuery(table), `named.key COLLATE "C" NOT IN (TABLE cellshift_own)`
		if ownQuery == "" {
			ownQuery, isUnclaimed = GetKeysQuery(nil), "false"
		}
		if err := owner.QueryRow(ownerContext, pg.FormatSQL(`WITH cellshift_restored AS MATERIALIZED (@keys@), cellshift_own AS MATERIALIZED (@own@) SELECT
			(SELECT array_agg(named.key::text) FROM (TABLE cellshift_restored EXCEPT SELECT key @assignments@) AS named WHERE NOT EXISTS (SELECT FROM @table@ AS moved WHERE @match@) OR @is_unclaimed@),
			(SELECT array_agg(named.key::text) FROM (SELECT key @assignments@ UNION ALL TABLE cellshift_own UNION ALL SELECT key @creators@ EXCEPT TABLE cellshift_restored) AS named)`, pg.Operands{
			"keys": GetKeysQuery(keys), "own": ownQuery, "assignments": fromSQL, "creators": fmt.Sprintf("FROM cellshift.row_creator WHERE tenant = %s AND relation = cellshift.find_table(%s)", tenant, table.GetAssignmentRelation()), "table": table.GetRelation(),
			"match": table.GetAssignmentKeyMatch("moved", "named.key"), "is_unclaimed": isUnclaimed,
		}), pgx.QueryExecModeExec).Scan(&missingKeys, &laterKeys); err != nil {
			return fmt.Errorf("look up the owner's rows of %s: %w", table.Name, err)
		}
		if !releasesRows {
			missingKeys = nil
		}
		if _, err := rebuild.countRows(ctx, conn, fmt.Sprintf("DELETE %s AND key IN (%s); INSERT INTO cellshift.departed_row SELECT %s, %d::oid, %s %s ON CONFLICT DO NOTHING",
			fromSQL, GetKeysQuery(missingKeys), table.GetAssignmentKey(parentAlias), table.OID, tenant, selectRows(table, matchKeys(table, laterKeys), parentAlias))); err != nil {
			return err
		}
	}
	return nil
}

// requireUnmappedKeys fails if a remap has shifted a column of table's key, or an earlier release any shared table's, so that the cells' keys cannot be compared.
func (rebuild Rebuild) requireUnmappedKeys(ctx context.Context, owner *pgx.Conn, table *tenancy.Table) error {
	names := sliceutil.Map(append(remap.ListOrigins(rebuild.Schema, table, table.Key), ListTables(rebuild.Schema)...), func(origin *tenancy.Table) string { return origin.Name.Quote() })
	tag, err := owner.Exec(ctx, fmt.Sprintf("SELECT FROM cellshift.key_mapping WHERE tenant = %s AND cellshift.quote_name(table_schema) || '.' || cellshift.quote_name(table_name) = ANY (%s::text[])",
		pg.QuoteLiteral(rebuild.Tenant), pg.QuoteArray(names)))
	if err != nil {
		return fmt.Errorf("read the owner's cellshift.key_mapping: %w", err)
	} else if tag.RowsAffected() > 0 {
		return fmt.Errorf("a remap has changed the tenant's keys of %s on its owner", table.Name)
	}
	return nil
}

// getOwnReferencesQuery returns a query for the unassigned keys of table that the tenant's own rows name.
// It is empty for a table that only other shared rows lead to.
func (assigner Assigner) getOwnReferencesQuery(table *tenancy.Table) string {
	ownedQueries, _, _ := assigner.listScanQueries()
	var terms []string
	for _, query := range ownedQueries {
		if query.table == table {
			terms = append(terms, `SELECT key COLLATE "C" AS key FROM (`+query.sql+") AS referenced WHERE key IS NOT NULL")
		}
	}
	return strings.Join(terms, " UNION ALL ")
}
