package replicate

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// slowStartDuration exceeds the time in which the throttle measures a new load and reacts to it.
const slowStartDuration = 10 * time.Second

// readPacer limits the reads before and after a busy tenant's cutover, those of the gates and of the copy audit. They are
// often shorter than the throttle's reaction, and on all streams at once they saturate the owner. It is safe for concurrent use.
type readPacer struct {
	isEnabled atomic.Bool
	// slowStartEnd is in Unix nanoseconds.
	slowStartEnd atomic.Int64
	// stream is held for a paced read, and for as long again.
	stream *semaphore.Weighted
}

func newReadPacer() *readPacer { return &readPacer{stream: semaphore.NewWeighted(1)} }

// beginSlowStart limits the reads to half of one stream's time, for slowStartDuration.
func (pacer *readPacer) beginSlowStart() {
	pacer.slowStartEnd.Store(time.Now().Add(slowStartDuration).UnixNano())
}

// beginRead waits until a read may start, or ctx has ended. The result must be called after the read.
func (pacer *readPacer) beginRead(ctx context.Context) (endRead func()) {
	ctx, cancel := context.WithDeadline(ctx, time.Unix(0, pacer.slowStartEnd.Load()))
	defer cancel()
	if !pacer.isEnabled.Load() || pacer.stream.Acquire(ctx, 1) != nil {
		return func() {}
	}
	start := time.Now()
	return func() { time.AfterFunc(time.Since(start), func() { pacer.stream.Release(1) }) }
}

// runGateRead is the closure.Limiter of the gates.
func (run *run) runGateRead(ctx context.Context, read func() error) error {
	// The throttle's delay after the read must not count as its duration.
	endRead := sync.OnceFunc(run.readPacer.beginRead(ctx))
	defer endRead()
	return run.throttle.RunRead(ctx, func() error {
		defer endRead()
		return read()
	})
}
