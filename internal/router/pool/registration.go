package pool

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
)

const registrationPollInterval = 50 * time.Millisecond

// Term is a registration at one generation of its cell. An admission that was made during a term needs no guard until the term ends.
type Term struct {
	id         string
	generation int64
	// requests is held in shared mode by each unguarded request, and for ever in exclusive mode when the term has ended.
	requests sync.RWMutex
}

// TryBeginRequest reports whether a request may omit the guard. It must then call EndRequest.
func (t *Term) TryBeginRequest() bool { return t != nil && t.requests.TryRLock() }

// EndRequest follows the last response to an unguarded request.
func (t *Term) EndRequest() { t.requests.RUnlock() }

// registration is a group's on its cell's primary.
type registration struct {
	term atomic.Pointer[Term]
}

// pollRegistration keeps the group registered until ctx ends.
func (g *Group) pollRegistration(ctx context.Context) {
	id, acknowledged := rand.Text(), int64(-1)
	for delay := time.Duration(0); pg.Sleep(ctx, delay) == nil; {
		delay = registrationPollInterval
		rows, err := g.QueryPrimary(fmt.Sprintf("SELECT cellshift.poll_registration('%s', %d)", id, acknowledged))
		if err != nil {
			continue
		}
		generation, err := strconv.ParseInt(rows[0][0], 10, 64)
		if err == nil && generation == acknowledged {
			continue
		}
		var next *Term
		if err == nil {
			next, acknowledged = &Term{id: id, generation: generation}, generation
		} else {
			// The router was evicted.
			id, acknowledged = rand.Text(), -1
		}
		if previous := g.registration.term.Swap(next); previous != nil {
			previous.requests.Lock()
		}
		delay = 0
	}
}

// Register records an idle backend under its group's registration, once.
func (b *Backend) Register() error {
	term := b.GetGroup().registration.term.Load()
	if term == nil || b.registrationID == term.id || b.IsStandby {
		return nil
	}
	rows, err := b.Query("SELECT cellshift.register_backend('" + term.id + "')")
	if err == nil && rows[0][0] == "t" {
		b.registrationID = term.id
	}
	if IsStatementError(err) {
		return nil
	}
	return err
}

// GetTerm returns the current term, or nil if the backend is not recorded under its registration.
func (b *Backend) GetTerm() *Term {
	if term := b.GetGroup().registration.term.Load(); term != nil && term.id == b.registrationID {
		return term
	}
	return nil
}
