package router_test

import (
	"fmt"
	"testing"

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
		require.Equal(f.t, f.queryText(listener, "SELECT pg_backend_pid()"), fmt.Sprint(getSenderID(listener)))
	})
}
