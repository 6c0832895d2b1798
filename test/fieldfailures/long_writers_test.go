package fieldfailures

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// noteWriters insert one note per transaction, all with the same statement.
type noteWriters struct {
	group     errgroup.Group
	isStopped atomic.Bool
	// lastID numbers the transactions.
	lastID, commitCount atomic.Int64
}

// noteWriter is one client. longestDelay is the most by which a transaction has exceeded its own duration.
type noteWriter struct {
	longestDelay time.Duration
}

// startWriter repeats a transaction that stays open for duration, until the first error.
func (writers *noteWriters) startWriter(t *testing.T, dsn domain.DSN, duration time.Duration) *noteWriter {
	conn, writer := pgtest.Connect(t, dsn), &noteWriter{}
	writers.group.Go(func() error {
		for !writers.isStopped.Load() {
			start := time.Now()
			if err := writers.insertNote(t.Context(), conn, duration); err != nil {
				return err
			}
			writer.longestDelay = max(writer.longestDelay, time.Since(start)-duration)
			writers.commitCount.Add(1)
		}
		return nil
	})
	return writer
}

func (writers *noteWriters) insertNote(ctx context.Context, conn *pgx.Conn, duration time.Duration) error {
	return pgx.BeginFunc(ctx, conn, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, "INSERT INTO notes VALUES ($1, 1)", writers.lastID.Add(1))
		time.Sleep(duration)
		return err
	})
}

func (writers *noteWriters) stopWriters() error {
	writers.isStopped.Store(true)
	return writers.group.Wait()
}

func TestRoutersHoldOnlyLongTransactionsForTheCutover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.startReadyMove()
	var writers noteWriters
	for _, milliseconds := range []int{530, 1310, 2170, 2990} {
		writers.startWriter(t, f.GetTenantDSN(1, f.tenant), time.Duration(milliseconds)*time.Millisecond)
		time.Sleep(200 * time.Millisecond)
	}
	shortWriter := writers.startWriter(t, f.GetTenantDSN(1, f.tenant), 2*time.Millisecond)
	start := time.Now()
	move := f.finishMove()
	elapsed := time.Since(start)
	require.NoError(t, writers.stopWriters())
	t.Logf("cutover after %v in attempt %d; longest delay of a short write: %v", elapsed, len(move.GetAttempts()), shortWriter.longestDelay)
	f.requireRows(target, "SELECT count(*) FROM notes", fmt.Sprintf("(%d)", writers.commitCount.Load()))
	// A freeze that waits for these writers takes longer than the greatest ordinary lock timeout.
	for _, attempt := range move.GetAttempts() {
		require.Less(t, attempt.GetTimeline().GetFreezeMs(), 500.0)
	}
}

func TestFreezeWaitsForLongWritersOnDirectConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.startReadyMove()
	var direct, routed noteWriters
	routed.lastID.Store(1e9)
	for range 2 {
		direct.startWriter(t, f.GetAppDSN(source), 2*time.Second)
		time.Sleep(time.Second)
	}
	shortWriter := routed.startWriter(t, f.GetTenantDSN(1, f.tenant), 2*time.Millisecond)
	start := time.Now()
	f.finishMove()
	elapsed := time.Since(start)
	requireRefusal(t, direct.group.Wait())
	require.NoError(t, routed.stopWriters())
	t.Logf("cutover after %v; longest delay of a short write: %v", elapsed, shortWriter.longestDelay)
	f.requireRows(target, "SELECT count(*) FROM notes", fmt.Sprintf("(%d)", direct.commitCount.Load()+routed.commitCount.Load()))
}

func TestWritersThatNoWriteMayWaitForAreNamedWithTheRemedy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.startReadyMove()
	first := f.openSession(source, "BEGIN; INSERT INTO notes VALUES (1, 1)")
	second := f.openSession(source, "BEGIN; INSERT INTO notes VALUES (2, 1)")
	f.execSQL(source, "SELECT pg_sleep(0.5)")
	f.requestCutover()
	move := f.waitForReason("pg_terminate_backend")
	require.Empty(t, move.GetAttempts())
	for _, writer := range []*pgx.Conn{first, second} {
		require.Contains(t, move.GetWaitingFor(), fmt.Sprintf("pid %d ", writer.PgConn().PID()))
		f.execInSession(writer, "COMMIT")
	}
	f.waitForCutover()
	f.requireRows(target, allNotes, "(1,1)", "(2,1)")
}
