package edges

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/transfer"
)

func TestDeletedKeyOfTheTenantIsKeptUntilTheTimeout(t *testing.T) {
	newEdge := func(key string) changelog.Change {
		return changelog.Change{Kind: changelog.KindEndedEdge, TableOID: 1, Key: changelog.NewKey("id", key)}
	}
	own, reparented, foreign := newEdge("1"), newEdge("2"), newEdge("3")
	deleted, start := deletedKeys{seenAt: map[changelog.Change]time.Time{}}, time.Now()
	deleted.recordRound(changelog.Set{own: {}, reparented: {}, foreign: {}},
		transfer.OwnedKeys{Source: transfer.KeyOwnership{reparented: false}, Target: transfer.KeyOwnership{own: true, reparented: true}}, nil, start)
	require.Equal(t, map[changelog.Change]time.Time{own: start}, deleted.seenAt)

	later := start.Add(time.Second)
	deleted.recordRound(changelog.Set{own: {}}, transfer.OwnedKeys{}, pendingKeys{own: {}}, later)
	require.Equal(t, start, deleted.seenAt[own], "a pending key is no new deletion")
	repeated := own
	repeated.TransactionID = 700
	deleted.recordRound(changelog.Set{repeated: {}}, transfer.OwnedKeys{}, nil, later)
	require.Equal(t, later, deleted.seenAt[own])
	deleted.recordRound(nil, transfer.OwnedKeys{}, nil, later.Add(reinsertionTimeout))
	require.Empty(t, deleted.seenAt)
}

func TestDelayByDeletedKeysEndsDespiteEmptySearches(t *testing.T) {
	tracker, start := &Tracker{}, time.Now()
	deleted := &tracker.deleted
	for age := 2 * maxReinsertionDelay; age > 0; age -= time.Second {
		require.True(t, deleted.recordSearch(true, start.Add(-age)), "the children have delayed nothing yet")
	}
	middle, end := start.Add(maxReinsertionDelay/2), start.Add(maxReinsertionDelay)
	require.True(t, deleted.recordSearch(true, start))
	tracker.RecordReinsertionDelay(start)
	deleted.recordRound(nil, transfer.OwnedKeys{}, nil, middle)
	require.False(t, deleted.recordSearch(false, middle))
	require.True(t, deleted.recordSearch(true, middle))
	tracker.RecordReinsertionDelay(middle)
	require.False(t, deleted.recordSearch(true, end))
	require.True(t, deleted.recordSearch(true, end.Add(maxReinsertionDelay)), "a later deletion starts another delay")
}
