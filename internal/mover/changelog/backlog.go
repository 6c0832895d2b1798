package changelog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// entry holds the unsettled changes of one tenant in one transaction, or in a part of it.
type entry struct {
	transactionID uint32
	commitLSN     pglogrepl.LSN
	receivedAt    time.Time
	changes       []Change
	// size is zero once the entry is settled or spooled.
	size int
}

// Backlog holds a tenant's unsettled changes. It has one consumer at a time.
type Backlog struct {
	reader *Reader
	tenant domain.TenantKey

	// These fields are guarded by reader.mutex. The entries are in commit order.
	entries    []*entry
	isAttached bool
	// spoolWrites counts commits to the spool. drainedSpoolWrites is its value when the
	// spool was last known to be empty.
	spoolWrites, drainedSpoolWrites int
	// spoolAdditions counts those of the commits that did not just move entries there.
	spoolAdditions int

	// spoolCursor pages through the spool, so that deferred changes starve no others.
	spoolCursor int64
}

// getBacklog requires reader.mutex.
func (reader *Reader) getBacklog(tenant domain.TenantKey) *Backlog {
	backlog := reader.backlogs[tenant]
	if backlog == nil {
		// An earlier reader may have left changes in the spool.
		backlog = &Backlog{reader: reader, tenant: tenant, spoolWrites: 1}
		reader.backlogs[tenant] = backlog
	}
	return backlog
}

// Attach returns the tenant's backlog. Call Detach when the move stops consuming it.
func (reader *Reader) Attach(tenant domain.TenantKey) *Backlog {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	backlog := reader.getBacklog(tenant)
	backlog.isAttached = true
	backlog.spoolWrites++
	return backlog
}

// Detach lets the reader spool what remains and release the backlog.
func (backlog *Backlog) Detach() {
	backlog.reader.mutex.Lock()
	defer backlog.reader.mutex.Unlock()
	backlog.isAttached = false
}

// Batch is the set of unsettled changes that one source snapshot contains.
type Batch struct {
	// Snapshot stays open until the consumer closes it.
	Snapshot *pg.Snapshot
	Changes  Set

	backlog                     *Backlog
	entries                     []*entry
	spooled                     map[Change]int64
	spoolWrites, spoolAdditions int
	hasWholeSpool               bool
	// hasAllEntries is false if an entry may have moved to the spool before the batch took it.
	hasAllEntries bool
}

// TakeBatch opens a snapshot on a connection of pool, reads the log up to a marker written
// after it, and returns the changes that the snapshot contains. They remain in the
// backlog until Settle. If isFrozen, the tenant's writers have ended, and the marker need not follow the snapshot.
func (backlog *Backlog) TakeBatch(ctx context.Context, pool *pg.Pool, isFrozen bool) (*Batch, error) {
	reader := backlog.reader
	reader.mutex.Lock()
	batch := &Batch{backlog: backlog, Changes: Set{}, spoolWrites: backlog.spoolWrites, hasWholeSpool: backlog.spoolWrites == backlog.drainedSpoolWrites}
	reader.mutex.Unlock()

	var marker <-chan struct{}
	if isFrozen {
		marker = reader.markers.requestMarker()
	}
	var err error
	if batch.Snapshot, err = pool.ExportSnapshot(ctx); err != nil {
		return nil, err
	}
	if !isFrozen {
		marker = reader.markers.requestMarker()
	}
	if err := batch.loadChanges(ctx, marker); err != nil {
		batch.Snapshot.Close()
		return nil, err
	}
	return batch, nil
}

func (batch *Batch) loadChanges(ctx context.Context, marker <-chan struct{}) error {
	reader := batch.backlog.reader
	visible, err := parseVisibility(batch.Snapshot.Visibility)
	if err != nil {
		return err
	}
	if !batch.hasWholeSpool {
		if err := batch.readSpool(ctx); err != nil {
			return fmt.Errorf("read spool: %w", err)
		}
	}
	select {
	case <-marker:
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-reader.lifetime.Done():
		return context.Cause(reader.lifetime)
	}
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	batch.hasAllEntries, batch.spoolAdditions = batch.spoolWrites == batch.backlog.spoolWrites, batch.backlog.spoolAdditions
	for _, candidate := range batch.backlog.entries {
		if visible.containsCommit(candidate.transactionID) {
			batch.entries = append(batch.entries, candidate)
			for _, change := range candidate.changes {
				batch.Changes.Add(change)
			}
		}
	}
	return nil
}

// IsComplete reports whether the batch holds every unsettled change of its snapshot.
// It turns false when Spool adds a change. Entries that age while the batch is applied do not affect it.
func (batch *Batch) IsComplete() bool {
	batch.backlog.reader.mutex.Lock()
	defer batch.backlog.reader.mutex.Unlock()
	return batch.hasWholeSpool && batch.hasAllEntries && batch.spoolAdditions == batch.backlog.spoolAdditions
}

// Settle removes the batch's changes from the backlog, except those in deferred.
// The others must be durable on the target.
func (batch *Batch) Settle(ctx context.Context, deferred Set) error {
	backlog := batch.backlog
	var versions []int64
	for change, version := range batch.spooled {
		if _, isDeferred := deferred[change]; !isDeferred {
			versions = append(versions, version)
		}
	}
	if len(versions) > 0 {
		err := backlog.reader.pool.Use(ctx, func(conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, `DELETE FROM cellshift.spooled_change WHERE tenant = $1 AND version = ANY ($2)`, pgx.QueryExecModeDescribeExec, backlog.tenant, versions)
			return err
		})
		if err != nil {
			return fmt.Errorf("delete applied changes from spool: %w", err)
		}
	}
	backlog.reader.mutex.Lock()
	defer backlog.reader.mutex.Unlock()
	if batch.hasWholeSpool && len(versions) == len(batch.spooled) {
		backlog.drainedSpoolWrites = batch.spoolWrites
	}
	backlog.retainChanges(batch.entries, deferred)
	return nil
}

// retainChanges reduces entries to their changes in retained. It requires reader.mutex.
func (backlog *Backlog) retainChanges(entries []*entry, retained Set) {
	for _, current := range entries {
		backlog.reader.bufferedBytes -= current.size
		current.size = 0
		current.changes = slices.DeleteFunc(current.changes, func(change Change) bool {
			_, isRetained := retained[change]
			if isRetained {
				current.size += change.getSize()
			}
			return !isRetained
		})
		backlog.reader.bufferedBytes += current.size
	}
	backlog.entries = slices.DeleteFunc(backlog.entries, func(current *entry) bool { return current.size == 0 })
}
