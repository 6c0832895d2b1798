package apiclient

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/util/backoff"
)

// streamTimeout ends a silent stream even if no other controller is ready.
const streamTimeout = 10 * time.Second

// monitoredBody ends a response whose controller has stopped sending.
type monitoredBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
	timer  *time.Timer
	// readStart is the start of the Read in progress, or nil.
	readStart atomic.Pointer[time.Time]
}

func (c *failoverClient) monitorBody(ctx context.Context, index int, body io.ReadCloser, cancel context.CancelCauseFunc) io.ReadCloser {
	monitored := &monitoredBody{ReadCloser: body, cancel: cancel}
	monitored.timer = time.AfterFunc(streamTimeout, func() {
		for start, probeIndex := monitored.readStart.Load(), 0; start != nil && start == monitored.readStart.Load() && ctx.Err() == nil; probeIndex++ {
			if time.Since(*start) > streamTimeout || (!c.isReady(ctx, index) && c.preferOther(ctx, index)) {
				cancel(errUnresponsive)
				return
			}
			time.Sleep(backoff.GetDelay(c.timing.probeDelay, streamProbeDelay, probeIndex))
		}
	})
	monitored.timer.Stop()
	return monitored
}

// preferOther selects a ready endpoint other than index, and reports whether there is one.
func (c *failoverClient) preferOther(ctx context.Context, index int) bool {
	for offset := 1; offset < len(c.endpoints); offset++ {
		if other := (index + offset) % len(c.endpoints); c.isReady(ctx, other) {
			c.preferred.Store(int32(other)) //nolint:gosec // An index of endpoints.
			return true
		}
	}
	return false
}

func (b *monitoredBody) Read(buffer []byte) (int, error) {
	b.readStart.Store(new(time.Now()))
	b.timer.Reset(streamProbeDelay)
	count, err := b.ReadCloser.Read(buffer)
	b.timer.Stop()
	b.readStart.Store(nil)
	return count, err
}

func (b *monitoredBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// FollowRoutes calls apply with each message of WatchRoutes until ctx ends. After a
// failure it reconnects with the last cursor, so that only the changes are sent again.
func (c *Client) FollowRoutes(ctx context.Context, apply func(*cellshiftv1.WatchRoutesResponse)) {
	const maxDelay = 500 * time.Millisecond
	cursor, retryIndex := "", 0
	for {
		stream, err := c.Routes.WatchRoutes(ctx, &cellshiftv1.WatchRoutesRequest{Cursor: cursor})
		if err == nil {
			for stream.Receive() {
				if stream.Msg().GetFullListing() {
					cursor = "" // An interrupted listing must start again.
				}
				cursor, retryIndex = cmp.Or(stream.Msg().GetCursor(), cursor), 0
				apply(stream.Msg())
			}
			err = stream.Err()
			_ = stream.Close()
		}
		if ctx.Err() != nil {
			return
		}
		if retryIndex == 0 {
			slog.Warn("route stream ended; reconnecting", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(backoff.GetDelayFromZero(retryDelay, maxDelay, retryIndex)):
		}
		retryIndex++
	}
}
