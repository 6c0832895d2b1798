package indexbuild

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// lockedTablesSQL lists the tables that a backup, a prepared transaction or an application's long transaction has locked.
const lockedTablesSQL = `SELECT ARRAY(SELECT DISTINCT relation FROM pg_locks LEFT JOIN pg_stat_activity USING (pid)
	WHERE granted AND locktype = 'relation' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		AND (pid IS NULL OR backend_type = 'client backend' AND application_name <> 'cellshift' AND (application_name = 'pg_dump' OR xact_start < now() - interval '5 s')))`

// listLockedTables returns the tables whose exclusive lock is not worth requesting: the request would fail, and delay their clients meanwhile.
func listLockedTables(ctx context.Context, querier pg.Querier) (tableOIDs []uint32, err error) {
	if err := querier.QueryRow(ctx, lockedTablesSQL).Scan(&tableOIDs); err != nil {
		return nil, fmt.Errorf("list the tables that long transactions have locked: %w", err)
	}
	return tableOIDs, nil
}

// swapper gives each replacement the name of its placeholder. Queries use a replacement under any name, so a swap can be postponed.
type swapper struct {
	conn *pgx.Conn
	// canPostpone leaves the indexes of lockedOIDs as they are.
	canPostpone bool
	lockedOIDs  []uint32
}

func (swapper *swapper) refreshLockedTables(ctx context.Context) (err error) {
	if swapper.canPostpone {
		swapper.lockedOIDs, err = listLockedTables(ctx, swapper.conn)
	}
	return err
}

func (swapper *swapper) isPostponed(index index) bool {
	return slices.Contains(swapper.lockedOIDs, index.TableOID)
}

// swapReplacement reads the placeholder again under the table's lock, since a migration may have changed it.
func (swapper *swapper) swapReplacement(ctx context.Context, placeholder index) error {
	for !swapper.isPostponed(placeholder) {
		err := pgx.BeginFunc(ctx, swapper.conn, func(transaction pgx.Tx) error {
			// The first lock blocks no reads or writes, and waits until autovacuum yields.
			_, err := transaction.Exec(ctx, fmt.Sprintf(`SET LOCAL idle_in_transaction_session_timeout = '2s';
				LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE; SET LOCAL lock_timeout = '100ms'`, placeholder.Table))
			if err != nil {
				return err
			}
			current, err := listIndexes(ctx, transaction, fmt.Sprintf("c.oid = %d", placeholder.OID))
			if err != nil || len(current) == 0 {
				return err
			}
			_, err = transaction.Exec(ctx, current[0].getSwapSQL())
			return err
		})
		if !pg.HasCode(err, pgerrcode.LockNotAvailable) {
			return err
		}
		if err := pg.Sleep(ctx, retryDelay); err != nil {
			return err
		}
		if err := swapper.refreshLockedTables(ctx); err != nil {
			return err
		}
	}
	return nil
}

// dropObsoleteReplacements drops those whose placeholder a migration has dropped or rewritten. It must follow the builds, since queries use them until then.
func (swapper *swapper) dropObsoleteReplacements(ctx context.Context) error {
	obsolete, err := listIndexes(ctx, swapper.conn, replacementCondition+" AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = i.indrelid AND '"+replacementPrefix+"' || indexrelid::text = c.relname)")
	if err != nil {
		return err
	}
	return dropIndexes(ctx, swapper.conn, slices.DeleteFunc(obsolete, swapper.isPostponed))
}

func dropIndexes(ctx context.Context, conn *pgx.Conn, indexes []index) error {
	for _, index := range indexes {
		if _, err := conn.Exec(ctx, "DROP INDEX CONCURRENTLY IF EXISTS "+pg.QuoteIdentifier(index.Schema, index.Name)); err != nil {
			return fmt.Errorf("drop index %s: %w", index.Name, err)
		}
	}
	return nil
}

// HasPostponedSwaps reports whether the cell owns a tenant and needs FinishPostponedSwaps. It costs one index lookup on a cell without a replacement.
func HasPostponedSwaps(ctx context.Context, querier pg.Querier) (bool, error) {
	var hasReplacements bool
	if err := querier.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_class c WHERE "+replacementCondition+")").Scan(&hasReplacements); err != nil || !hasReplacements {
		return false, err
	}
	return IsServing(ctx, querier)
}

// FinishPostponedSwaps is BuildConcurrently, except that it postpones a swap as Build does.
func FinishPostponedSwaps(ctx context.Context, conn *pgx.Conn) error {
	return replacePlaceholders(ctx, &swapper{conn: conn, canPostpone: true}, func([]index) error { return nil })
}
