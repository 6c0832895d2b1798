package fieldfailures

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

// getCancellationTime returns when the mover has logged the termination of conn's session.
func (f *fixture) getCancellationTime(conn *pgx.Conn) time.Time {
	f.t.Helper()
	match := regexp.MustCompile(fmt.Sprintf(`time=(\S+) .*cancelled a long writer.* pid %d `, conn.PgConn().PID())).FindStringSubmatch(f.ReadLog(moverName))
	require.NotNil(f.t, match)
	loggedAt, err := time.Parse(time.RFC3339Nano, match[1])
	require.NoError(f.t, err)
	return loggedAt
}

func TestOnlyLongWritersAreCancelledAndOnlyOnRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: "CREATE FUNCTION write_slowly(id bigint) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO notes VALUES (id, 1); PERFORM pg_sleep(600); END'",
	})
	f.startReadyMove()
	f.waitForCondition(target, hasUsableSlotSQL)
	openRouted := func(sql string) *pgx.Conn {
		conn := pgtest.Connect(t, f.GetTenantDSN(1, f.tenant))
		f.execInSession(conn, sql)
		return conn
	}
	// Each of these would stay open for ever. Their next requests differ.
	simpleWrite, simpleCommit := openRouted("BEGIN; INSERT INTO notes VALUES (-1, 1)"), openRouted("BEGIN; INSERT INTO notes VALUES (-2, 1)")
	extendedCommit, autocommit := openRouted("BEGIN; INSERT INTO notes VALUES (-3, 1)"), openRouted("SELECT")
	direct := f.openSession(source, "BEGIN; INSERT INTO notes VALUES (-4, 1)")
	autocommitResult := make(chan error, 1)
	go func() {
		_, err := autocommit.Exec(t.Context(), "SELECT write_slowly($1)", -5)
		autocommitResult <- err
	}()
	f.waitForCondition(source, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%write_slowly($1)')")
	queued, queuedResult := f.openSession(source, "BEGIN; INSERT INTO notes VALUES (-8, 1)"), make(chan error, 1)
	go func() {
		_, err := queued.Exec(t.Context(), "SELECT write_slowly(-4)")
		queuedResult <- err
	}()
	f.waitForCondition(source, fmt.Sprintf("cardinality(pg_blocking_pids(%d)) > 0", queued.PgConn().PID()))
	neighbour := f.openSession(source, "BEGIN; INSERT INTO notes VALUES (-6, 3)")
	reader := openRouted("BEGIN; SELECT FROM notes")
	var shortWriters noteWriters
	shortWriters.startWriter(t, f.GetTenantDSN(1, f.tenant), 2*time.Millisecond)

	f.requestCutover()
	move := f.waitForReason("`cellshift move limits 1 --cancel-writers-after 1s`")
	require.Contains(t, move.GetWaitingFor(), "transaction of pid ")
	f.execInSession(direct, "SELECT")
	f.runMoveCommand("limits", "--cancel-writers-after", "1s")
	f.waitForCutover()

	require.NoError(t, shortWriters.stopWriters())
	_, err := simpleWrite.Exec(t.Context(), "INSERT INTO notes VALUES (-7, 1)")
	requireRefusal(t, err)
	_, err = simpleCommit.Exec(t.Context(), "COMMIT")
	requireRefusal(t, err)
	requireRefusal(t, extendedCommit.PgConn().ExecParams(t.Context(), "COMMIT", nil, nil, nil, nil).Read().Err)
	requireRefusal(t, <-autocommitResult)
	_, err = direct.Exec(t.Context(), "COMMIT")
	require.True(t, pg.HasCode(err, pgerrcode.AdminShutdown), "%v", err)
	// A short writer instead of queued could have finished in this time.
	require.Error(t, <-queuedResult)
	require.Greater(t, f.getCancellationTime(queued).Sub(f.getCancellationTime(direct)), 400*time.Millisecond)
	f.execInSession(neighbour, "COMMIT")
	f.execInSession(reader, "COMMIT")
	f.requireRows(source, "SELECT id FROM notes WHERE id < 0", "(-6)")
	f.requireRows(target, "SELECT count(*), min(id) FROM notes", fmt.Sprintf("(%d,1)", shortWriters.commitCount.Load()))
}
