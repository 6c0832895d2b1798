package routehub_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/authority/authoritytest"
	"github.com/cellshift/cellshift/internal/controller/routehub"
)

func putRoute(t *testing.T, store *authority.Store, tenant, cell string, epoch int64) {
	assert.NoError(t, store.Tenants.Put(t.Context(), tenant, &authorityv1.Tenant{Cell: cell, Epoch: epoch}))
}

// readListing returns the only message of a small listing.
func readListing(t *testing.T, hub *routehub.Hub, cursor string) (listing *cellshiftv1.WatchRoutesResponse, err error) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err = hub.Stream(ctx, cursor, func(message *cellshiftv1.WatchRoutesResponse) error {
		if message.GetSynchronized() {
			listing = message
			cancel()
		}
		return nil
	})
	return listing, err
}

func TestCursorResumesOnAnotherHub(t *testing.T) {
	t.Parallel()
	store := authoritytest.NewStore(t)
	_, err := readListing(t, routehub.New(store), "another authority/0/9")
	require.ErrorIs(t, err, authority.ErrInvalidState, "an empty authority must not erase a router's cache")

	require.NoError(t, store.Cells.Put(t.Context(), "a", &authorityv1.Cell{Address: &cellshiftv1.CellAddress{Name: "a"}}))
	for _, tenant := range []string{"1", "2", "3"} {
		putRoute(t, store, tenant, "a", 1)
	}
	first, err := readListing(t, routehub.New(store), "")
	require.NoError(t, err)
	require.True(t, first.GetFullListing())
	require.Len(t, first.GetRoutes(), 3)

	putRoute(t, store, "2", "a", 3)
	putRoute(t, store, "3", "", 1)
	resumed, err := readListing(t, routehub.New(store), first.GetCursor())
	require.NoError(t, err)
	require.False(t, resumed.GetFullListing())
	require.Len(t, resumed.GetRoutes(), 1)
	require.EqualValues(t, 3, resumed.GetRoutes()[0].GetEpoch())
	require.Equal(t, []string{"3"}, resumed.GetRemovedTenants())

	require.NoError(t, store.Cells.Put(t.Context(), "b", &authorityv1.Cell{Address: &cellshiftv1.CellAddress{Name: "b"}}))
	relisted, err := readListing(t, routehub.New(store), resumed.GetCursor())
	require.NoError(t, err)
	require.True(t, relisted.GetFullListing())
	require.Len(t, relisted.GetCells(), 2)
}

func TestBlockedSubscriberDelaysNoOtherAndEpochsNeverDecrease(t *testing.T) {
	t.Parallel()
	const tenantCount, lastEpoch = 5, 30
	store := authoritytest.NewStore(t)
	hub := routehub.New(store)
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	workers.Go(func() {
		_ = hub.Stream(ctx, "", func(*cellshiftv1.WatchRoutesResponse) error {
			<-ctx.Done()
			return ctx.Err()
		})
	})
	for tenant := range tenantCount {
		workers.Go(func() {
			for epoch := range int64(lastEpoch) {
				putRoute(t, store, fmt.Sprint(tenant), "a", epoch+1)
			}
		})
	}
	epochs, finishedCount := map[string]int64{}, 0
	require.NoError(t, hub.Stream(ctx, "", func(message *cellshiftv1.WatchRoutesResponse) error {
		for _, route := range message.GetRoutes() {
			require.Greater(t, route.GetEpoch(), epochs[route.GetTenant()])
			epochs[route.GetTenant()] = route.GetEpoch()
			if route.GetEpoch() == lastEpoch {
				finishedCount++
			}
		}
		if finishedCount == tenantCount {
			cancel()
		}
		return nil
	}))
}
