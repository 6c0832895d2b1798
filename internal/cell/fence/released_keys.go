package fence

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// lockReleasedKeysSQL is a condition that orders the statements which change many rows of cellshift.released_key.
const lockReleasedKeysSQL = "(SELECT set_config('synchronous_commit', 'off', true) || pg_advisory_xact_lock(cellshift.get_named_lock('released keys'))::text) IS NOT NULL"

// releasedKeyLabel identifies the rows of cellshift.released_key that had committed at some time. It is empty if there were none.
type releasedKeyLabel string

func labelReleasedKeys(ctx context.Context, conn *pgx.Conn) (label releasedKeyLabel, err error) {
	err = conn.QueryRow(ctx, `WITH labelled AS (UPDATE cellshift.released_key SET horizon = pg_current_xact_id() WHERE horizon IS NULL AND `+lockReleasedKeysSQL+` RETURNING horizon)
		SELECT coalesce(greatest((SELECT max(horizon) FROM labelled), max(horizon))::text, '') FROM cellshift.released_key`).Scan(&label)
	return label, err
}

func (label releasedKeyLabel) deleteKeys(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "DELETE FROM cellshift.released_key WHERE horizon <= nullif($1, '')::xid8 AND "+lockReleasedKeysSQL, label)
	return err
}

// DrainReleasedKeys deletes the keys that neighbours have released so far, once no transaction can add a child below them unnoticed.
// It waits for the writers of child tables, and outdates the other snapshots.
func DrainReleasedKeys(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, schema *tenancy.Schema) error {
	label, err := labelReleasedKeys(ctx, conn)
	if err == nil {
		err = errors.Join(OutdateSnapshots(ctx, conn, tenant), WaitForChildWriters(ctx, conn, schema, nil))
	}
	if err == nil {
		err = label.deleteKeys(ctx, conn)
	}
	return wrapError("wait for the transactions that have seen a deleted parent", tenant, err)
}

// ReleasedKeyPruner deletes the released keys that no import needs. It outdates no snapshot, and so waits for readers too.
type ReleasedKeyPruner struct {
	// Conn is fixed, because a wait ends with the server.
	Conn *pgx.Conn

	label releasedKeyLabel
	wait  Wait
}

// PruneKeys begins or polls the wait, and deletes its keys if it has ended. It does not block. It also calls pruneDeletedKeys.
func (pruner *ReleasedKeyPruner) PruneKeys(ctx context.Context) (err error) {
	if pruner.label != "" {
		err = PollWaits(ctx, pruner.Conn, "", &pruner.wait)
	} else if pruner.label, err = labelReleasedKeys(ctx, pruner.Conn); pruner.label != "" {
		pruner.wait.Remaining, err = listTransactions(ctx, pruner.Conn, "", openTransactions, isApplicationSQL)
	}
	if err == nil && pruner.label != "" && len(pruner.wait.Remaining) == 0 {
		err, pruner.label = pruner.label.deleteKeys(ctx, pruner.Conn), ""
	}
	if err != nil {
		pruner.label = ""
		return fmt.Errorf("prune cellshift.released_key: %w", err)
	}
	return pruneDeletedKeys(ctx, pruner.Conn)
}
