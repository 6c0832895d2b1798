package router

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/pool"
)

// silenceProbeCount is above 1 because a pause of the router itself can make one probe time out.
const silenceProbeCount = 2

// waitingRequest is one request of a session that awaits a backend's response.
type waitingRequest struct {
	state   *cancelState
	number  uint64
	backend *pool.Backend
}

// watchSilentServers fails the requests that have waited for timeout on a server that answers no probe either, until ctx ends.
// TCP keepalives find neither a suspended server nor, while data is unacknowledged, an unreachable one.
func (r *cancelRegistry) watchSilentServers(ctx context.Context, timeout time.Duration) {
	interval := timeout / (silenceProbeCount + 1)
	var previous map[waitingRequest]bool
	for pg.Sleep(ctx, interval) == nil {
		current, byHost := r.listWaitingRequests(), map[string][]waitingRequest{}
		for request := range current {
			if host := request.backend.GetHost(); previous[request] {
				byHost[host] = append(byHost[host], request)
			}
		}
		previous = current
		for host, requests := range byHost {
			go failIfServerSilent(ctx, host, requests, interval)
		}
	}
}

func (r *cancelRegistry) listWaitingRequests() map[waitingRequest]bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	requests := map[waitingRequest]bool{}
	for state := range r.iterateSessions {
		// A cancel request holds the mutex, and closes the backend by itself if its server is silent.
		if number := state.requestNumber.Load(); state.mutex.TryLock() {
			if state.target != nil {
				requests[waitingRequest{state, number, state.target}] = true
			}
			state.mutex.Unlock()
		}
	}
	return requests
}

func failIfServerSilent(ctx context.Context, host string, requests []waitingRequest, probeTimeout time.Duration) {
	for range silenceProbeCount {
		if !pool.IsServerSilent(ctx, host, probeTimeout) {
			return
		}
	}
	cause := fmt.Errorf("server %s answered neither the request nor a new connection for %v", host, probeTimeout*(silenceProbeCount+1))
	slog.Warn("closing the connections that wait for a silent server", "host", host, "request_count", len(requests))
	for _, request := range requests {
		request.closeBackend(cause)
	}
}

// closeBackend does nothing if the request has ended or has changed its backend.
func (w waitingRequest) closeBackend(cause error) {
	w.state.mutex.Lock()
	defer w.state.mutex.Unlock()
	if w.state.target == w.backend && w.state.requestNumber.Load() == w.number {
		w.state.closeCause = cause
		_ = w.backend.Close() // The session's read reports the loss.
	}
}
