package preflight

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/cellshift/cellshift/internal/cell"
	"github.com/cellshift/cellshift/internal/domain"
)

const maxSessionCount = 8

// extraSessions limits, for the whole process, the sessions beyond the first of each run, so
// that many concurrent moves do not exhaust a cell's max_connections.
var extraSessions = semaphore.NewWeighted(2 * maxSessionCount)

// session is one connection to each cell.
type session struct {
	source, target *pgx.Conn
}

// sessionPool bounds the concurrency of a run.
type sessionPool struct {
	idle       chan session
	opening    sync.WaitGroup
	extraCount int64
}

// openSessionPool returns when the first session is open. The others join as they connect.
func openSessionPool(ctx context.Context, source, target domain.DSN, sessionLimit int) (*sessionPool, error) {
	pool := &sessionPool{idle: make(chan session, maxSessionCount)}
	first, err := openSession(ctx, source, target)
	if err != nil {
		return nil, err
	}
	pool.idle <- first
	for pool.extraCount+1 < int64(min(maxSessionCount, sessionLimit, runtime.GOMAXPROCS(0))) && extraSessions.TryAcquire(1) {
		pool.extraCount++
		pool.opening.Go(func() {
			// The run is only slower without this session.
			if extra, err := openSession(ctx, source, target); err == nil {
				pool.idle <- extra
			}
		})
	}
	return pool, nil
}

func openSession(ctx context.Context, source, target domain.DSN) (session, error) {
	var opened session
	var sourceErr, targetErr error
	var group sync.WaitGroup
	group.Go(func() { opened.source, sourceErr = connectReadOnly(ctx, source, "source") })
	opened.target, targetErr = connectReadOnly(ctx, target, "target")
	group.Wait()
	if err := errors.Join(sourceErr, targetErr); err != nil {
		opened.close()
		return session{}, err
	}
	return opened, nil
}

func connectReadOnly(ctx context.Context, dsn domain.DSN, role string) (*pgx.Conn, error) {
	config, err := cell.ParseConfig(dsn)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", role, err)
	}
	// Almost every statement runs once, so preparing it would only add a round trip.
	config.DefaultQueryExecMode = pgx.QueryExecModeExec
	config.RuntimeParams["default_transaction_read_only"] = "on"
	config.RuntimeParams["max_parallel_workers_per_gather"] = "0"
	config.RuntimeParams["client_connection_check_interval"] = "1s"
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", role, err)
	}
	return conn, nil
}

func (s session) close() {
	for _, conn := range []*pgx.Conn{s.source, s.target} {
		if conn != nil {
			cell.Close(conn)
		}
	}
}

// useSession runs work when a session is free. work must not call useSession.
func (p *sessionPool) useSession(ctx context.Context, work func(session) error) error {
	select {
	case acquired := <-p.idle:
		defer func() { p.idle <- acquired }()
		return work(acquired)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (p *sessionPool) close() {
	p.opening.Wait()
	close(p.idle)
	for idle := range p.idle {
		idle.close()
	}
	extraSessions.Release(p.extraCount)
}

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
