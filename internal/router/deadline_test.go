package router_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router"
)

const shortBufferTimeout = 2 * time.Second

func withShortBufferTimeout(config *router.Config) { config.BufferTimeout = shortBufferTimeout }

// The queue timeout, which is a minute here, would give 53300.
func TestWaitForAPooledConnectionEndsAtTheBufferTimeout(t *testing.T) {
	for name, changeRoute := range map[string]func(*fixture){
		"during an attempt":   func(f *fixture) { f.publishBuffering() },
		"after an attempt":    func(f *fixture) { f.moveTenant() },
		"without controllers": func(f *fixture) { f.authority.stopServer() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, withPoolSize(1, 1), withShortBufferTimeout)
			holder, conn := f.connectClient("app@cell:cell-1"), f.connectClient("app@cell:cell-1")
			f.executeSQL(holder, "SET cellshift.tenant = '1'")
			f.executeSQL(conn, "SET cellshift.tenant = '1'")
			changeRoute(f)
			// On a slow machine, the opening of the backend can exceed the timeout.
			require.Eventually(t, func() bool { return f.trySQL(holder, "SELECT pg_advisory_lock(1)") == nil }, testTimeout, time.Millisecond)
			// A WITH clause avoids the hold, which would start the timeout by itself.
			f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, "WITH changed AS ("+incrementSQL+") SELECT"))
			require.Equal(t, "0", f.queryText(holder, counterSQL))
		})
	}
}

func TestWaitInTheFenceCountsTowardsTheBufferTimeout(t *testing.T) {
	f := newFixture(t, withShortBufferTimeout)
	conn := f.connectClient("app@1")
	// On a slow machine, the opening of the backend can exceed the timeout.
	executeUntilAccepted := func(sql string) {
		for err := f.trySQL(conn, sql); err != nil; err = f.trySQL(conn, sql) {
			require.True(t, pg.HasCode(err, pgerrcode.SerializationFailure, pgerrcode.CannotConnectNow), "%s: %v", sql, err)
		}
	}
	executeUntilAccepted("CREATE FUNCTION increment() RETURNS int LANGUAGE sql AS $$" + incrementSQL + " RETURNING n$$; CREATE VIEW hidden_write AS SELECT increment()")
	f.beginMove()
	for range 3 {
		executeUntilAccepted("TABLE hidden_write")
	}
	frozen := f.freezeTenant()
	result := f.startSQL(conn, "TABLE hidden_write")
	time.Sleep(2 * shortBufferTimeout)
	// The target lacks the view, so a replay there fails with 42P01.
	f.finishCutover(frozen)
	f.requireCode(pgerrcode.SerializationFailure, <-result)
}
