package router

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"log/slog"
	"math"
	"sync"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/cellshift/cellshift/internal/router/pool"
)

// cancelState connects a session to the cancel requests that arrive on other connections.
type cancelState struct {
	processID uint32
	secret    [4]byte
	// requests interrupts a wait in the router.
	requests chan struct{}

	// mutex is held while a request is sent, so that the backend cannot pass to another client before it arrives.
	mutex  sync.Mutex
	target *pool.Backend
}

func (c *cancelState) setTarget(backend *pool.Backend) {
	c.mutex.Lock()
	c.target = backend
	c.mutex.Unlock()
}

func (c *cancelState) clearRequest() {
	select {
	case <-c.requests:
	default:
	}
}

// cancelRegistry finds sessions by the key that their clients were given.
type cancelRegistry struct {
	mutex    sync.Mutex
	lastID   uint32
	sessions map[uint32]*cancelState
}

func (r *cancelRegistry) addSession(s *session) *pgproto3.BackendKeyData {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sessions == nil {
		r.sessions = map[uint32]*cancelState{}
	}
	for r.lastID = r.lastID%math.MaxInt32 + 1; r.sessions[r.lastID] != nil; {
		r.lastID = r.lastID%math.MaxInt32 + 1
	}
	s.cancel.processID = r.lastID
	_, _ = rand.Read(s.cancel.secret[:]) // Never fails.
	r.sessions[r.lastID] = &s.cancel
	return &pgproto3.BackendKeyData{ProcessID: r.lastID, SecretKey: s.cancel.secret[:]}
}

func (r *cancelRegistry) removeSession(s *session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.sessions, s.cancel.processID)
}

// cancelStatement serves a CancelRequest. key is its process ID and secret.
func (r *cancelRegistry) cancelStatement(ctx context.Context, key []byte) {
	if len(key) != 8 {
		return
	}
	r.mutex.Lock()
	state := r.sessions[binary.BigEndian.Uint32(key)]
	r.mutex.Unlock()
	if state == nil || subtle.ConstantTimeCompare(state.secret[:], key[4:]) != 1 {
		return
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	select {
	case state.requests <- struct{}{}:
	default:
	}
	if state.target == nil {
		return
	}
	if err := state.target.Cancel(ctx); err != nil {
		// The request can still arrive, so the backend must never serve another statement.
		slog.Warn("cancel request failed; closing the backend", "error", err)
		_ = state.target.Close()
	}
}
