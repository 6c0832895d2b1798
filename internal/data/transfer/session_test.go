package transfer

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/replorigin"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestWriteSessionsStayWithinTheOriginSlotsOfTheStandby(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Standbys: 1, Synchronous: true, Settings: map[string]string{"max_replication_slots": "32"}})
	first, second := server.NewDatabase(t), server.NewDatabase(t)
	parameter := pgtest.QueryValue[string](t, first.AdminDSN, "SELECT min(name) FROM pg_settings WHERE name IN ('max_active_replication_origins', 'max_replication_slots')")
	standby := server.ListStandbys()[0]
	pgtest.Exec(t, standby.GetAdminDSN("postgres"), "ALTER SYSTEM SET "+parameter+" = 5")
	require.NoError(t, standby.Stop(t.Context()))
	require.NoError(t, standby.Start(t.Context()))
	pgtest.Exec(t, first.AdminDSN, "SELECT pg_replication_origin_create('subscription'), pg_replication_origin_advance('subscription', '0/1')")

	getCapacity := func(dsn domain.DSN) int32 {
		capacity, err := replorigin.GetOriginCapacity(t.Context(), pgtest.Connect(t, dsn))
		require.NoError(t, err)
		return capacity
	}
	require.EqualValues(t, 3, getCapacity(first.AdminDSN), "the standby's 5 slots, less one in use and one in reserve")
	require.EqualValues(t, 8, getCapacity(server.GetPrimary().GetAdminDSN(first.Name)), "a standby outside the DSN has the default of 10")

	// The sessions of two databases, like those of two movers, share the limit.
	sessionCount := 0
	for index := range 8 {
		conn := pgtest.Connect(t, []domain.DSN{first.AdminDSN, second.AdminDSN}[index%2])
		err := SetUpWriteSession(t.Context(), conn)
		if errors.Is(err, pg.ErrSessionLimit) {
			require.ErrorContains(t, err, "no free replication origin")
			continue
		}
		require.NoError(t, err)
		sessionCount++
		_, err = conn.Exec(t.Context(), "SELECT pg_logical_emit_message(true, 'test', '')")
		require.NoError(t, err, "the commit waits for the standby")
	}
	require.Equal(t, 3, sessionCount)
	pgtest.Exec(t, first.AdminDSN, "SET synchronous_commit = remote_apply; CREATE TABLE replayed ()")
	require.Equal(t, 4, pgtest.QueryValue[int](t, standby.GetAdminDSN(first.Name), "SELECT count(*) FROM pg_replication_origin"))
}

func TestIdleOriginsDoNotBlockAWriteSession(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t)
	pgtest.Exec(t, database.AdminDSN, "SELECT pg_replication_origin_create("+replorigin.PrefixSQL+" || i) FROM generate_series(1, 100) i")
	require.NoError(t, SetUpWriteSession(t.Context(), pgtest.Connect(t, database.AdminDSN)))
}
