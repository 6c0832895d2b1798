package fence_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/assignment"
	"github.com/cellshift/cellshift/internal/pg"
)

// simulateRestartSQL makes the confirmation that of an earlier start of the server.
const simulateRestartSQL = "SELECT cellshift.confirm_server(); UPDATE cellshift.confirmed_server SET start_time = '-infinity'"

func TestOnlyTheCommittedAttemptsSealRecordsADeparture(t *testing.T) {
	t.Parallel()
	for _, isConfirmed := range []bool{false, true} {
		f := newFixture(t, "", "")
		f.moveAway()
		f.execute(f.admin, simulateRestartSQL)
		isUnrecorded := func(committedAttempt domain.Attempt) bool {
			departures, err := fence.ListUnrecordedDepartures(f.ctx, f.admin, []fence.Departure{{Tenant: "1", MaxEpoch: 1, CommittedAttempt: committedAttempt}})
			require.NoError(t, err)
			return len(departures) > 0
		}
		require.False(t, isUnrecorded(1))
		require.True(t, isUnrecorded(2))

		if isConfirmed {
			require.NoError(t, fence.ConfirmServer(f.ctx, f.admin))
		}
		_, err := fence.BeginImport(f.ctx, f.admin, fence.Lease{Tenant: "1", Epoch: 2, Generation: 2})
		require.NoError(t, err)
		require.False(t, isUnrecorded(1))
		require.Equal(t, !isConfirmed, isUnrecorded(2))
	}
}

func TestRoutedWriteOfASharedRowNeedsAConfirmedServer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE person (id int PRIMARY KEY)", "  person: shared")
	f.execute(f.admin, simulateRestartSQL)
	routed := f.connectApp("SET cellshift.checks_routes = on; SET cellshift.tenant = '2'; SET cellshift.max_wait_ms = 1")
	const sharedWrite = "INSERT INTO person VALUES (1)"
	f.execute(routed, neighbourWrite)
	f.requireRefusal(f.try(routed, sharedWrite), fence.StateUnconfirmed)
	require.NoError(t, fence.ConfirmServer(f.ctx, f.admin))
	f.execute(routed, sharedWrite)
}

func TestRouterCachesNoAdmissionOfAnUnconfirmedServer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.execute(f.admin, "SELECT cellshift.set_admissions_enabled(true); "+simulateRestartSQL)
	routed := f.connectApp("SET cellshift.checks_routes = on")
	const hasAdmissionSQL = "SELECT (cellshift.admit_tenant('2', 0, 1) IS NOT NULL)::text"
	require.Equal(t, "false", f.queryText(routed, hasAdmissionSQL))
	require.NoError(t, fence.ConfirmServer(f.ctx, f.admin))
	require.Equal(t, "true", f.queryText(routed, hasAdmissionSQL))
}

func TestWaitingWriteOfASharedRowObeysTheConfirmedState(t *testing.T) {
	t.Parallel()
	for _, isFenced := range []bool{false, true} {
		f := newFixture(t, "CREATE TABLE person (id int PRIMARY KEY)", "  person: shared")
		routed := f.connectApp("SET cellshift.checks_routes = on; SET cellshift.tenant = '2'")
		f.execute(f.admin, "SELECT cellshift.set_admissions_enabled(true); "+simulateRestartSQL)
		f.execute(routed, "BEGIN; SELECT cellshift.admit_tenant('2', 5000, 1)")
		result := make(chan error, 1)
		go func() { result <- f.try(routed, "INSERT INTO person VALUES (1)") }()
		f.waitUntil(fmt.Sprintf("EXISTS (SELECT FROM pg_stat_activity WHERE pid = %d AND wait_event = 'PgSleep')", routed.PgConn().PID()))
		f.execute(f.admin, "SELECT cellshift.revoke_admissions(NULL)")
		if isFenced {
			require.NoError(t, assignment.FenceUnknownRows(f.ctx, f.admin, "1"))
		}
		require.NoError(t, fence.ConfirmServer(f.ctx, f.admin))
		if err := <-result; isFenced {
			require.True(t, pg.HasCode(err, pgerrcode.SerializationFailure), "%v", err)
		} else {
			require.NoError(t, err)
		}
	}
}
