package fence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestInstallCancelsAutovacuumWithoutBlockingWriters(t *testing.T) {
	t.Parallel()
	dsn := pgtest.NewServer(t, pgtest.Options{Settings: map[string]string{"autovacuum": "on", "autovacuum_naptime": "1s", "deadlock_timeout": "2s"}}).NewDatabase(t).AdminDSN
	// The cost limit gives a small partition the vacuum duration of a large one.
	pgtest.Exec(t, dsn, `CREATE TABLE org (id int PRIMARY KEY); CREATE TABLE event (org int, body text) PARTITION BY LIST (org);
		CREATE TABLE event_0 PARTITION OF event DEFAULT WITH (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
		INSERT INTO event SELECT 1, repeat('x', 1000) FROM generate_series(1, 20000)`)
	observer := pgtest.Connect(t, dsn)
	waitForLock := func(condition string) {
		require.Eventually(t, func() (exists bool) {
			return observer.QueryRow(t.Context(), "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'event_0'::regclass AND "+condition+")").Scan(&exists) == nil && exists
		}, time.Minute, 10*time.Millisecond, condition)
	}
	waitForLock("mode = 'ShareUpdateExclusiveLock'")

	conn, err := pg.Connect(t.Context(), dsn)
	require.NoError(t, err)
	defer pg.Close(conn)
	config, err := tenancy.Parse([]byte("root: {table: org, key: id}\ndefault_columns: [org]"))
	require.NoError(t, err)
	schema, err := tenancy.LoadSchema(t.Context(), conn, config)
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() { result <- fence.Install(t.Context(), conn, schema, "cell-1") }()
	waitForLock("mode = 'ShareUpdateExclusiveLock' AND NOT granted")
	_, err = observer.Exec(t.Context(), "BEGIN; LOCK event IN ROW EXCLUSIVE MODE NOWAIT; COMMIT")
	require.NoError(t, err, "a writer would have queued")
	require.NoError(t, <-result)
	require.NoError(t, fence.CheckInstalled(t.Context(), conn, schema))
}
