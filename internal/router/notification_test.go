package router_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestOwnNotificationHasTheProcessIDThatTheClientKnows(t *testing.T) {
	runInBothProtocols(t, func(f *fixture, runSQL func(*pgx.Conn, string) error) {
		listener, other := f.connectClient("app@1"), pgtest.Connect(f.t, f.cells[0].AppDSN)
		f.executeSQL(listener, "LISTEN jobs")
		getSenderID := func(sender *pgx.Conn) uint32 {
			require.NoError(f.t, runSQL(sender, "NOTIFY jobs"))
			notification, err := listener.WaitForNotification(f.ctx)
			require.NoError(f.t, err)
			return notification.PID
		}
		require.Equal(f.t, listener.PgConn().PID(), getSenderID(listener))
		require.Equal(f.t, other.PgConn().PID(), getSenderID(other))
		f.requireCode(pgerrcode.FeatureNotSupported, runSQL(listener, "SELECT pg_backend_pid()"))
		require.Equal(f.t, listener.PgConn().PID(), getSenderID(listener))
	})
}

func TestPooledSessionThatKnowsBothProcessIDsGetsNoOwnNotification(t *testing.T) {
	runInBothProtocols(t, func(f *fixture, runSQL func(*pgx.Conn, string) error) {
		listener, other := f.connectClient("app@1"), f.connectClient("app@1")
		f.executeSQL(listener, "LISTEN jobs")
		serverID := f.queryText(listener, "SELECT pg_backend_pid()")
		f.executeSQL(other, "LISTEN results", "NOTIFY jobs")
		notification, err := listener.WaitForNotification(f.ctx)
		require.NoError(f.t, err)
		require.NotContains(f.t, []string{serverID, fmt.Sprint(listener.PgConn().PID())}, fmt.Sprint(notification.PID))
		require.NoError(f.t, runSQL(listener, "NOTIFY jobs"))
		_, err = listener.WaitForNotification(f.ctx)
		f.requireCode(pgerrcode.FeatureNotSupported, err)
	})
}

func TestPinnedLoginHasOneProcessID(t *testing.T) {
	f := newFixture(t)
	sender, listener := f.connectClient("app@1", "cellshift.pinned_login", "on"), f.connectClient("app@1")
	loginID := sender.PgConn().PID()
	f.executeSQL(sender, "DISCARD ALL")
	f.executeSQL(listener, "LISTEN jobs")
	require.Equal(t, fmt.Sprint(loginID), f.queryText(sender, "SELECT pg_backend_pid()"))
	f.executeSQL(sender, "LISTEN jobs", "NOTIFY jobs")
	for _, conn := range []*pgx.Conn{sender, listener} {
		notification, err := conn.WaitForNotification(f.ctx)
		require.NoError(t, err)
		require.Equal(t, loginID, notification.PID)
	}

	result := runInBackground(func() error { return f.trySQL(sender, "SELECT pg_sleep(100)") })
	f.waitForActivity(0, "wait_event = 'PgSleep'")
	require.NoError(t, sender.PgConn().CancelRequest(f.ctx))
	f.requireCode(pgerrcode.QueryCanceled, <-result)

	f.moveTenant()
	_, err := sender.WaitForNotification(f.ctx)
	f.requireCode(pgerrcode.SerializationFailure, err)
}

func TestLoginsOfTwoRoutersHaveDifferentProcessIDs(t *testing.T) {
	f := newFixture(t)
	first := f.connectClient("app@1")
	f.startRouter()
	require.NotEqual(t, first.PgConn().PID(), f.connectClient("app@1").PgConn().PID())
}
