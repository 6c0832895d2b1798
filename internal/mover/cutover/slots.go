package cutover

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cellshift/cellshift/internal/pg"
)

// maxSlotDuration keeps a job that waits for something else from delaying the others.
const maxSlotDuration = 500 * time.Millisecond

// Slots makes a mover prepare and attempt simultaneous cutovers one after another, in the order of their requests.
// Both steps are bound by the processors, so overlapping them would lengthen each pause without ending the last one sooner.
type Slots struct{ free *semaphore.Weighted }

// NewSlots returns an empty queue.
func NewSlots() Slots { return Slots{semaphore.NewWeighted(1)} }

// SlotRequest is one job's position in the queue, and then its slot.
type SlotRequest struct {
	// Granted is closed when the job has the slot, which is free again after maxSlotDuration.
	Granted <-chan struct{}
	// Release frees the slot, or leaves the queue. It can be called again.
	Release func()
}

// Request queues for a slot without waiting. The end of ctx has the effect of Release.
func (slots Slots) Request(ctx context.Context) *SlotRequest {
	ctx, cancel := context.WithCancel(ctx)
	granted := make(chan struct{})
	go func() {
		defer cancel()
		if slots.free.Acquire(ctx, 1) == nil {
			close(granted)
			_ = pg.Sleep(ctx, maxSlotDuration) // An error is the release.
			slots.free.Release(1)
		}
	}()
	return &SlotRequest{Granted: granted, Release: cancel}
}
