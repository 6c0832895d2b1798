package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// maxSearchedKeys bounds the memory of the search for a refused row.
	maxSearchedKeys = 1_000_000
	// sampleKeyCount is the number of keys per table that CopySample copies.
	sampleKeyCount = 16
	// trialPrologue keeps a trial from delaying the target's other tenants.
	trialPrologue = "SET LOCAL lock_timeout = '200ms'; SET LOCAL statement_timeout = '10s';"
)

// errStoredRowsDiffer means that the read-back found other values than the source has.
var errStoredRowsDiffer = errors.New("verification failed")

// DataError means that the target refuses a row, or stores other values for it. Unless a
// migration is under way, a retry has the same result.
type DataError struct {
	Table *Table
	Key   changelog.Key
	Cause error
}

func (err *DataError) Error() string {
	return fmt.Sprintf("row %s of table %s: %v", DescribeKey(err.Table.Source, err.Key), err.Table.GetName(), err.Cause)
}

func (err *DataError) Unwrap() error { return err.Cause }

// DescribeKey formats the names and the values of a key's columns for a message.
func DescribeKey(table Side, key changelog.Key) string {
	return fmt.Sprintf("(%s) = %.200s", JoinColumns(table.Key, getColumnName), key.String())
}

// IsDataError reports whether err is caused by the values of a row, whether or not it is a *DataError, which names that row.
func IsDataError(err error) bool { return pg.IsDataError(err) || errors.Is(err, errStoredRowsDiffer) }

// findRefusedRow returns a *DataError for a row of failed, a transfer that ended with cause. It returns
// cause if the search fails or no single key has such an error.
func (applier *Applier) findRefusedRow(ctx context.Context, failed transfer, cause error) error {
	for _, searched := range failed.items {
		keys := searched.keys
		if searched.spilled != nil {
			keys = searched.loadedKeys
		} else if keys == nil {
			var err error
			keys, err = queryKeys(ctx, applier.Source, searched.getKeyListSQL(maxSearchedKeys))
			if err != nil {
				return cause
			}
		}
		if found := applier.bisectKeys(ctx, failed.snapshot, searched.table, keys); found != nil {
			return found
		}
	}
	return cause
}

// bisectKeys returns the error of one of keys that has a data error by itself, or nil.
func (applier *Applier) bisectKeys(ctx context.Context, snapshot pg.SnapshotID, table *Table, keys []changelog.Key) *DataError {
	if len(keys) == 0 {
		return nil
	}
	err := applier.runTrial(ctx, snapshot, []item{{table: table, keys: keys}})
	switch {
	case !IsDataError(err):
		return nil
	case len(keys) == 1:
		return &DataError{Table: table, Key: keys[0], Cause: err}
	}
	if found := applier.bisectKeys(ctx, snapshot, table, keys[:len(keys)/2]); found != nil {
		return found
	}
	return applier.bisectKeys(ctx, snapshot, table, keys[len(keys)/2:])
}

// runTrial copies and reads back the rows of items, which have keys, in a transaction that it rolls back.
func (applier *Applier) runTrial(ctx context.Context, snapshot pg.SnapshotID, items []item) error {
	return applier.useConnections(ctx, func(source, target *pgx.Conn) error {
		trial := transfer{snapshot: snapshot, items: items, prologue: trialPrologue, sourcePrologue: trialPrologue, isTrial: true}
		if _, err := applier.copyRows(ctx, trial, source, target, func([]copyOutput) checkScript { return nil }); err != nil {
			return err
		}
		_, err := target.Exec(ctx, "ROLLBACK")
		return err
	})
}

// CopySample copies a few of the tenant's rows of each table in a transaction that it rolls back. It needs no
// import, and its Target no replication origin. It returns the rows that are refused, at most one per table.
func (applier *Applier) CopySample(ctx context.Context, tables []*Table) ([]*DataError, error) {
	var items []item
	var queries pgx.Batch
	queries.Queue("SELECT set_config('statement_timeout', '10s', true)")
	for _, table := range tables {
		queries.Queue(item{table: table}.getKeyListSQL(sampleKeyCount)).Query(func(rows pgx.Rows) error {
			values, err := pgx.CollectRows(rows, pgx.RowTo[[]string])
			sample := item{table: table}
			for _, key := range values {
				sample.keys = append(sample.keys, changelog.NewKey(key...))
			}
			items = append(items, sample)
			return err
		})
	}
	err := applier.Source.Use(ctx, func(conn *pgx.Conn) error { return conn.SendBatch(ctx, &queries).Close() })
	items = slices.DeleteFunc(items, func(sample item) bool { return len(sample.keys) == 0 })
	if err != nil || len(items) == 0 {
		return nil, err
	}
	if err := applier.runTrial(ctx, "", items); !IsDataError(err) {
		return nil, err
	}
	var refused []*DataError
	for _, sample := range items {
		if found := applier.bisectKeys(ctx, "", sample.table, sample.keys); found != nil {
			refused = append(refused, found)
		}
	}
	return refused, nil
}

// getKeyListSQL returns a source query for the keys of up to limit rows of the item.
func (item item) getKeyListSQL(limit int) string {
	return fmt.Sprintf("SELECT %s %s LIMIT %d", item.table.Source.GetKeySQL(item.table.Source.Key), item.getSourceSQL(), limit)
}
