package router

import (
	"time"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// recordWriteDelay reports whether notice is the fence's announcement of a move's back-pressure, which the client must not get.
func (t *transaction) recordWriteDelay(notice wire.Message) bool {
	delay, isDelay := fence.ParseDelayNotice(wire.DecodeError(notice))
	if isDelay {
		t.delayedUntil = time.Now().Add(delay)
	}
	return isDelay
}

// delayResponse applies back-pressure to a transaction that has ended, and has released its backend. The delay shares the request's buffer timeout.
func (w *waitState) delayResponse(end time.Time) {
	if end.IsZero() {
		return
	}
	start := time.Now()
	select {
	case <-time.After(min(end.Sub(start), w.getRemainingWait())):
	case <-w.cancelRequests:
	case <-w.router.ctx.Done():
	}
	writeDelaySeconds.Add(time.Since(start).Seconds())
}
