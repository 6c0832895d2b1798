package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/router"
)

func TestRouterNeverReturnsToDeposedPrimary(t *testing.T) {
	f, server := newServerFixture(t, pgtest.Options{Standbys: 1}, func(config *router.Config) { config.BufferTimeout = loginBufferTimeout })
	sleeper := f.connectClient("app@1")
	result := f.startSQL(sleeper, "SELECT pg_sleep(100)")
	f.waitForActivity(0, "wait_event = 'PgSleep'")
	standby := server.ListStandbys()[0]
	f.waitUntil(0, "(SELECT replay_lsn >= pg_current_wal_flush_lsn() FROM pg_stat_replication)")
	f.executeSQL(pgtest.Connect(t, standby.GetAdminDSN("postgres")), "SELECT pg_promote()")
	require.Error(t, <-result, "the router must close the connections to the deposed primary")
	conn := f.connectClient("app@3")
	require.NoError(t, standby.Crash(f.ctx))
	f.executeSQL(conn, "SET cellshift.tenant = '1'")
	f.requireCode(pgerrcode.CannotConnectNow, f.trySQL(conn, incrementSQL))
}
