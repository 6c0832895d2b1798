package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// evictionKeyCount bounds the keys of one transaction of evictDifferingRows.
const evictionKeyCount = 1000

var errEvicted = errors.New("the differing rows are evicted")

// evictLostRows follows a run that another move's copy has blocked. After an asynchronous failover, a copy can hold
// rows that the source has lost, and that no log names. They can block that other move in turn, and verification,
// which would delete them, needs a round. So this compares the unverified chunks without one, once per signature.
func (run *run) evictLostRows(ctx context.Context) error {
	// An eviction would hide a difference from an audit that cannot explain it. After a failover, no table is continuous.
	audit := run.specification.GetCopyAudit()
	if run.tracker == nil || audit != nil && (audit.GetState() != cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING || audit.GetRestoration() != nil || len(run.copyAudit.ContinuousTables) > 0) {
		return nil
	}
	var ranges []transfer.TableRange
	for _, unverified := range run.tracker.ListUnverifiedRanges() {
		if name := unverified.Table.GetName(); run.evictedSignatures[name] != run.signatures[name] {
			ranges = append(ranges, unverified)
		}
	}
	if len(ranges) == 0 {
		return nil
	}
	run.Status.SetWaitingFor("a search of the copy for rows that the source has lost, which may block another move")
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return run.catalogs.watchCells(ctx) })
	group.Go(func() error {
		var isMigrated bool
		err := run.target.Reads.Use(ctx, func(conn *pgx.Conn) (err error) {
			isMigrated, err = fence.IsCopyMigrated(ctx, conn, run.Lease.Tenant)
			return err
		})
		if err == nil && (isMigrated || run.hasRetainedRows) {
			err = run.auditor.preserveDifferingRows(ctx)
		}
		for index := 0; err == nil && index < len(ranges); index++ {
			err = run.evictDifferingRows(ctx, ranges[index])
		}
		return cmp.Or(err, errEvicted)
	})
	if err := group.Wait(); !errors.Is(err, errEvicted) {
		return fmt.Errorf("evict the rows that the source has lost: %w", err)
	}
	run.evictedSignatures = run.signatures
	return nil
}

// evictDifferingRows also evicts rows that merely lag, which is harmless: a round copies each evicted key again.
func (run *run) evictDifferingRows(ctx context.Context, selected transfer.TableRange) error {
	var keys []changelog.Key
	evictKeys := func() error {
		defer func() { keys = nil }()
		return run.applier.EvictRows(ctx, selected.Table, keys)
	}
	start := time.Now()
	pair := verify.Pair{Source: verify.View{Pool: run.source.Reads}, Target: verify.View{Pool: run.target.Reads}}
	if err := pair.ListDifferences(ctx, selected.Table, selected.Range, func(key changelog.Key, kind verify.DifferenceKind) error {
		if kind != verify.DifferenceMissing {
			keys = append(keys, key)
		}
		if len(keys) < evictionKeyCount {
			return nil
		}
		return evictKeys()
	}); err != nil {
		return err
	}
	if len(keys) > 0 {
		if err := evictKeys(); err != nil {
			return err
		}
	}
	return run.throttle.PaceRead(ctx, start)
}
