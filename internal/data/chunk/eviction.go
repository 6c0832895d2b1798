package chunk

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// awaitsFirstComparison is true for a chunk of an outdated copy whose differences a later comparison will list. It requires the tracker's mutex.
func (chunk *Chunk) awaitsFirstComparison() bool {
	return chunk.predatesTracker && chunk.state == stateCopied && chunk.mismatchCount == 0
}

// LeaveToVerification returns those of the keys, which a round has evicted, that no later comparison would repair. Copying the others
// at once could evict the next row of a shifted list, and so on, and verification starts only after a round that evicts nothing.
func (tracker *Tracker) LeaveToVerification(ctx context.Context, source *pgx.Conn, table *transfer.Table, keys []changelog.Key) (remaining []changelog.Key, err error) {
	var chunks []*Chunk
	hasCandidate := false
	tracker.mutex.Lock()
	for _, chunk := range tracker.byTable[table].chunks {
		chunks, hasCandidate = append(chunks, chunk), hasCandidate || tracker.allowsRepairs && chunk.awaitsFirstComparison()
	}
	ranges := sliceutil.Map(chunks, func(chunk *Chunk) transfer.Range { return chunk.Range })
	tracker.mutex.Unlock()
	if !hasCandidate {
		return keys, nil
	}
	groups := [][]changelog.Key{keys}
	if len(chunks) > 1 {
		if groups, err = table.Source.GroupKeys(ctx, source, keys, ranges); err != nil {
			return nil, err
		}
	}
	tracker.updateState(func() {
		for index, group := range groups {
			if chunk := chunks[index]; len(group) > 0 && chunk.awaitsFirstComparison() {
				chunk.evictedAt = tracker.clock
			} else {
				remaining = append(remaining, group...)
			}
		}
	})
	return remaining, nil
}
