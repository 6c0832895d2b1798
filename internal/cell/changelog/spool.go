package changelog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	// maxBufferedBytes bounds the queues of one reader. Above it, reading waits for the spool.
	maxBufferedBytes = 32 << 20
	// maxEntryAge bounds how long an unsettled change holds back the slot.
	maxEntryAge = 3 * time.Second
	// spoolPageSize is the weight of the changes of a spool statement and of a batch. Most changes weigh 1.
	spoolPageSize = 100_000
)

// publishEntry appends a committed entry to the tenant's queue.
func (reader *Reader) publishEntry(ctx context.Context, tenant domain.TenantKey, committed *entry) error {
	reader.mutex.Lock()
	queue := reader.getQueue(tenant)
	queue.entries = append(queue.entries, committed)
	for _, change := range committed.changes {
		queue.receivedCounts[change.TableOID]++
	}
	if committed.file != nil {
		for tableOID, count := range committed.file.changeCounts {
			queue.receivedCounts[tableOID] += count
		}
	}
	reader.bufferedBytes += committed.size
	isFull := reader.bufferedBytes > maxBufferedBytes
	reader.mutex.Unlock()
	if isFull {
		return reader.spoolQueues(ctx, 0)
	}
	return nil
}

func (reader *Reader) spoolOldEntries(ctx context.Context) error {
	for {
		if err := pg.Sleep(ctx, feedbackInterval); err != nil {
			return err
		}
		if err := reader.spoolQueues(ctx, maxEntryAge); err != nil {
			return err
		}
	}
}

// spoolQueues spools each queue that has no consumer, an entry in a file, or an entry older than minimumAge.
func (reader *Reader) spoolQueues(ctx context.Context, minimumAge time.Duration) error {
	reader.spoolMutex.Lock()
	defer reader.spoolMutex.Unlock()
	reader.mutex.Lock()
	maps.DeleteFunc(reader.queues, func(_ domain.TenantKey, queue *queue) bool {
		return queue.consumer == nil && len(queue.entries) == 0
	})
	selected := slices.DeleteFunc(slices.Collect(maps.Values(reader.queues)), func(queue *queue) bool { return !queue.isDueForSpool(minimumAge) })
	reader.mutex.Unlock()
	for _, queue := range selected {
		if err := queue.spoolEntries(ctx); err != nil {
			return err
		}
	}
	return nil
}

// isDueForSpool requires reader.mutex.
func (queue *queue) isDueForSpool(minimumAge time.Duration) bool {
	if len(queue.entries) == 0 {
		return false
	}
	hasFile := slices.ContainsFunc(queue.entries, func(current *entry) bool { return current.file != nil })
	return queue.consumer == nil || minimumAge == 0 || hasFile || !queue.consumer.isUrgent && time.Since(queue.entries[0].receivedAt) >= minimumAge
}

// spoolEntries moves the visible entries to the spool. A snapshot that sees a spooled
// change therefore also sees the transaction that made it.
func (queue *queue) spoolEntries(ctx context.Context) error {
	reader := queue.reader
	queue.setSpooling(true)
	defer queue.setSpooling(false)
	for {
		snapshot, err := reader.pool.ExportSnapshot(ctx)
		if err != nil {
			return err
		}
		snapshot.Close()
		visible, err := parseVisibility(snapshot.Visibility)
		if err != nil {
			return err
		}
		changesByBatch := map[*Batch]Set{}
		reader.mutex.Lock()
		entries := slices.DeleteFunc(slices.Clone(queue.entries), func(candidate *entry) bool { return !visible.containsCommit(candidate.transactionID) })
		for _, current := range entries {
			if changesByBatch[current.batch] == nil {
				changesByBatch[current.batch] = Set{}
			}
			for _, change := range current.changes {
				changesByBatch[current.batch].Add(change)
			}
		}
		isEmpty := len(queue.entries) == 0
		hasLargeTransaction := slices.ContainsFunc(entries, func(current *entry) bool { return current.size >= maxEntryBytes })
		reader.mutex.Unlock()
		if len(entries) > 0 || isEmpty {
			for batch, changes := range changesByBatch {
				if err := queue.writeSpool(ctx, slices.Collect(maps.Keys(changes)), spoolOptions{isBulk: hasLargeTransaction, batch: batch}); err != nil {
					return err
				}
			}
			for _, current := range entries {
				if current.file == nil {
					continue
				}
				if err := current.file.forEachPage(func(rows [][]byte) error { return queue.writeSpoolRows(ctx, rows, spoolOptions{}) }); err != nil {
					return err
				}
				current.file.close()
			}
			reader.mutex.Lock()
			queue.retainChanges(entries, nil)
			reader.mutex.Unlock()
			return nil
		}
		// Every entry is waiting for a synchronous standby.
		if err := pg.Sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
}

func (queue *queue) setSpooling(isSpooling bool) {
	queue.reader.mutex.Lock()
	defer queue.reader.mutex.Unlock()
	queue.isSpooling = isSpooling
}

// Spool durably adds changes to the backlog. It discards them if the tenant's export has ended.
func (backlog *Backlog) Spool(ctx context.Context, changes []Change) error {
	if err := backlog.checkAttached(); err != nil {
		return err
	}
	return backlog.queue.writeSpool(ctx, changes, spoolOptions{isAddition: true})
}

type spoolOptions struct {
	// isAddition is false if the changes only move from the queue's entries to the spool.
	isAddition bool
	// isBulk selects bundles even for fewer than minBundledCount changes.
	isBulk bool
	// batch, if not nil, has all of the changes. Its settlement deletes their bundles, so that no later round applies them again.
	batch *Batch
}

func (queue *queue) writeSpool(ctx context.Context, changes []Change, options spoolOptions) error {
	for _, page := range divideByWeight(changes, spoolPageSize) {
		encoded, err := encodeSpoolRows(page, options.isBulk || options.batch != nil || len(changes) >= minBundledCount)
		if err != nil {
			return err
		}
		if err := queue.writeSpoolRows(ctx, encoded, options); err != nil {
			return err
		}
	}
	return nil
}

func (queue *queue) writeSpoolRows(ctx context.Context, encoded [][]byte, options spoolOptions) error {
	err := queue.reader.pool.Use(ctx, func(conn *pgx.Conn) error {
		status, err := fence.GetStatus(ctx, conn, queue.tenant)
		if pg.HasCode(err, pgerrcode.CharacterNotInRepertoire, pgerrcode.UntranslatableCharacter) {
			return nil // Any role can log a message, and this one names a tenant that the database cannot hold.
		}
		if err != nil || status.State != fence.StateExporting && status.State != fence.StateSealed {
			return err
		}
		failpoint.Reach("spool/before-write")
		_, err = conn.Exec(ctx, `SELECT cellshift.spool_changes($1, $2)`, queue.tenant, encoded)
		failpoint.Reach("spool/after-write")
		if err != nil || options.batch == nil {
			return err
		}
		return options.batch.addBundles(ctx, conn, encoded)
	})
	queue.reader.mutex.Lock()
	queue.spoolWrites++
	if options.isAddition {
		queue.spoolAdditions++
	}
	queue.reader.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("spool changes: %w", err)
	}
	return nil
}

