package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// After the copy, rounds write all rows: the tenant's changes, and the repairs of a revert or a reverse job.
const (
	// A round checks the free space once maxUncheckedBytes or maxUncheckedDuration have passed since the last check.
	maxUncheckedBytes    = 1 << 20
	maxUncheckedDuration = 5 * time.Second
	// rowOverheadBytes stands for a row's header and index entries.
	rowOverheadBytes = 128
	// maxRequiredRowBytes keeps a bloated table, or one large value, from refusing a round that fits.
	maxRequiredRowBytes = 4 << 10
	// The first round of a run with largeRoundKeyCount keys reads the sizes of the source's tables. The cached ones can precede the tenant's arrival.
	largeRoundKeyCount = 2000
)

// errTargetFull accompanies SQLSTATE 53100 if a round was stopped while the target's residents still have space.
var errTargetFull = errors.New("the copy must not grow further")

// spaceCheck is the state of a run's checks of the target's free space.
type spaceCheck struct {
	checkedAt      time.Time
	uncheckedBytes int64
	// isUnsupported is true if the target cannot measure its free space.
	isUnsupported bool
	hasReadSizes  bool
}

// spaceEstimate has the arguments of checkFreeSpaceSQL.
type spaceEstimate struct {
	tableOIDs  []uint32
	byteCounts []int64
}

// applyWithinFreeSpace is applyBatch, but fails with errTargetFull before the target's residents run out of space.
// A final round is exempt, because it is small and the tenant's writes wait for it.
func (rounds *roundApplier) applyWithinFreeSpace(ctx context.Context, result *round, isFinal bool) error {
	if isFinal || len(result.batch.Changes) == 0 {
		return rounds.applyBatch(ctx, result, isFinal)
	}
	check := &rounds.spaceCheck
	if len(result.batch.Changes) >= largeRoundKeyCount && !check.hasReadSizes {
		if err := rounds.source.Reads.Use(ctx, func(conn *pgx.Conn) error { return rounds.source.Catalog.Schema.ReadSizes(ctx, conn) }); err != nil {
			return err
		}
		check.hasReadSizes = true
	}
	estimate, byteCount := rounds.estimateSpace(result.batch.Changes)
	check.uncheckedBytes += byteCount
	if check.uncheckedBytes >= maxUncheckedBytes || time.Since(check.checkedAt) >= maxUncheckedDuration || rounds.GetSpecification().GetIsTargetFull() {
		if err := rounds.checkSpace(ctx, estimate); err != nil {
			return err
		}
	}
	// The rows can be larger than their estimate, so a long round checks the margin too.
	clear(estimate.byteCounts)
	roundContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var monitor errgroup.Group
	monitor.Go(func() error {
		for pg.Sleep(roundContext, freeSpaceInterval) == nil {
			if err := rounds.checkSpace(ctx, estimate); err != nil {
				cancel(err)
				return err
			}
		}
		return nil
	})
	err := errgroup.RunRecovering(func() error { return rounds.applyBatch(roundContext, result, isFinal) })
	cancel(err)
	return cmp.Or(monitor.Wait(), err)
}

// estimateSpace counts a new row for each change. byteCount is not bounded by maxRequiredRowBytes.
func (rounds *roundApplier) estimateSpace(changes changelog.Set) (estimate spaceEstimate, byteCount int64) {
	keyCounts := map[uint32]int64{}
	for change := range changes {
		keyCounts[change.TableOID]++
	}
	for _, table := range rounds.applier.Catalog.Owned {
		keyCount := keyCounts[table.Source.OID]
		rowBytes := rowOverheadBytes + max(table.GetLargestRowBytes(), table.Source.GetEstimatedBytes()/max(1, table.Source.GetEstimatedRows()))
		byteCount += keyCount * rowBytes
		estimate.tableOIDs, estimate.byteCounts = append(estimate.tableOIDs, table.Target.OID), append(estimate.byteCounts, keyCount*min(rowBytes, maxRequiredRowBytes))
	}
	return estimate, byteCount
}

// checkSpace applies the target's declared capacity, and its measured free space.
func (rounds *roundApplier) checkSpace(ctx context.Context, estimate spaceEstimate) (err error) {
	check := &rounds.spaceCheck
	if rounds.GetSpecification().GetIsTargetFull() {
		err = &pgconn.PgError{Severity: "ERROR", Code: pgerrcode.DiskFull, Message: "the database and its WAL have nearly reached the cell's --capacity"}
	} else if !check.isUnsupported {
		err = rounds.target.Writes.Use(ctx, func(conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, checkFreeSpaceSQL, estimate.tableOIDs, estimate.byteCounts)
			return err
		})
	}
	switch {
	case pg.HasCode(err, pgerrcode.DiskFull):
		return fmt.Errorf("cell %s is about to be full, so %w: %w", rounds.target.Name, errTargetFull, err)
	case isSpaceUnknown(err):
		check.isUnsupported = true
	case err != nil:
		return fmt.Errorf("check the free space of %s: %w", rounds.target.Name, err)
	}
	check.checkedAt, check.uncheckedBytes = time.Now(), 0
	return nil
}
