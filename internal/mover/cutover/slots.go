package cutover

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// slotCount is the number of a mover's cutovers into one cell that are prepared or attempted at once. Both
	// steps are bound by the processors, so more would lengthen each pause without ending the last one sooner.
	slotCount = 1
	// maxSlotDuration keeps a job that waits for something else from delaying the others.
	maxSlotDuration = 500 * time.Millisecond
)

// Slots makes simultaneous cutovers follow each other, in the order of their requests.
type Slots struct{ free *semaphore.Weighted }

// NewSlots returns slots that are all free.
func NewSlots() Slots { return Slots{semaphore.NewWeighted(slotCount)} }

// Acquire waits for a slot, which is free again after maxSlotDuration or any call of release.
func (slots Slots) Acquire(ctx context.Context) (release func(), err error) {
	if err := slots.free.Acquire(ctx, 1); err != nil {
		return nil, context.Cause(ctx)
	}
	release = sync.OnceFunc(func() { slots.free.Release(1) })
	time.AfterFunc(maxSlotDuration, release)
	return release, nil
}
