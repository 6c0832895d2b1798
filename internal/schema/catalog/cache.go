package catalog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// maxLoadWait bounds the wait for another caller's load, whose connection may lead to a server that hangs.
const maxLoadWait = 5 * time.Second

// Cache holds the latest value that was derived from the catalogs of cells: a schema, a comparison, or
// the result of a check. The zero value is empty. It is safe for concurrent use.
type Cache[Value any] struct {
	latest atomic.Pointer[Value]

	mutex sync.Mutex
	// loaded is closed when the latest load ends. It is nil if none is running.
	loaded     chan struct{}
	clearCount atomic.Int64
}

// Get returns the cached value if isCurrent accepts it, and otherwise stores and returns the result of load.
// Callers that miss together wait for one load. An error is not cached.
func (cache *Cache[Value]) Get(ctx context.Context, isCurrent func(*Value) bool, load func() (*Value, error)) (*Value, error) {
	timeout := time.After(maxLoadWait)
	for {
		cached := cache.latest.Load()
		if cached != nil && isCurrent(cached) {
			return cached, nil
		}
		loaded, isLoader := cache.joinLoad(cached)
		if isLoader {
			defer cache.endLoad()
			return cache.loadValue(load)
		}
		select {
		case <-loaded:
		case <-timeout:
			return cache.loadValue(load)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// joinLoad makes the caller the loader, or returns a channel after whose closing it must look again.
func (cache *Cache[Value]) joinLoad(outdated *Value) (loaded chan struct{}, isLoader bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.loaded != nil {
		return cache.loaded, false
	}
	loaded = make(chan struct{})
	if cache.latest.Load() != outdated {
		close(loaded)
		return loaded, false
	}
	cache.loaded = loaded
	return loaded, true
}

func (cache *Cache[Value]) endLoad() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	close(cache.loaded)
	cache.loaded = nil
}

// loadValue does not store a value whose load has overlapped Clear.
func (cache *Cache[Value]) loadValue(load func() (*Value, error)) (*Value, error) {
	clearCount := cache.clearCount.Load()
	value, err := load()
	if err != nil {
		return nil, err
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.clearCount.Load() == clearCount {
		cache.latest.Store(value)
	}
	return value, nil
}

// GetLatest returns the cached value, which may be outdated, or nil.
func (cache *Cache[Value]) GetLatest() *Value { return cache.latest.Load() }

// Clear makes the next Get load a value.
func (cache *Cache[Value]) Clear() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.clearCount.Add(1)
	cache.latest.Store(nil)
}

// Caches has one Cache for each key. The zero value is empty.
type Caches[Key comparable, Value any] struct{ byKey sync.Map }

// GetCache returns the cache of key, which it creates if necessary.
func (caches *Caches[Key, Value]) GetCache(key Key) *Cache[Value] {
	cache, _ := caches.byKey.LoadOrStore(key, &Cache[Value]{})
	return cache.(*Cache[Value])
}
