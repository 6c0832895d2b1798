package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/router"
)

// publishDelay gives the router time to receive the route.
func (f *fixture) publishDelay(id string, duration time.Duration) {
	f.authority.publishRoute(&cellshiftv1.Route{
		Tenant: "1", Cell: "cell-1", Epoch: 1, NextCell: "cell-2", LongTransactionHold: &cellshiftv1.LongTransactionHold{Id: id, DurationMs: duration.Milliseconds()},
	})
}

func formatSlowIncrement(seconds float64) string {
	return fmt.Sprintf("%s AND pg_sleep(%g) IS NOT NULL", incrementSQL, seconds)
}

func TestOnlyLongWritersAreHeldUntilTheCutover(t *testing.T) {
	f := newFixture(t, func(config *router.Config) { config.BufferTimeout = time.Hour })
	f.beginMove()
	f.publishDelay("none", 0)
	other := f.connectClient("app@1")
	const slowRead = "SELECT pg_sleep(0.2)"
	for range 3 {
		f.executeSQL(f.connectClient("app@1"), formatSlowIncrement(0.2))
		f.executeSQL(other, "BEGIN", slowRead, "COMMIT")
	}
	f.publishDelay("first", time.Hour)

	// The class ignores the session and the literals.
	held := f.startSQL(f.connectClient("app@1"), formatSlowIncrement(0.01))
	f.executeSQL(other, incrementSQL, "BEGIN", slowRead, "COMMIT", "SET application_name = other", formatSlowIncrement(0.01))
	f.requireWaiting(held)
	require.Equal(t, "5", f.queryText(f.admins[0], counterSQL))
	f.moveTenant()
	require.NoError(t, <-held)
	require.Equal(t, "6", f.queryText(f.admins[1], counterSQL))
}

func TestHoldEndsWithoutAnError(t *testing.T) {
	f := newFixture(t, func(config *router.Config) { config.BufferTimeout = 2 * time.Second })
	f.beginMove()
	f.publishDelay("none", 0)
	worker := f.connectClient("app@1")
	f.executeSQL(worker, formatSlowIncrement(0.4))
	// The first hold ends by its duration, and the second by the request's timeout.
	for _, duration := range []time.Duration{time.Second, time.Hour} {
		start := time.Now()
		f.publishDelay(duration.String(), duration)
		f.executeSQL(worker, "BEGIN", formatSlowIncrement(0.4), "COMMIT")
		require.Greater(t, time.Since(start), time.Second)
	}
	require.Equal(t, "3", f.queryText(f.admins[0], counterSQL))
}

func TestWorkerIsHeldWhateverItsQueryAndDoesNotMarkThatQuery(t *testing.T) {
	f := newFixture(t, func(config *router.Config) { config.BufferTimeout = time.Hour })
	worker := f.connectClient("app@1")
	// The router learns this before the move.
	f.executeSQL(worker, "BEGIN", formatSlowIncrement(0.4), "COMMIT")
	f.beginMove()
	f.publishDelay("none", 0)
	for range 3 {
		f.executeSQL(worker, "BEGIN", incrementSQL, "SELECT pg_sleep(0.4)", "COMMIT")
	}
	f.publishDelay("first", time.Hour)
	held := f.startSQL(worker, incrementSQL+" AND true")
	f.executeSQL(f.connectClient("app@1"), "BEGIN", incrementSQL, "COMMIT")
	f.requireWaiting(held)
	f.moveTenant()
	require.NoError(t, <-held)
	require.Equal(t, "6", f.queryText(f.admins[1], counterSQL))
}

func TestBackendOfACancellableWriterServesNoOtherClient(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	f.beginMove()
	writer := f.connectClient("app@1")
	f.executeSQL(writer, "BEGIN", incrementSQL)
	writerPID := f.queryText(writer, "SELECT pg_backend_pid()")
	f.authority.publishRoute(&cellshiftv1.Route{
		Tenant: "1", Cell: "cell-1", Epoch: 1, NextCell: "cell-2", LongTransactionHold: &cellshiftv1.LongTransactionHold{Id: "1", DurationMs: time.Hour.Milliseconds(), CancelsWriters: true},
	})
	// The neighbour gets the same backend until the router has received the hold.
	neighbour := f.connectClient("app@2")
	for deadline := time.Now().Add(time.Minute); ; f.executeSQL(writer, "BEGIN", "SELECT FROM pg_class") {
		f.executeSQL(writer, "SELECT pg_sleep(0.02)", "COMMIT")
		if f.queryText(neighbour, "SELECT pg_backend_pid()") != writerPID {
			return
		}
		require.True(t, time.Now().Before(deadline), "the neighbour still gets backend %s", writerPID)
	}
}
