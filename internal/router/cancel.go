package router

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	// clientCheckInterval is how long a request runs before the router checks that its client is still connected.
	clientCheckInterval = 700 * time.Millisecond
	// maxCancelDelay bounds each wait before a cancel request is sent or repeated.
	maxCancelDelay         = time.Second
	firstCancelRepeatDelay = 100 * time.Millisecond
	// firstProcessID is above every process ID of a server, so that pg_terminate_backend with a pooled client's ID cannot end another's session.
	firstProcessID = 1 << 30
)

var errClientVanished = errors.New("the client has disconnected")

// cancelState connects a session to the cancel requests that arrive on other connections.
type cancelState struct {
	processID uint32
	// secret has the length that the version of the protocol allows.
	secret []byte
	// requests interrupts a wait in the router.
	requests chan struct{}

	client *wire.Conn
	// requestNumber is odd while a request is being served. lastCheckedNumber belongs to cancelVanishedClients.
	requestNumber     atomic.Uint64
	lastCheckedNumber uint64
	hasClientVanished atomic.Bool
	// hasSeveralStatements means that a repeated cancel request could reach a later statement of the pipeline than the first one did.
	hasSeveralStatements atomic.Bool
	// isServing becomes false before the client can have the last response, and so before requestNumber changes.
	isServing atomic.Bool

	// mutex is held while a request is sent, so that the backend cannot pass to another client before it arrives.
	mutex  sync.Mutex
	target *pool.Backend
	// closeCause is not nil if the router has closed target.
	closeCause error
	// cancelledBackend got the last cancel request, which was sent after cancelTime.
	cancelledBackend *pool.Backend
	cancelTime       time.Time
}

func (c *cancelState) setTarget(backend *pool.Backend) {
	c.mutex.Lock()
	c.target = backend
	c.mutex.Unlock()
}

// clearTarget also returns the reason for which the router has closed the target, or nil.
func (c *cancelState) clearTarget() (closeCause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	closeCause, c.target, c.closeCause = c.closeCause, nil, nil
	return closeCause
}

// forgetCancellation drops a cancel request that arrived too late for the previous request.
func (c *cancelState) forgetCancellation() {
	select {
	case <-c.requests:
	default:
	}
}

func (c *cancelState) startRequest() {
	c.hasSeveralStatements.Store(false)
	c.requestNumber.Add(1)
}

func (c *cancelState) finishRequest() { c.requestNumber.Add(1) }

// checkCancellation fails a statement of kind, before it is sent, if a cancel request has arrived while the router prepared for it.
func (e *exchange) checkCancellation(kind sqlscan.Kind) error {
	if len(e.cancel.requests) == 0 || !kind.AccessesData() && kind != sqlscan.KindLock {
		return nil
	}
	return e.failStatement(newCancelError())
}

// cancelRegistry finds sessions by the key that their clients were given.
type cancelRegistry struct {
	mutex  sync.Mutex
	lastID uint32
	// sessions has several for one process ID if they are pinned logins on different servers.
	sessions map[uint32][]*cancelState
}

func (r *cancelRegistry) addSession(s *session) *pgproto3.BackendKeyData {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sessions == nil {
		// Clients compare the IDs of sessions on different routers.
		r.sessions, r.lastID = map[uint32][]*cancelState{}, firstProcessID+mathrand.Uint32N(firstProcessID)
	}
	for s.cancel.processID == 0 {
		if r.advanceID(); r.sessions[r.lastID] == nil {
			s.cancel.processID = r.lastID
		}
	}
	_, _ = rand.Read(s.cancel.secret) // Never fails.
	r.sessions[s.cancel.processID] = append(r.sessions[s.cancel.processID], &s.cancel)
	return &pgproto3.BackendKeyData{ProcessID: s.cancel.processID, SecretKey: s.cancel.secret}
}

func (r *cancelRegistry) advanceID() { r.lastID = max(firstProcessID, r.lastID%math.MaxInt32+1) }

func (r *cancelRegistry) removeSession(s *session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	id := s.cancel.processID
	if others := slices.DeleteFunc(r.sessions[id], func(state *cancelState) bool { return state == &s.cancel }); len(others) > 0 {
		r.sessions[id] = others
	} else {
		delete(r.sessions, id)
	}
}

