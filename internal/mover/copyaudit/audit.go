// Package copyaudit compares an old copy with the owner after the flip, and trusts no earlier comparison.
//
// It runs inside the reverse job, so the owner is the source and the old copy is the target. After a complete
// round the two are equal, unless the move has lost a change or something has changed rows without logging
// their keys. The Baseline tells these apart. The audit repairs nothing. It stores the old rows of each key
// that differs in cellshift.copy_audit_difference, where no later round or move can change them.
package copyaudit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// maxSuspectCount bounds the keys of one chunk that wait in memory for their second comparison.
const maxSuspectCount = 1000

// errSuspectLimit ends a listing at maxSuspectCount keys.
var errSuspectLimit = errors.New("the limit of suspect keys is reached")

// Snapshots is the pair of snapshots of a complete round.
type Snapshots struct {
	verify.Pair
	// HasWaitingSubtrees is true if transactions that were open when a parent row changed can have written
	// children without logging them. Those rows differ until the round that follows the end of the transactions.
	HasWaitingSubtrees bool
}

// Replication is what an audit needs from the reverse job.
type Replication interface {
	// CompareBatches calls compare for each batch, as a throttled stream and under the snapshots of a later round.
	CompareBatches(ctx context.Context, batches []chunk.Batch, compare func(context.Context, Snapshots, chunk.Batch) error) error
	// RunSweeps runs each sweep. It compares a table of restricted only in the columns that it has there.
	RunSweeps(ctx context.Context, sweeps []*chunk.Sweep, restricted map[string]*transfer.Table) error
	// WaitForSubtrees returns when a later round will apply every subtree change that is waiting now.
	WaitForSubtrees(ctx context.Context) error
	// CheckCatalogs fails if DDL has run on either cell since the signatures were computed.
	CheckCatalogs(ctx context.Context) error
}

// Audit is one run's part of a copy audit. It resumes from the chunks that earlier runs have recorded.
type Audit struct {
	Replication Replication
	Applier     *transfer.Applier
	Tracker     *chunk.Tracker
	// Request numbers the audit, as in cellshiftv1.CopyAudit.
	Request int64
	// ContinuousTables is the result of ListContinuousTables.
	ContinuousTables map[string]*transfer.Table
	// HasLogGap is true if the copy lacks the owner's later writes. A migration's values cannot be told from those.
	HasLogGap bool

	// precedesRepair restricts the records to rows that are not expendable. precedesDeletion lifts the size limit for such rows.
	precedesRepair, precedesDeletion bool
	// hasUniqueValues is true if the copy can have values that the owner lacks, from a migration or from lost commits. None of its rows is expendable then.
	hasUniqueValues bool
	// storedBytes is the size of the records of this epoch.
	storedBytes atomic.Int64

	mutex sync.Mutex
	// suspects has the differences that waiting subtrees can explain, for each chunk that must be compared again.
	suspects map[*chunk.Chunk]map[changelog.Key]verify.KeyVersion
}

// CompareChunks returns when every chunk is audited.
func (audit *Audit) CompareChunks(ctx context.Context) error {
	audit.suspects = map[*chunk.Chunk]map[changelog.Key]verify.KeyVersion{}
	if err := audit.Tracker.CheckCoverage(ctx); err != nil {
		return err
	}
	if err := audit.readStoredBytes(ctx); err != nil {
		return err
	}
	writes, err := listMigrationWrites(ctx, audit.Applier)
	if err != nil {
		return err
	}
	audit.hasUniqueValues = len(writes) > 0 && !audit.HasLogGap
	if err := audit.Replication.RunSweeps(ctx, audit.Tracker.ListAuditSweeps(audit.Request), audit.ContinuousTables); err != nil {
		return err
	}
	for {
		if err := audit.Replication.CompareBatches(ctx, audit.Tracker.ListUnauditedBatches(audit.Request), audit.compareBatch); err != nil {
			return err
		}
		if len(audit.Tracker.ListUnauditedBatches(audit.Request)) == 0 {
			return nil
		}
		if err := audit.Replication.WaitForSubtrees(ctx); err != nil {
			return err
		}
	}
}

