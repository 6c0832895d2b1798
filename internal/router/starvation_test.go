package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router"
)

func TestCommitPreparedPassesLockWaitersOfFullPool(t *testing.T) {
	for name, limitPool := range map[string]func(*fixture){
		"size":  func(f *fixture) { f.stopRouter(); f.startRouter(withPoolSize(1, 1)) },
		"share": func(f *fixture) { f.restartWithQuotas(newFixedQuota(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			limitPool(f)
			conn, first, second := f.connectClient("app@1"), f.connectClient("app@1"), f.connectClient("app@1")
			transactionName := pg.QuoteLiteral(f.cells[0].Name)
			for range 2 {
				f.executeSQL(conn, "BEGIN", incrementSQL, "PREPARE TRANSACTION "+transactionName)
				firstResult, secondResult := f.startSQL(first, incrementSQL), f.startSQL(second, incrementSQL)
				f.waitForActivity(0, "wait_event_type = 'Lock'")
				f.executeSQL(conn, "COMMIT PREPARED "+transactionName)
				require.NoError(t, <-firstResult)
				require.NoError(t, <-secondResult)
			}
			require.Equal(t, "6", f.queryText(conn, counterSQL))
		})
	}
}

func TestIdleClientReleasesBackendAfterDescribeWithoutSync(t *testing.T) {
	for _, name := range []string{"", "named"} {
		t.Run("statement "+name, func(t *testing.T) {
			f := newFixture(t, withPoolSize(1, 1))
			conn, other := f.connectClient("app@1"), f.connectClient("app@1")
			frontend := conn.PgConn().Frontend()
			frontend.Send(&pgproto3.Parse{Name: name, Query: counterSQL})
			frontend.Send(&pgproto3.Describe{ObjectType: 'S', Name: name})
			frontend.Send(flushMessage)
			require.NoError(t, frontend.Flush())
			for _, expected := range []pgproto3.BackendMessage{&pgproto3.ParseComplete{}, &pgproto3.ParameterDescription{}, &pgproto3.RowDescription{}} {
				message, err := frontend.Receive()
				require.NoError(t, err)
				require.IsType(t, expected, message)
			}
			f.executeSQL(other, incrementSQL)
			require.Equal(t, []string{"row [1]", "SELECT 1", "ready I"}, recordResponses(t, conn, []messages{newExecution(name)})[1:4])
		})
	}
}

func TestSubstituteCellRunsNoStatementOfUnavailableTenant(t *testing.T) {
	f, server := newServerFixture(t, pgtest.Options{}, func(config *router.Config) { config.BufferTimeout = loginBufferTimeout })
	conn := f.connectClient("app@1")
	// The other cell's pool then needs no login within the timeout.
	f.requireCell(1, f.connectClient("app@3"))
	assignSetting := func(name, value string) error {
		return conn.PgConn().ExecParams(f.ctx, "SELECT set_config($1, $2, false)", [][]byte{[]byte(name), []byte(value)}, nil, nil, nil).Read().Err
	}
	require.NoError(t, server.Crash(f.ctx))
	f.requireCode(pgerrcode.CannotConnectNow, assignSetting("shop.region", "east"))
	require.NoError(t, assignSetting("cellshift.tenant", "3"))
	f.requireCell(1, conn)
}