// cancelStatement serves a CancelRequest. key is its process ID and secret.
func (r *cancelRegistry) cancelStatement(ctx context.Context, key []byte) {
	if len(key) < 8 {
		return
	}
	r.mutex.Lock()
	states := slices.Clone(r.sessions[binary.BigEndian.Uint32(key)])
	r.mutex.Unlock()
	index := slices.IndexFunc(states, func(state *cancelState) bool { return subtle.ConstantTimeCompare(state.secret, key[4:]) == 1 })
	if index < 0 {
		return
	}
	state := states[index]
	state.waitForRequestStart()
	requestNumber := state.requestNumber.Load()
	state.cancelRequest(ctx)
	go state.repeatCancellation(context.WithoutCancel(ctx), requestNumber|1)
}

// cancelVanishedClients cancels the long requests whose clients have disconnected, until ctx ends.
func (r *cancelRegistry) cancelVanishedClients(ctx context.Context) {
	for pg.Sleep(ctx, clientCheckInterval) == nil {
		for _, state := range r.listLongRequests() {
			if !state.client.HasPeerClosed() {
				continue
			}
			if !state.hasClientVanished.Swap(true) {
				vanishedClients.Inc()
			}
			go state.abandonRequest()
		}
	}
}

// listLongRequests returns the sessions that serve the same request as at the previous call.
func (r *cancelRegistry) listLongRequests() []*cancelState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var states []*cancelState
	for state := range r.iterateSessions {
		number := state.requestNumber.Load()
		if number%2 == 1 && number == state.lastCheckedNumber {
			states = append(states, state)
		}
		state.lastCheckedNumber = number
	}
	return states
}

// iterateSessions requires mutex.
func (r *cancelRegistry) iterateSessions(yield func(*cancelState) bool) {
	for _, states := range r.sessions {
		for _, state := range states {
			if !yield(state) {
				return
			}
		}
	}
}

func (c *cancelState) interruptWait() {
	select {
	case c.requests <- struct{}{}:
	default:
	}
}

// abandonRequest closes the backend, which rolls the request back. A cancel request would also end a commit's
// wait for the synchronous standbys, and so make it visible although a failover can still lose it.
func (c *cancelState) abandonRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.interruptWait()
	if c.target != nil {
		c.closeCause = errClientVanished
		_ = c.target.Close() // The session's read reports the loss.
	}
}

// waitForRequestStart keeps a cancel request from overtaking the request that its client has sent before.
func (c *cancelState) waitForRequestStart() {
	for start := time.Now(); !c.isServing.Load() && c.client.HasSocketInput() && time.Since(start) < maxCancelDelay; {
		time.Sleep(time.Millisecond)
	}
}

func (c *cancelState) cancelRequest(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.interruptWait()
	c.cancelTarget(ctx)
}

// repeatCancellation cancels the request with requestNumber again while it runs. A server ignores a cancel request
// that arrives between two messages, and the router's own messages precede the client's.
func (c *cancelState) repeatCancellation(ctx context.Context, requestNumber uint64) {
	for delay := firstCancelRepeatDelay; delay < maxCancelDelay && c.requestNumber.Load() <= requestNumber; delay *= 2 {
		time.Sleep(delay)
		if !c.isCancellationPending(requestNumber) || c.hasSeveralStatements.Load() || c.hasCancelledRunningMessage() {
			continue
		}
		c.mutex.Lock()
		if c.isCancellationPending(requestNumber) {
			c.cancelTarget(ctx)
		}
		c.mutex.Unlock()
	}
}

func (c *cancelState) isCancellationPending(requestNumber uint64) bool {
	return c.requestNumber.Load() == requestNumber && len(c.requests) > 0
}

// hasCancelledRunningMessage reports whether the server's current message began before the last cancel request, and so has received it.
// A repetition would interrupt its handler for query_canceled.
func (c *cancelState) hasCancelledRunningMessage() bool {
	c.mutex.Lock()
	target, cancelledBackend, cancelTime := c.target, c.cancelledBackend, c.cancelTime
	c.mutex.Unlock()
	return target != nil && target == cancelledBackend && target.HasMessageStartedBefore(cancelTime)
}

// cancelTarget requires c.mutex.
func (c *cancelState) cancelTarget(ctx context.Context) {
	if c.target == nil {
		return
	}
	c.cancelledBackend, c.cancelTime = c.target, time.Now()
	if err := c.target.Cancel(ctx); err != nil {
		// The request can still arrive, so the backend must never serve another statement.
		slog.Warn("cancel request failed; closing the backend", "error", err)
		_ = c.target.Close()
	}
}
