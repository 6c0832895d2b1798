package changelog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func createSlotDatabase(t *testing.T) domain.DSN {
	dsn := pgtest.NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, `CREATE SCHEMA cellshift;
		CREATE TABLE cellshift.log_position (singleton boolean PRIMARY KEY DEFAULT true, incarnation text NOT NULL, timeline text NOT NULL, acknowledged_lsn pg_lsn NOT NULL)`)
	return dsn
}

func TestConcurrentCallsOfEnsureSlotReturnOneNewIncarnation(t *testing.T) {
	dsn := createSlotDatabase(t)
	conns := make([]*pgx.Conn, 8)
	for index := range conns {
		conns[index] = pgtest.Connect(t, dsn)
	}
	var previous changelog.Incarnation
	for range 10 {
		incarnations := make([]changelog.Incarnation, len(conns))
		var group errgroup.Group
		for index, conn := range conns {
			group.Go(func() (err error) {
				incarnations[index], err = changelog.EnsureSlot(t.Context(), conn)
				return err
			})
		}
		require.NoError(t, group.Wait())
		require.Len(t, slices.Compact(incarnations), 1)
		require.NotEqual(t, previous, incarnations[0])
		previous = incarnations[0]
		require.NoError(t, changelog.DropIdleSlot(t.Context(), conns[0]))
	}
}

// Some transaction is always open, so the creation decodes DDL before it finds a consistent point.
func TestSlotIsCreatedDuringOverlappingTransactionsWithDDL(t *testing.T) {
	dsn := createSlotDatabase(t)
	creator, migrator := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
	writers := []*pgx.Conn{pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)}
	execute := func(conn *pgx.Conn, sql string) {
		_, err := conn.Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	for _, writer := range writers {
		execute(writer, "BEGIN; SELECT pg_current_xact_id()")
	}
	created := make(chan error, 1)
	go func() {
		_, err := changelog.EnsureSlot(t.Context(), creator)
		created <- err
	}()
	for index := 0; len(created) == 0; index++ {
		execute(migrator, "CREATE TABLE scratch (id int); DROP TABLE scratch")
		time.Sleep(20 * time.Millisecond)
		execute(writers[index%2], "COMMIT; BEGIN; SELECT pg_current_xact_id()")
	}
	require.NoError(t, <-created)
	require.NoError(t, changelog.DropIdleSlot(t.Context(), creator))
}

func TestLostSlotIsReplacedWithNewIncarnation(t *testing.T) {
	dsn := createSlotDatabase(t)
	conn := pgtest.Connect(t, dsn)
	previous, err := changelog.EnsureSlot(t.Context(), conn)
	require.NoError(t, err)
	setLimit := func(value string) {
		pgtest.Exec(t, dsn, "ALTER SYSTEM SET max_slot_wal_keep_size = "+value)
		pgtest.Exec(t, dsn, "SELECT pg_reload_conf()")
	}
	setLimit("0")
	for !pgtest.QueryValue[bool](t, dsn, "SELECT wal_status = 'lost' FROM pg_replication_slots WHERE database = current_database()") {
		pgtest.Exec(t, dsn, "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal(); CHECKPOINT")
	}
	setLimit("-1")

	current, err := changelog.EnsureSlot(t.Context(), conn)
	require.NoError(t, err)
	require.NotEqual(t, previous, current)
	require.Equal(t, "reserved", pgtest.QueryValue[string](t, dsn, "SELECT wal_status FROM pg_replication_slots WHERE database = current_database()"))
	require.NoError(t, changelog.DropIdleSlot(t.Context(), conn))
}

func TestIdleSlotAdvancesOnlyWhileNoTenantNeedsItsLog(t *testing.T) {
	dsn := createSlotDatabase(t)
	pgtest.Exec(t, dsn, `CREATE TABLE cellshift.ownership (tenant text, state text); CREATE TABLE cellshift.source_ledger (tenant text);
		INSERT INTO cellshift.ownership VALUES ('1', ''), ('2', 'sealed'); INSERT INTO cellshift.source_ledger VALUES ('1')`)
	conn := pgtest.Connect(t, dsn)
	incarnation, err := changelog.EnsureSlot(t.Context(), conn)
	require.NoError(t, err)
	const positionSQL = "SELECT (confirmed_flush_lsn - '0/0')::bigint FROM pg_replication_slots WHERE database = current_database()"
	for state, isAdvanced := range map[string]bool{"importing": true, "exporting": false, "sealed": false} {
		position := pgtest.QueryValue[int64](t, dsn, positionSQL)
		pgtest.Exec(t, dsn, "SET synchronous_commit = on; UPDATE cellshift.ownership SET state = '"+state+"' WHERE tenant = '1'")
		require.NoError(t, changelog.AdvanceIdleSlot(t.Context(), conn, incarnation))
		require.Equal(t, isAdvanced, pgtest.QueryValue[int64](t, dsn, positionSQL) > position, state)
		current, err := changelog.EnsureSlot(t.Context(), conn)
		require.NoError(t, err)
		require.Equal(t, incarnation, current, state)
	}
	require.NoError(t, changelog.DropIdleSlot(t.Context(), conn))
}
