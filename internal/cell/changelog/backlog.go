package changelog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
)

// ErrDetached means that a Backlog is used after Detach, or after a later Attach for its tenant.
var ErrDetached = errors.New("the tenant's backlog is no longer attached to this consumer")

// entry holds the unsettled changes of one tenant in one transaction, or in a part of it.
type entry struct {
	transactionID uint32
	commitLSN     pglogrepl.LSN
	receivedAt    time.Time
	changes       []Change
	// size is zero once the entry is settled or spooled.
	size int
	// batch is the unsettled batch that has the entry, or nil.
	batch *Batch
	// file, if not nil, has the changes of a committed entry instead. They reach a batch only through the spool.
	file *changeFile
}

func (current *entry) addChange(change Change) {
	if change.Kind == KindEndedEdge {
		change.TransactionID = current.transactionID
	}
	current.changes = append(current.changes, change)
	current.size += change.getSize()
}

// queue holds a tenant's unsettled changes. It belongs to the reader, and its fields are guarded by reader.mutex.
type queue struct {
	reader *Reader
	tenant domain.TenantKey

	// consumer is the only Backlog that can use the queue. It is nil if there is none.
	consumer *Backlog
	// The entries are in commit order.
	entries []*entry
	// spoolWrites counts commits to the spool. drainedSpoolWrites is its value when the
	// spool was last known to be empty.
	spoolWrites, drainedSpoolWrites int
	// spoolAdditions counts those of the commits that did not just move entries there.
	spoolAdditions int
	// isSpooling is true during spoolEntries.
	isSpooling bool
	// receivedCounts counts the changes that the reader has received, by table.
	receivedCounts map[uint32]int
}

// getQueue requires reader.mutex.
func (reader *Reader) getQueue(tenant domain.TenantKey) *queue {
	if reader.queues[tenant] == nil {
		reader.queues[tenant] = &queue{reader: reader, tenant: tenant, receivedCounts: map[uint32]int{}}
	}
	return reader.queues[tenant]
}

// retainChanges reduces entries to their changes in retained. It requires reader.mutex.
func (queue *queue) retainChanges(entries []*entry, retained Set) {
	for _, current := range entries {
		queue.reader.bufferedBytes -= current.size
		current.size, current.batch = 0, nil
		current.changes = slices.DeleteFunc(current.changes, func(change Change) bool {
			_, isRetained := retained[change]
			if isRetained {
				current.size += change.getSize()
			}
			return !isRetained
		})
		queue.reader.bufferedBytes += current.size
	}
	queue.entries = slices.DeleteFunc(queue.entries, func(current *entry) bool { return current.size == 0 })
}

// Backlog is one consumer's access to a tenant's unsettled changes. One goroutine takes and settles its batches.
type Backlog struct {
	reader *Reader
	queue  *queue
	lease  fence.Lease
	// isUrgent is guarded by reader.mutex.
	isUrgent bool

	// released is the end of the last round whose changes were settled.
	released checkpoint.Position
	// spoolCursor pages through the spool, so that deferred changes starve no others.
	spoolCursor int64
	// nextBatchAt delays TakeBatch after a page of the spool that was deferred entirely.
	nextBatchAt time.Time
}

// Attach makes the holder of lease the only consumer of its tenant's changes, unless a newer generation is attached.
// From then on an earlier consumer can neither take, settle nor detach them. Call OpenCheckpoint before TakeBatch.
func (reader *Reader) Attach(lease fence.Lease) (*Backlog, error) {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	queue := reader.getQueue(lease.Tenant)
	if current := queue.consumer; current != nil && current.lease.Generation > lease.Generation {
		return nil, fmt.Errorf("attach generation %d to the backlog of generation %d: %w", lease.Generation, current.lease.Generation, fence.ErrSuperseded)
	}
	queue.consumer = &Backlog{reader: reader, queue: queue, lease: lease}
	queue.spoolWrites++ // An earlier reader may have left changes in the spool.
	return queue.consumer, nil
}

// Detach lets the reader spool what remains. It does nothing if another consumer has attached.
func (backlog *Backlog) Detach() {
	_ = backlog.updateQueue(func(queue *queue) { queue.consumer = nil })
}

// updateQueue runs change under reader.mutex, or returns ErrDetached.
func (backlog *Backlog) updateQueue(change func(*queue)) error {
	backlog.reader.mutex.Lock()
	defer backlog.reader.mutex.Unlock()
	if backlog.queue.consumer != backlog {
		return ErrDetached
	}
	change(backlog.queue)
	return nil
}

func (backlog *Backlog) checkAttached() error { return backlog.updateQueue(func(*queue) {}) }

// OpenCheckpoint is ledger.Open. The backlog's rounds continue that ledger.
func (backlog *Backlog) OpenCheckpoint(ctx context.Context, source, target *pgx.Conn, beforeStart func() error) (checkpoint.Opened, error) {
	if err := backlog.reader.RecordReleasedRounds(ctx); err != nil {
		return checkpoint.Opened{}, err
	}
	opened, err := checkpoint.Open(ctx, source, target, backlog.lease, string(backlog.reader.Incarnation), beforeStart)
	backlog.released = opened.Position
	return opened, err
}

// RequestLowLatency prepares for a cutover attempt, until the result is called. The reader minimizes latency instead
// of the walsender's CPU time, and does not spool the tenant's entries for their age, which would prevent a seal.
func (backlog *Backlog) RequestLowLatency() (restore func()) {
	setUrgent := func(isUrgent bool, delta int32) {
		backlog.reader.urgentCount.Add(delta)
		_ = backlog.updateQueue(func(*queue) { backlog.isUrgent = isUrgent })
	}
	setUrgent(true, 1)
	return func() { setUrgent(false, -1) }
}

// GetReceivedCounts returns how many of the tenant's changes the reader has received so far, by the OID of their table.
func (backlog *Backlog) GetReceivedCounts() (counts map[uint32]int) {
	_ = backlog.updateQueue(func(queue *queue) { counts = maps.Clone(queue.receivedCounts) })
	return counts
}

// RereadSpool makes the next batch read the spool, to which another mover may have written.
func (backlog *Backlog) RereadSpool() {
	_ = backlog.updateQueue(func(queue *queue) { queue.spoolWrites++ })
}

// RecordReleasedRounds records on the source every round that has been settled.
func (reader *Reader) RecordReleasedRounds(ctx context.Context) error {
	reader.checkpointMutex.Lock()
	defer reader.checkpointMutex.Unlock()
	reader.mutex.Lock()
	ends := maps.Clone(reader.unrecordedRounds)
	reader.mutex.Unlock()
	if len(ends) == 0 {
		return nil
	}
	if err := reader.pool.Use(ctx, func(conn *pgx.Conn) error { return checkpoint.RecordReleased(ctx, conn, ends) }); err != nil {
		return err
	}
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	maps.DeleteFunc(reader.unrecordedRounds, func(tenant domain.TenantKey, end checkpoint.Position) bool { return ends[tenant] == end })
	return nil
}
