package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// CountClaimsSQL must be the last statement of a transaction that has run GetLockClaimsSQL.
const CountClaimsSQL = "SELECT cellshift.count_claims()"

// GetLockClaimsSQL returns the statement that must precede a transaction's search for the rows that name its
// new parent keys. hasDanglingRows means that it also writes such rows, which other movers must find.
func GetLockClaimsSQL(hasDanglingRows bool) string {
	return "SELECT cellshift.lock_claims(" + formatBoolean(hasDanglingRows) + ")"
}

// OutdateSnapshots marks the existing snapshots as older than tenant's import. Call it after the wait for
// older writers, since a snapshot from before their commit can show a parent that they have deleted.
func OutdateSnapshots(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) error {
	return wrapError("outdate snapshots", tenant, executeSQL(ctx, conn, "SET LOCAL synchronous_commit = off;"+formatCall("count_move", tenant)))
}

// WaitForLinkWriters returns when every transaction that may write a parent or a child without
// respecting an import's keys has ended. Call it after BeginImport. report is as for WaitForWriters.
func WaitForLinkWriters(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema, report func(description string)) error {
	var relations []uint32
	for _, table := range schema.Tables {
		if len(table.Children) > 0 || table.GetParentOwnersExpression(imageAlias) != "" {
			relations = append(relations, table.OID)
		}
	}
	if len(relations) == 0 {
		return nil
	}
	return waitForTransactions(ctx, conn, fmt.Sprintf(`%s WHERE NOT is_cellshift AND identifier IN (SELECT virtualtransaction FROM pg_locks
		WHERE mode = 'RowExclusiveLock' AND coalesce(pg_partition_root(relation), relation) = ANY (%s::oid[]))`, openTransactions, quoteOIDs(relations)), report)
}

// WaitForReleasedKeys returns when no open transaction can have seen the deleted parents that had keyHashes.
func WaitForReleasedKeys(ctx context.Context, conn *pgx.Conn, keyHashes []int64) error {
	err := pollUntil(ctx, func() (isFree bool, err error) {
		if err = pruneReleasedKeys(ctx, conn); err == nil {
			err = conn.QueryRow(ctx, "SELECT NOT EXISTS (SELECT FROM cellshift.released_key WHERE key_hash = ANY ($1))", keyHashes).Scan(&isFree)
		}
		return isFree, err
	})
	if err != nil {
		return fmt.Errorf("wait for the transactions that have seen a deleted parent: %w", err)
	}
	return nil
}

// pruneReleasedKeys must not run in a transaction that has written.
func pruneReleasedKeys(ctx context.Context, conn *pgx.Conn) error {
	return executeSQL(ctx, conn, "SET LOCAL synchronous_commit = off; SELECT cellshift.prune_released_keys()")
}
