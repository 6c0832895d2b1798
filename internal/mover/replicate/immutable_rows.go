package replicate

import (
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// progressRecorder receives the first key of the rows that remain, or nil if none does.
type progressRecorder func(resumeKey []string) error

func discardProgress([]string) error { return nil }

// visitAllKeys visits the keys of the source rows of an immutable table from resumeKey on, at most ChunkBytes of rows at a time.
func (sharedRows *sharedRowCopier) visitAllKeys(ctx context.Context, table *transfer.Table, resumeKey []string, visit func([]changelog.Key) error, recordProgress progressRecorder) error {
	ranges, err := chunk.DivideTableRange(ctx, sharedRows.source.Reads, table.Source, transfer.Range{Lower: resumeKey}, sharedRows.ChunkBytes)
	isInKeyOrder := !slices.ContainsFunc(ranges, func(keyRange transfer.Range) bool { return keyRange.Column != "" || keyRange.Partition != nil })
	for index := 0; index < len(ranges) && err == nil; index++ {
		var keys []changelog.Key
		if keys, err = sharedRows.applier.ListRangeKeys(ctx, table, ranges[index]); err == nil && len(keys) > 0 {
			err = visit(keys)
		}
		if err == nil && isInKeyOrder && ranges[index].Upper != nil {
			err = recordProgress(ranges[index].Upper)
		}
	}
	if err == nil {
		err = recordProgress(nil)
	}
	if err != nil {
		return fmt.Errorf("immutable table %s: %w", table.GetName(), err)
	}
	return nil
}

// copyImmutableTable gives the target the rows from resumeKey on that it lacks. The rounds copy later ones.
func (sharedRows *sharedRowCopier) copyImmutableTable(ctx context.Context, table *transfer.Table, resumeKey []string, recordProgress progressRecorder) error {
	return sharedRows.visitAllKeys(ctx, table, resumeKey, func(keys []changelog.Key) error {
		var copiedCount int
		if err := sharedRows.throttle.RunRead(ctx, func() (err error) {
			copiedCount, err = sharedRows.applier.CopyImmutableRows(ctx, table, keys)
			return err
		}); err != nil {
			return err
		}
		failpoint.Reach("immutable/after-range")
		return sharedRows.throttle.Pace(ctx, int(int64(copiedCount)*table.Source.GetEstimatedBytes()/max(table.Source.GetEstimatedRows(), int64(len(keys)))))
	}, recordProgress)
}

// copyImmutableTables is copyImmutableTable for all rows of each table with CopiesAllRows.
func (sharedRows *sharedRowCopier) copyImmutableTables(ctx context.Context) error {
	for _, table := range sharedRows.applier.Catalog.Shared {
		if !table.Source.CopiesAllRows() {
			continue
		}
		if err := sharedRows.copyImmutableTable(ctx, table, nil, discardProgress); err != nil {
			return err
		}
	}
	return nil
}

// requireImmutableRows fails a revert if reverse replication has omitted a colliding immutable row.
func (sharedRows *sharedRowCopier) requireImmutableRows(ctx context.Context) (*waitReason, error) {
	return nil, sharedRows.applier.RequireImmutableRows(func() error { return sharedRows.copyImmutableTables(ctx) })
}

// checkImmutableRows checks the references of the tables with CopiesAllRows, whose rows no chunk's check
// reaches until the tenant uses them. It reads them until they have passed under the current checker; the rounds check later ones.
func (sharedRows *sharedRowCopier) checkImmutableRows(ctx context.Context) (*waitReason, error) {
	checker := sharedRows.references.checker.Load()
	if sharedRows.references.immutableRowsChecker == checker {
		return nil, nil
	}
	for _, source := range sharedRows.source.Catalog.Schema.Tables {
		if !source.CopiesAllRows() || len(source.References) == 0 {
			continue
		}
		var violations []refcheck.Violation
		table := sharedRows.applier.Catalog.GetTable(source.OID)
		err := sharedRows.visitAllKeys(ctx, table, nil, func(keys []changelog.Key) (err error) {
			if len(violations) == 0 {
				violations, err = checker.CheckRound(ctx, "", keysByTable{table: keys}, transfer.PriorityNormal)
			}
			return err
		}, discardProgress)
		if err != nil || len(violations) > 0 {
			return describeViolations(violations), err
		}
	}
	sharedRows.references.immutableRowsChecker = checker
	return nil, nil
}
