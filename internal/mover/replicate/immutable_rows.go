package replicate

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// visitAllKeys visits the keys of all source rows of an immutable table, at most ChunkBytes of rows at a time.
func (sharedRows *sharedRowCopier) visitAllKeys(ctx context.Context, source *tenancy.Table, visit func(*transfer.Table, []changelog.Key) error) error {
	table := sharedRows.applier.Catalog.GetTable(source.OID)
	ranges, err := chunk.DivideTableRange(ctx, sharedRows.source.Reads, table.Source, transfer.Range{}, sharedRows.ChunkBytes)
	for index := 0; index < len(ranges) && err == nil; index++ {
		var keys []changelog.Key
		if keys, err = sharedRows.applier.ListRangeKeys(ctx, table, ranges[index]); err == nil && len(keys) > 0 {
			err = visit(table, keys)
		}
	}
	if err != nil {
		return fmt.Errorf("immutable table %s: %w", source.Name, err)
	}
	return nil
}

// copyImmutableTables gives the target the rows that it lacks of each table with CopiesAllRows. The rounds copy later ones.
func (sharedRows *sharedRowCopier) copyImmutableTables(ctx context.Context) error {
	for _, source := range sharedRows.source.Catalog.Schema.Tables {
		if !source.CopiesAllRows() {
			continue
		}
		err := sharedRows.visitAllKeys(ctx, source, func(table *transfer.Table, keys []changelog.Key) error {
			var copiedCount int
			if err := sharedRows.throttle.RunRead(ctx, func() (err error) {
				copiedCount, err = sharedRows.applier.CopyImmutableRows(ctx, table, keys)
				return err
			}); err != nil {
				return err
			}
			failpoint.Reach("immutable/after-range")
			return sharedRows.throttle.Pace(ctx, int(int64(copiedCount)*source.GetEstimatedBytes()/max(source.GetEstimatedRows(), int64(len(keys)))))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// refreshSharedRows copies the shared rows whose changes the run may have missed.
func (sharedRows *sharedRowCopier) refreshSharedRows(ctx context.Context) error {
	return sharedRows.runWithKeepalive(ctx, func() error {
		if err := sharedRows.applier.RefreshAllSharedRows(ctx); err != nil {
			return err
		}
		return sharedRows.copyImmutableTables(ctx)
	})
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
		err := sharedRows.visitAllKeys(ctx, source, func(table *transfer.Table, keys []changelog.Key) (err error) {
			if len(violations) == 0 {
				violations, err = checker.CheckRound(ctx, "", keysByTable{table: keys}, transfer.PriorityNormal)
			}
			return err
		})
		if err != nil || len(violations) > 0 {
			return describeViolations(violations), err
		}
	}
	sharedRows.references.immutableRowsChecker = checker
	return nil, nil
}
