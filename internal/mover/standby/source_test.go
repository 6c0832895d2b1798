package standby

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

// hangTimeout detects a hang, and is not a latency limit.
const hangTimeout = 3 * time.Minute

type fixture struct {
	t                      *testing.T
	primaryDSN, standbyDSN domain.DSN
	source                 *Source
	markerNumber           atomic.Int64
}

// commitMarker commits a marker on the primary, as the log reader does.
func (f *fixture) commitMarker() checkpoint.Marker {
	marker := checkpoint.Marker{ReaderID: "reader", Number: f.markerNumber.Add(1)}
	pgtest.Exec(f.t, f.primaryDSN, fmt.Sprintf("INSERT INTO cellshift.log_marker VALUES ('reader', %d)", marker.Number))
	return marker
}

// tryRead ends all suspensions, and runs beforeQuery and then the assertion and query on a standby.
func (f *fixture) tryRead(beforeQuery func(), query string) error {
	for _, server := range f.source.servers {
		server.suspendedUntil = time.Time{}
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), hangTimeout)
	defer cancel()
	err := f.source.UseStandby(ctx, func(conn *pgx.Conn, assertionSQL string) error {
		beforeQuery()
		_, err := conn.Exec(ctx, assertionSQL+query)
		return err
	})
	require.NoError(f.t, ctx.Err())
	return err
}

// waitForRead repeats tryRead until it has reached a standby, which a loaded machine can delay.
func (f *fixture) waitForRead(beforeQuery func(), query string) (err error) {
	for hasStarted, deadline := false, time.Now().Add(hangTimeout); !hasStarted; time.Sleep(10 * time.Millisecond) {
		require.True(f.t, time.Now().Before(deadline), "no read has reached the standby: %v", err)
		err = f.tryRead(func() { hasStarted = true; beforeQuery() }, query)
	}
	return err
}

func (f *fixture) requireSuccessfulRead() {
	require.EventuallyWithT(f.t, func(t *assert.CollectT) { assert.NoError(t, f.tryRead(func() {}, "")) }, hangTimeout, 10*time.Millisecond)
}

func (f *fixture) requireNoStandby() {
	f.t.Helper()
	require.ErrorIs(f.t, f.tryRead(func() {}, ""), transfer.ErrNoStandby)
}

func (f *fixture) waitOnStandby(condition string) {
	require.Eventually(f.t, func() bool { return pgtest.QueryValue[bool](f.t, f.standbyDSN, "SELECT "+condition) }, hangTimeout, 10*time.Millisecond)
}

// requireRefusedSetting reconnects, because an open session applies a reloaded setting only at some later statement.
func (f *fixture) requireRefusedSetting(name, value string) {
	f.t.Helper()
	pgtest.Exec(f.t, f.standbyDSN, fmt.Sprintf("ALTER SYSTEM SET %s = '%s'", name, value))
	pgtest.Exec(f.t, f.standbyDSN, "SELECT pg_reload_conf()")
	f.waitOnStandby(fmt.Sprintf("current_setting('%s') = '%s'", name, value))
	f.openServers()
	f.requireNoStandby()
	pgtest.Exec(f.t, f.standbyDSN, "ALTER SYSTEM RESET "+name)
	pgtest.Exec(f.t, f.standbyDSN, "SELECT pg_reload_conf()")
	f.requireSuccessfulRead()
}

func (f *fixture) openServers() {
	servers, err := OpenServers(f.primaryDSN, 2, true)
	require.NoError(f.t, err)
	f.t.Cleanup(servers.Close)
	f.source.servers = servers
}

func TestOnlyACurrentStandbyServesReads(t *testing.T) {
	t.Parallel()
	group := pgtest.NewServer(t, pgtest.Options{Standbys: 1})
	database, standby := group.NewDatabase(t), group.ListStandbys()[0]
	f := &fixture{t: t, primaryDSN: database.AdminDSN, standbyDSN: standby.GetAdminDSN(database.Name)}
	pgtest.Exec(t, f.primaryDSN, "CREATE SCHEMA cellshift; CREATE TABLE cellshift.log_marker (reader_id text, marker_number bigint)")
	f.source = NewSource(nil, f.commitMarker)
	f.openServers()
	f.requireSuccessfulRead()
	require.NotZero(t, f.source.GetReadPosition())

	t.Log("a marker of another reader proves nothing")
	f.source.RequireMarker(checkpoint.Marker{ReaderID: "other", Number: 1})
	f.requireNoStandby()
	f.source.RequireMarker(f.commitMarker())

	f.requireRefusedSetting("recovery_min_apply_delay", "1ms")
	f.requireRefusedSetting("hot_standby_feedback", "off")

	t.Log("a read ends when the replay stalls, and none starts before a round with changes is replayed")
	require.Error(t, f.waitForRead(func() {
		pgtest.Exec(t, f.standbyDSN, "SELECT pg_wal_replay_pause()")
		f.waitOnStandby("pg_get_wal_replay_pause_state() = 'paused'")
	}, "SELECT pg_sleep(3600)"))
	f.requireSuccessfulRead()
	f.source.RequireMarker(f.commitMarker())
	f.requireNoStandby()
	pgtest.Exec(t, f.standbyDSN, "SELECT pg_wal_replay_resume()")

	t.Log("a read ends when the standby hangs")
	require.Error(t, f.waitForRead(func() { require.NoError(t, standby.Suspend()) }, ""))
	f.requireNoStandby()
	require.NoError(t, standby.Resume())

	t.Log("a standby that is promoted after its check fails the read, although the old primary still runs")
	require.Error(t, f.waitForRead(func() { pgtest.Exec(t, f.standbyDSN, "SELECT pg_promote(true, 180)") }, ""))
	f.requireNoStandby()
}

func TestSuspensionDoublesAndResets(t *testing.T) {
	t.Parallel()
	var host server
	for _, expected := range []time.Duration{minSuspension, 2 * minSuspension} {
		host.suspend(pg.ErrNotStandby)
		host.suspend(pg.ErrNotStandby)
		require.Equal(t, expected, host.suspension)
		host.suspendedUntil = time.Now().Add(-time.Second)
	}
	host.suspendedUntil = time.Now().Add(-2 * maxSuspension)
	host.suspend(pg.ErrNotStandby)
	require.Equal(t, minSuspension, host.suspension)
}
