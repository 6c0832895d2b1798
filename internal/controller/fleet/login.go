package fleet

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/pg"
)

// slowLoginTimeout is the default of the server's authentication_timeout.
const slowLoginTimeout = time.Minute

type loginResult struct {
	session session
	err     error
}

// waitForSession logs in until that succeeds or ctx ends, and reports each outcome. Its attempts end at checkTimeout, so that a
// primary that hangs does not delay the session on its successor. After a timeout, one attempt with slowLoginTimeout runs beside them.
func (m *monitor) waitForSession(ctx context.Context, reportOutcome func(error)) (session, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	quickResults, slowResults := make(chan loginResult), make(chan loginResult)
	go m.tryLogin(ctx, 0, checkTimeout, quickResults)
	for hasSlowAttempt := false; ; {
		var result loginResult
		select {
		case <-ctx.Done():
			return session{}, ctx.Err()
		case result = <-slowResults:
			hasSlowAttempt = false
		case result = <-quickResults:
			if errors.Is(result.err, context.DeadlineExceeded) && !hasSlowAttempt {
				hasSlowAttempt = true
				go m.tryLogin(ctx, 0, slowLoginTimeout, slowResults)
			}
			if result.err != nil {
				go m.tryLogin(ctx, reconnectDelay, checkTimeout, quickResults)
			}
		}
		reportOutcome(result.err)
		if result.err == nil {
			return result.session, nil
		}
	}
}

// tryLogin sends the result of one attempt, which starts after delay, unless ctx ends first.
func (m *monitor) tryLogin(ctx context.Context, delay, timeout time.Duration, results chan<- loginResult) {
	if pg.Sleep(ctx, delay) != nil {
		return
	}
	s, err := m.logIn(ctx, timeout)
	if m.evictions.isDue(err) && m.freeConnections(ctx) {
		s, err = m.logIn(ctx, timeout) // The evicted clients reconnect at once too.
	}
	select {
	case results <- loginResult{session: s, err: err}:
	case <-ctx.Done():
		s.closeIfOpen()
	}
}

func (m *monitor) logIn(ctx context.Context, timeout time.Duration) (session, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return m.fleet.Cells.openCellSession(ctx, m.name, m.dsn, func(config *pgconn.Config) { config.ConnectTimeout = timeout })
}
