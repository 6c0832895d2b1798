package catalog_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/schema/catalog"
)

func TestCacheLoadsEachVersionOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache catalog.Cache[int]
		var loadCount atomic.Int64
		getVersion := func(version int, loadDuration time.Duration, loadErr error) (*int, error) {
			return cache.Get(t.Context(), func(cached *int) bool { return *cached == version }, func() (*int, error) {
				loadCount.Add(1)
				time.Sleep(loadDuration)
				return &version, loadErr
			})
		}
		var callers sync.WaitGroup
		for version := range 3 {
			for range 10 {
				callers.Go(func() {
					value, err := getVersion(version, time.Second, nil)
					assert.NoError(t, err)
					assert.Equal(t, &version, value)
				})
			}
			callers.Wait()
		}
		require.EqualValues(t, 3, loadCount.Load())

		failure := errors.New("the load failed")
		callers.Go(func() {
			_, err := getVersion(3, time.Hour, failure)
			assert.ErrorIs(t, err, failure)
		})
		synctest.Wait()
		start := time.Now()
		_, err := getVersion(4, 0, nil)
		require.NoError(t, err)
		require.Less(t, time.Since(start), time.Minute, "a load that hangs blocks other callers")
		callers.Wait()
		require.Equal(t, 4, *cache.GetLatest())
	})
}

func TestClearDiscardsALoadInProgress(t *testing.T) {
	t.Parallel()
	var cache catalog.Cache[int]
	value, err := cache.Get(t.Context(), func(*int) bool { return true }, func() (*int, error) {
		cache.Clear()
		return new(1), nil
	})
	require.NoError(t, err)
	require.Equal(t, 1, *value)
	require.Nil(t, cache.GetLatest())
}
