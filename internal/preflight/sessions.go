package preflight

import (
	"cmp"
	"context"
	"runtime"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/semaphore"

	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

const maxSessionCount = 8

// extraSessions limits, for the whole process, the sessions beyond the first of each run, so
// that many concurrent moves do not exhaust a cell's max_connections.
var extraSessions = semaphore.NewWeighted(2 * maxSessionCount)

// session is one connection to each cell.
type session struct {
	source, target *pgx.Conn
}

// ConfigureSession adjusts the connections of the pools in a Request.
func ConfigureSession(config *pgx.ConnConfig) {
	// Almost every statement runs once, so preparing it would only add a round trip.
	config.DefaultQueryExecMode = pgx.QueryExecModeExec
	// As a startup parameter, the setting would fail a login trigger that writes.
	setUp := config.AfterConnect
	config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if err := setUp(ctx, conn); err != nil {
			return err
		}
		return conn.Exec(ctx, "SET default_transaction_read_only = on").Close()
	}
	config.RuntimeParams["max_parallel_workers_per_gather"] = "0"
	// One connection of a session is idle for as long as the other scans.
	config.RuntimeParams["idle_session_timeout"] = "0"
}

// sessionPool bounds the concurrency of a run.
type sessionPool struct {
	source, target *pg.Pool
	throttle       *throttle.Throttle
	sessions       *semaphore.Weighted
	extraCount     int64
}

func newSessionPool(request Request) *sessionPool {
	pool := &sessionPool{source: request.Source, target: request.Target, throttle: cmp.Or(request.Throttle, throttle.New(nil))}
	sessionLimit := min(maxSessionCount, cmp.Or(request.MaxSessions, maxSessionCount), runtime.GOMAXPROCS(0))
	for pool.extraCount+1 < int64(sessionLimit) && extraSessions.TryAcquire(1) {
		pool.extraCount++
	}
	pool.sessions = semaphore.NewWeighted(1 + pool.extraCount)
	return pool
}

// useSession runs work when a session is free. work must not call useSession.
func (p *sessionPool) useSession(ctx context.Context, work func(session) error) error {
	return p.useCapacity(ctx, func() error {
		return p.source.Use(ctx, func(source *pgx.Conn) error {
			return p.target.Use(ctx, func(target *pgx.Conn) error { return work(session{source, target}) })
		})
	})
}

// useCapacity is useSession for work that takes its own connections, one from each pool at a time.
func (p *sessionPool) useCapacity(ctx context.Context, work func() error) error {
	if err := p.sessions.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer p.sessions.Release(1)
	return p.throttle.RunRead(ctx, work)
}

func (p *sessionPool) close() { extraSessions.Release(p.extraCount) }

// runConcurrently calls work for each item, and stops at the first error.
func runConcurrently[Item any](ctx context.Context, items []Item, work func(ctx context.Context, index int, item Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * maxSessionCount)
	for index, item := range items {
		group.Go(func() error { return work(ctx, index, item) })
	}
	return group.Wait()
}

// collectProblems is runConcurrently for work that finds problems. It keeps the order of items.
func collectProblems[Item any](ctx context.Context, items []Item, work func(context.Context, Item) ([]*problem, error)) ([]*problem, error) {
	results := make([][]*problem, len(items))
	err := runConcurrently(ctx, items, func(ctx context.Context, index int, item Item) (err error) {
		results[index], err = work(ctx, item)
		return err
	})
	return slices.Concat(results...), err
}
