package indexbuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	// buildLockSQL serializes the builders of a cell.
	buildLockSQL = `hashtextextended('cellshift index build', 0)`
	retryDelay   = 200 * time.Millisecond
)

// hasBlockedWriterSQL is true if an application waits to write a table that has a placeholder.
var hasBlockedWriterSQL = `SELECT EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
	WHERE NOT granted AND mode = 'RowExclusiveLock' AND datname = current_database() AND application_name <> 'cellshift'
		AND relation IN (SELECT i.indrelid FROM pg_index i WHERE ` + markerCondition + `))`

// HasPlaceholders reports whether any index of the cell is deferred.
func HasPlaceholders(ctx context.Context, querier pg.Querier) (bool, error) {
	placeholders, err := listPlaceholders(ctx, querier)
	return len(placeholders) > 0, err
}

// IsServing reports whether the cell owns a tenant.
func IsServing(ctx context.Context, querier pg.Querier) (isServing bool, err error) {
	err = querier.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cellshift.ownership WHERE state IN ('active', 'exporting'))`).Scan(&isServing)
	return isServing, err
}

func listPlaceholders(ctx context.Context, querier pg.Querier) ([]index, error) {
	indexes, err := listIndexes(ctx, querier, markerCondition)
	return slices.DeleteFunc(indexes, func(index index) bool {
		_, isPlaceholder := index.getOriginalPredicate()
		return !isPlaceholder
	}), err
}

// Build replaces every placeholder of the cell, whichever move created it, and needs no lease.
// Each build is one stream of limits and blocks writes to its table, unless the cell owns a tenant or a write waits:
// then it is BuildConcurrently. A row that an index rejects is transfer.ErrUnmovable.
// An index whose table a backup has locked keeps a temporary name until FinishPostponedSwaps.
func Build(ctx context.Context, pool *pg.Pool, limits *throttle.Throttle) error {
	return pool.Use(ctx, func(conn *pgx.Conn) error {
		return replacePlaceholders(ctx, &swapper{conn: conn, canPostpone: true}, func(placeholders []index) error {
			return runUntilWriterWaits(ctx, conn, func(ctx context.Context) error { return createReplacements(ctx, pool, limits, placeholders) })
		})
	})
}

func createReplacements(ctx context.Context, pool *pg.Pool, limits *throttle.Throttle, placeholders []index) error {
	streams, ctx := limits.NewGroup(ctx)
	for _, placeholder := range placeholders {
		if err := streams.Acquire(ctx); err != nil {
			return streams.Abort(err)
		}
		streams.Go(func() error {
			return pool.Use(ctx, func(conn *pgx.Conn) error {
				if isServing, err := IsServing(ctx, conn); isServing || err != nil {
					return err
				}
				return createReplacement(ctx, conn, placeholder, "")
			})
		})
	}
	return streams.Wait()
}

// runUntilWriterWaits cancels build, and returns nil, when an application's write waits for it. Its polls keep conn alive.
func runUntilWriterWaits(ctx context.Context, conn *pgx.Conn, build func(context.Context) error) error {
	buildContext, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- errgroup.RunRecovering(func() error { return build(buildContext) }) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(retryDelay):
		}
		var hasBlockedWriter bool
		if err := conn.QueryRow(ctx, hasBlockedWriterSQL).Scan(&hasBlockedWriter); err != nil || hasBlockedWriter {
			cancel()
			slog.Info("the blocking index builds have ended early, and continue concurrently", "result", <-result)
			return err
		}
	}
}

// BuildConcurrently replaces every placeholder, one at a time, while the tables accept writes.
// It does not need the fence.
func BuildConcurrently(ctx context.Context, conn *pgx.Conn) error {
	return replacePlaceholders(ctx, &swapper{conn: conn}, func([]index) error { return nil })
}

// replacePlaceholders builds concurrently the replacements that createFirst does not create, and swaps all of them.
func replacePlaceholders(ctx context.Context, swapper *swapper, createFirst func([]index) error) error {
	conn := swapper.conn
	var hasWork bool
	err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_index i WHERE "+markerCondition+") OR EXISTS (SELECT FROM pg_class c WHERE "+replacementCondition+")").Scan(&hasWork)
	if err != nil || !hasWork {
		return err
	}
	// A statement that waited for the lock would hold a snapshot, for which the other builder waits.
	for isLocked := false; !isLocked; {
		err := conn.QueryRow(ctx, "SELECT pg_try_advisory_lock("+buildLockSQL+")").Scan(&isLocked)
		if err == nil && !isLocked {
			err = pg.Sleep(ctx, retryDelay)
		}
		if err != nil {
			return fmt.Errorf("lock index builds: %w", err)
		}
	}
	err = replaceUnderLock(ctx, swapper, createFirst)
	if _, unlockErr := conn.Exec(ctx, "SELECT pg_advisory_unlock("+buildLockSQL+")"); unlockErr != nil {
		pg.Close(conn)
		return errors.Join(err, unlockErr)
	}
	return err
}

func replaceUnderLock(ctx context.Context, swapper *swapper, createFirst func([]index) error) error {
	conn := swapper.conn
	for {
		interrupted, err := listIndexes(ctx, conn, replacementCondition+" AND NOT i.indisvalid")
		if err == nil {
			err = cmp.Or(dropIndexes(ctx, conn, interrupted), swapper.refreshLockedTables(ctx))
		}
		if err != nil {
			return err
		}
		placeholders, err := listPlaceholders(ctx, conn)
		if err != nil {
			return err
		}
		placeholders = slices.DeleteFunc(placeholders, func(placeholder index) bool { return placeholder.HasReplacement && swapper.isPostponed(placeholder) })
		if len(placeholders) == 0 {
			return swapper.dropObsoleteReplacements(ctx)
		}
		if err := createFirst(placeholders); err != nil {
			return err
		}
		var expressionTables []string
		for _, placeholder := range placeholders {
			if err := createReplacement(ctx, conn, placeholder, "CONCURRENTLY"); err != nil {
				return err
			}
			if err := swapper.swapReplacement(ctx, placeholder); err != nil {
				return fmt.Errorf("replace the placeholder of index %s: %w", placeholder.Name, err)
			}
			if slices.Contains(placeholder.Columns, "") && !slices.Contains(expressionTables, placeholder.Table) {
				expressionTables = append(expressionTables, placeholder.Table)
			}
		}
		// The statistics of an expression belong to its index.
		for _, table := range expressionTables {
			if _, err := conn.Exec(ctx, "ANALYZE (SKIP_LOCKED) "+table); err != nil {
				return fmt.Errorf("analyze %s: %w", table, err)
			}
		}
	}
}

// createReplacement does nothing if the replacement exists.
func createReplacement(ctx context.Context, conn *pgx.Conn, placeholder index, modifier string) error {
	var isNeeded bool
	err := conn.QueryRow(ctx, "SELECT to_regclass($1) IS NULL", pg.QuoteIdentifier(placeholder.Schema, placeholder.getReplacementName())).Scan(&isNeeded)
	if err != nil || !isNeeded {
		return err
	}
	predicate, _ := placeholder.getOriginalPredicate()
	_, err = conn.Exec(ctx, placeholder.getCreateSQL(modifier, predicate))
	if err == nil {
		failpoint.Reach("indexes/after-build")
		return nil
	}
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && (pgerrcode.IsDataException(failure.Code) || failure.Code == pgerrcode.ProgramLimitExceeded) {
		err = fmt.Errorf("%w: %w", transfer.ErrUnmovable, err)
	}
	return fmt.Errorf("build index %s of %s: %w", placeholder.Name, placeholder.Table, err)
}
