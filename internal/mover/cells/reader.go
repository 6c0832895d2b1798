package cells

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/domain"
)

// SharedReader is the change log reader of one source, open while any job uses it.
type SharedReader struct {
	DSN domain.DSN

	registry *Registry
	// userCount is guarded by registry.mutex, and reader by lock.
	userCount int
	lock      *semaphore.Weighted
	reader    *changelog.Reader
}

// RetainReader returns the source's reader, which the caller must release.
func (registry *Registry) RetainReader(dsn domain.DSN) *SharedReader {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	shared := registry.readers[dsn]
	if shared == nil {
		shared = &SharedReader{DSN: dsn, registry: registry, lock: semaphore.NewWeighted(1)}
		registry.readers[dsn] = shared
	}
	shared.userCount++
	return shared
}

// Release ends one use of the reader, and closes it after the last one.
func (shared *SharedReader) Release() {
	registry := shared.registry
	registry.mutex.Lock()
	shared.userCount--
	isUnused := shared.userCount == 0
	if isUnused {
		delete(registry.readers, shared.DSN)
	}
	registry.mutex.Unlock()
	if isUnused && shared.reader != nil {
		shared.reader.Close()
	}
}

// GetReader returns the reader, opening a new one if there is none or it has failed. A new one disconnects another
// mover's reader only if reachAuthority succeeds: a mover that is cut off from the controllers does not learn that it is superseded.
func (shared *SharedReader) GetReader(ctx context.Context, reachAuthority func(context.Context) error) (_ *changelog.Reader, err error) {
	if err := shared.lock.Acquire(ctx, 1); err != nil {
		return nil, context.Cause(ctx)
	}
	defer shared.lock.Release(1)
	if shared.reader != nil && shared.reader.GetLifetime().Err() != nil {
		shared.registry.closing.Go(shared.reader.Close)
		shared.reader = nil
	}
	if shared.reader == nil {
		if authorityErr := reachAuthority(ctx); authorityErr != nil {
			if isActive, err := changelog.IsSlotActive(ctx, shared.DSN); err != nil || isActive {
				return nil, cmp.Or(err, fmt.Errorf("the replication slot has another reader, and the controllers do not answer: %w", authorityErr))
			}
		}
		shared.reader, err = changelog.OpenReader(ctx, shared.DSN)
	}
	return shared.reader, err
}
