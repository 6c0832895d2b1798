package fleet

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	standingCheckInterval = time.Second
	// standingLifetime makes a standing session follow a new DSN, or a promotion whose old primary still runs.
	standingLifetime = 30 * time.Second
	// standingWaitTimeout ends the deadlock of two recoveries that each hold one cell's session and need the other's.
	standingWaitTimeout = 250 * time.Millisecond
)

// standingSession has a value while no goroutine uses the session. Its Conn is nil until the cell has accepted one.
type standingSession chan session

type recoveryKey struct{}

// withStandingSessions returns a context under which useCell needs no free connection.
func withStandingSessions(ctx context.Context) context.Context {
	return context.WithValue(ctx, recoveryKey{}, true)
}

// keepStandingSessions holds one session on each cell that a cutover can seal or activate, until ctx ends.
// A sealed tenant's clients reconnect, and can take every free connection before its recovery starts.
func (c *Connector) keepStandingSessions(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	cancels := map[string]context.CancelFunc{}
	for {
		changed, neededCells := c.store.Tenants.Changed.GetChannel(), map[string]bool{}
		for _, tenant := range c.tenants.ListTenantsWithJob() {
			if job := tenant.GetJob(); job.GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD || job.GetKind() == authorityv1.JobKind_JOB_KIND_REVERSE {
				neededCells[job.GetSource()], neededCells[job.GetTarget()] = true, true
			}
		}
		for name, cancel := range cancels {
			if !neededCells[name] {
				cancel()
				delete(cancels, name)
			}
		}
		for name := range neededCells {
			if cancels[name] == nil {
				cellContext, cancel := context.WithCancel(ctx)
				cancels[name] = cancel
				workers.Go(func() { c.keepStandingSession(cellContext, name) })
			}
		}
		if !authority.Wait(ctx, changed, standingCheckInterval) {
			return
		}
	}
}

func (c *Connector) keepStandingSession(ctx context.Context, name string) {
	standing := make(standingSession, 1)
	standing <- session{}
	c.standingSessions.Store(name, standing)
	defer func() {
		c.standingSessions.CompareAndDelete(name, standing)
		(<-standing).closeIfOpen()
	}()
	for openTime := (time.Time{}); ctx.Err() == nil; authority.Sleep(ctx, standingCheckInterval) {
		if standing.isAlive(ctx) && time.Since(openTime) < standingLifetime {
			continue
		}
		record := c.store.Cells.Get(name)
		if record == nil {
			continue
		}
		next, err := c.openCellSession(ctx, name, GetSessionDSN(record), keepAfterCancellation)
		if err != nil {
			slog.Debug("cannot open the session for recoveries", "cell", name, "error", err)
			continue
		}
		previous := <-standing
		standing <- next
		previous.closeIfOpen()
		openTime = time.Now()
	}
}

// keepAfterCancellation makes the end of a context cancel the statement. By default it closes the session.
func keepAfterCancellation(config *pgconn.Config) {
	config.BuildContextWatcherHandler = func(conn *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.CancelRequestContextWatcherHandler{Conn: conn, DeadlineDelay: checkTimeout}
	}
}

func (s session) isOpen() bool { return s.Conn != nil && !s.IsClosed() }

func (s session) closeIfOpen() {
	if s.isOpen() {
		pg.Close(s.Conn)
	}
}

func (standing standingSession) isAlive(ctx context.Context) bool {
	current := <-standing
	defer func() { standing <- current }()
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return current.isOpen() && current.Ping(ctx) == nil
}

// useStandingSession runs work in place of a connection that the cell has refused with refusal, which it returns if it cannot.
func (c *Connector) useStandingSession(ctx context.Context, name string, refusal error, work func(session) error) error {
	value, _ := c.standingSessions.Load(name)
	standing, _ := value.(standingSession)
	if standing == nil || ctx.Value(recoveryKey{}) == nil {
		return refusal
	}
	select {
	case current := <-standing:
		defer func() { standing <- current }()
		if current.isOpen() {
			defer func() {
				if current.PgConn().TxStatus() != 'I' {
					current.closeIfOpen()
				}
			}()
			return work(current)
		}
	case <-time.After(standingWaitTimeout):
	}
	return refusal
}