func (audit *Audit) compareBatch(ctx context.Context, snapshots Snapshots, batch chunk.Batch) error {
	failpoint.Reach("audit/before-batch")
	ranges := batch.GetRanges()
	for index, compared := range ranges {
		ranges[index].Table = cmp.Or(audit.ContinuousTables[compared.Table.GetName()], compared.Table)
	}
	areEqual, err := snapshots.CompareRanges(ctx, ranges)
	if err != nil {
		return fmt.Errorf("audit %s: %w", batch, err)
	}
	var matched, differing chunk.Batch
	for index, chunk := range batch {
		if areEqual[index] || failpoint.IsEnabled("sabotage/skip-copy-audit") {
			matched = append(matched, chunk)
			continue
		}
		_, isContinuous := audit.ContinuousTables[chunk.Table.GetName()]
		if isContinuous && snapshots.HasWaitingSubtrees {
			outcome, err := audit.checkSuspects(ctx, snapshots.Pair, chunk, ranges[index].Table)
			if err != nil {
				return err
			}
			if outcome == outcomeTransient {
				matched = append(matched, chunk)
			}
			if outcome != outcomeConfirmed {
				continue
			}
		}
		if err := audit.checkContinuity(ctx); err != nil {
			return err
		}
		if err := audit.recordDifferences(ctx, snapshots.Pair, ranges[index], !isContinuous); err != nil {
			return err
		}
		differing = append(differing, chunk)
	}
	return audit.Tracker.MarkAudited(ctx, audit.Request, matched, differing)
}

// checkContinuity ends the run if an event that explains differences has occurred since its start.
func (audit *Audit) checkContinuity(ctx context.Context) error {
	if err := audit.Replication.CheckCatalogs(ctx); err != nil {
		return err
	}
	return audit.Applier.Target.Use(ctx, func(conn *pgx.Conn) error {
		var hasCascaded bool
		err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cellshift.cascaded_change WHERE tenant = $1)`, audit.Applier.Lease.Tenant).Scan(&hasCascaded)
		if err == nil && hasCascaded {
			return errors.New("a referential action has changed rows of the old copy")
		}
		return err
	})
}

// outcome classifies the differences of a chunk that was compared while subtrees were waiting.
type outcome int

const (
	// outcomeSuspect requires another comparison, after WaitForSubtrees.
	outcomeSuspect outcome = iota
	// outcomeTransient means that every difference of the previous comparison has disappeared.
	outcomeTransient
	// outcomeConfirmed means that a key that differed is unchanged on both cells.
	outcomeConfirmed
)

func (audit *Audit) checkSuspects(ctx context.Context, pair verify.Pair, chunk *chunk.Chunk, table *transfer.Table) (outcome, error) {
	audit.mutex.Lock()
	previous := audit.suspects[chunk]
	delete(audit.suspects, chunk)
	audit.mutex.Unlock()
	if previous != nil {
		current, err := pair.GetKeyVersions(ctx, table, chunk.Range, slices.Collect(maps.Keys(previous)))
		if err != nil {
			return outcomeSuspect, err
		}
		for key, version := range previous {
			if current[key] == version {
				return outcomeConfirmed, nil
			}
		}
		if len(previous) < maxSuspectCount {
			return outcomeTransient, nil
		}
	}
	var keys []changelog.Key
	err := pair.ListDifferences(ctx, table, chunk.Range, func(key changelog.Key, _ verify.DifferenceKind) error {
		keys = append(keys, key)
		if len(keys) == maxSuspectCount {
			return errSuspectLimit
		}
		return nil
	})
	if err != nil && !errors.Is(err, errSuspectLimit) {
		return outcomeSuspect, err
	}
	versions, err := pair.GetKeyVersions(ctx, table, chunk.Range, keys)
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	audit.suspects[chunk] = versions
	return outcomeSuspect, err
}

// WaitWhileHeld returns when a test has disabled point.
func WaitWhileHeld(ctx context.Context, point failpoint.Name) (err error) {
	for err == nil && failpoint.IsEnabled(point) {
		err = pg.Sleep(ctx, 50*time.Millisecond)
	}
	return err
}