// addBundles makes the batch settle the bundles among rows, which have just been spooled. The row of a single change
// can also stand for a write after the batch's snapshot, so it is left to a later batch.
func (batch *Batch) addBundles(ctx context.Context, conn *pgx.Conn, rows [][]byte) error {
	backlog := batch.backlog
	for _, row := range slices.DeleteFunc(rows, func(row []byte) bool { return !isBundle(row) }) {
		changes, err := decodeSpoolRow(row)
		if err != nil {
			return err
		}
		versions, _ := conn.Query(ctx, `SELECT version FROM cellshift.spooled_change WHERE tenant = $1 AND digest = sha256($2)`, backlog.lease.Tenant, row)
		var version int64
		if _, err := pgx.ForEachRow(versions, []any{&version}, func() error {
			backlog.reader.mutex.Lock()
			defer backlog.reader.mutex.Unlock()
			batch.spooled[version] = changes
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// SpoolWriter spools any number of changes in bounded memory.
type SpoolWriter struct {
	backlog *Backlog
	page    []Change
	weight  int // of page
	// Count is the number of changes added.
	Count int
}

// NewSpoolWriter returns a writer. Its changes are durable after Flush.
func (backlog *Backlog) NewSpoolWriter() *SpoolWriter { return &SpoolWriter{backlog: backlog} }

// Add buffers a change, and flushes a full page.
func (writer *SpoolWriter) Add(ctx context.Context, change Change) error {
	writer.Count++
	writer.page = append(writer.page, change)
	if writer.weight += change.getWeight(); writer.weight < spoolPageSize {
		return nil
	}
	return writer.Flush(ctx)
}

// Flush spools the buffered changes.
func (writer *SpoolWriter) Flush(ctx context.Context) error {
	page := writer.page
	writer.page, writer.weight = nil, 0
	return writer.backlog.Spool(ctx, page)
}

// spoolPageSQL selects tenant $1's rows after version $2 that hold about $3 changes. A row that starts with $4 counts as $5, and any other as its length beyond $6 in units of $7.
const spoolPageSQL = `SELECT version, change, weight FROM (
		SELECT *, sum(weight) OVER (ORDER BY version ROWS UNBOUNDED PRECEDING) AS total_weight FROM (
			SELECT version, change, CASE WHEN substr(change, 1, 1) = decode($4, 'escape') THEN $5::int ELSE greatest(1, (octet_length(change) - $6::int) / $7::int) END AS weight
			FROM cellshift.spooled_change WHERE tenant = $1 AND version > $2 ORDER BY version LIMIT $3) spooled
	) weighed WHERE total_weight - weight < $3 ORDER BY version`

// readSpool adds one page of the spool, as of the batch's snapshot.
func (batch *Batch) readSpool(ctx context.Context, conn *pgx.Conn) error {
	backlog := batch.backlog
	rows, _ := conn.Query(ctx, spoolPageSQL, pgx.QueryExecModeExec, backlog.lease.Tenant, backlog.spoolCursor, spoolPageSize, string(bundlePrefix), bundleSize, maxPlainKeyBytes, weightBytes)
	var version int64
	var encoded []byte
	var weight, totalWeight int
	_, err := pgx.ForEachRow(rows, []any{&version, &encoded, &weight}, func() error {
		isDropped := totalWeight == 0 && failpoint.IsEnabled("sabotage/drop-spooled-key")
		totalWeight += weight
		changes, err := decodeSpoolRow(encoded)
		if err != nil || isDropped {
			return err
		}
		batch.spooled[version] = changes
		for _, change := range changes {
			batch.Changes.Add(change)
		}
		return nil
	})
	isLastPage := totalWeight < spoolPageSize
	batch.hasWholeSpool = isLastPage && backlog.spoolCursor == 0
	backlog.spoolCursor = version
	if isLastPage {
		backlog.spoolCursor = 0
	}
	return err
}
