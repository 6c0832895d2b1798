package fieldfailures

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

var transferDuration = flag.Duration("transfers", 0, "how long each cluster of TestRandomTransfersAndFaultsLoseNoRow repeats its move")

// The clients write only to the source, so after each cutover the target must equal the sealed copy.
func TestRandomTransfersAndFaultsLoseNoRow(t *testing.T) {
	if *transferDuration == 0 {
		t.Skip("needs the flag -transfers")
	}
	for index := range 4 {
		t.Run(fmt.Sprint("cluster-", index), func(t *testing.T) {
			t.Parallel()
			runRandomTransfers(t, index, *transferDuration)
		})
	}
}

func runRandomTransfers(t *testing.T, index int, duration time.Duration) {
	var options []testcluster.Option
	if index >= 2 {
		options = append(options, testcluster.WithStandby(true))
	}
	hasTransfers := index != 3
	f := newFixture(t, application{
		schema: `CREATE TABLE reactions (id bigint PRIMARY KEY, note_id bigint NOT NULL REFERENCES notes); CREATE INDEX ON reactions (note_id);
			CREATE TABLE events (organization_id bigint NOT NULL, number bigint); CREATE INDEX ON events (number);
			CREATE TABLE tasks (id bigint PRIMARY KEY, organization_id bigint NOT NULL);
			CREATE TABLE slots (id bigint PRIMARY KEY, organization_id bigint NOT NULL, position bigint UNIQUE)`,
		rules: "  reactions: {parent: {column: note_id, table: notes}}\n",
		sourceRows: `INSERT INTO projects SELECT g, 1 + g % 2, 'path-' || g FROM generate_series(11, 30) g; INSERT INTO notes SELECT g, 11 + g % 20 FROM generate_series(1, 40) g;
			INSERT INTO slots SELECT g, 1, g FROM generate_series(1, 6000) g`,
	}, options...)
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isStopped.Store(true)
	var nextID, longestCallMs, acknowledgedCount, faultCount atomic.Int64
	var clientLock sync.RWMutex
	ctx := context.Background()
	startWorker := func(conn *pgx.Conn, delay time.Duration, work func(*pgx.Conn) error) {
		workers.Go(func() {
			for !isStopped.Load() {
				clientLock.RLock()
				start := time.Now()
				err := work(conn)
				clientLock.RUnlock()
				longestCallMs.Store(max(longestCallMs.Load(), time.Since(start).Milliseconds()))
				if err != nil {
					_, _ = conn.Exec(ctx, "ROLLBACK")
					if !pg.HasCode(err, pgerrcode.SerializationFailure, pgerrcode.DeadlockDetected) {
						t.Errorf("client error: %v", err)
						return
					}
					time.Sleep(20 * time.Millisecond)
				}
				time.Sleep(rand.N(delay))
			}
		})
	}
	execute := func(conn *pgx.Conn, format string, arguments ...any) error {
		_, err := conn.Exec(ctx, fmt.Sprintf(format, arguments...))
		return err
	}
	connectToSource := func() *pgx.Conn { return pgtest.Connect(t, f.GetAppDSN(source)) }
	if hasTransfers {
		startWorker(connectToSource(), 100*time.Millisecond, func(conn *pgx.Conn) error {
			return execute(conn, "UPDATE projects SET organization_id = 3 - organization_id WHERE id = %d", 11+rand.IntN(20))
		})
	}
	for worker := range 3 {
		startWorker(connectToSource(), 5*time.Millisecond, func(conn *pgx.Conn) error {
			return execute(conn, "BEGIN; UPDATE notes SET project_id = %d WHERE id = %d; SELECT pg_sleep(random() * 0.08); COMMIT", 11+rand.IntN(20), 1+worker+3*rand.IntN(13))
		})
		startWorker(connectToSource(), 5*time.Millisecond, func(conn *pgx.Conn) error {
			return execute(conn, "BEGIN; INSERT INTO reactions VALUES (%d, %d); SELECT pg_sleep(random() * 0.15); COMMIT", nextID.Add(1), 1+rand.IntN(40))
		})
	}
	startWorker(connectToSource(), 2*time.Millisecond, func(conn *pgx.Conn) error {
		return execute(conn, "WITH d AS (DELETE FROM tasks WHERE organization_id = 1) INSERT INTO tasks VALUES (%d, 1)", nextID.Add(1))
	})
	startWorker(connectToSource(), 200*time.Millisecond, func(conn *pgx.Conn) error {
		count := []int{2, 2, 2, 50, 50, 2, 2, 2, 2, 2, 2, 5000}[rand.IntN(12)]
		return execute(conn, "UPDATE slots SET position = -position WHERE position <= %d; UPDATE slots SET position = %[1]d + 1 + position WHERE position < 0", count)
	})
	startWorker(connectToSource(), 2*time.Millisecond, func(conn *pgx.Conn) error {
		id := nextID.Add(1)
		err := execute(conn, "INSERT INTO events VALUES (1, %d)", id)
		if err == nil {
			acknowledgedCount.Add(1)
		}
		return err
	})
	// The fault injector stops or terminates one of the mover's transactions on the target during an attempt.
	var isFaultDue atomic.Bool
	admin := pgtest.Connect(t, f.GetAdminDSN(target))
	workers.Go(func() {
		for !isStopped.Load() {
			var pids []int32
			if isFaultDue.Load() {
				_ = admin.QueryRow(ctx, `SELECT array_agg(pid ORDER BY random()) FROM pg_stat_activity WHERE application_name = 'cellshift' AND backend_xid IS NOT NULL AND query !~ 'attempt|activate'
					AND EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 1129533505 AND mode = 'ExclusiveLock')`).Scan(&pids)
			}
			if len(pids) > 0 {
				isFaultDue.Store(false)
				faultCount.Add(1)
				_ = syscall.Kill(int(pids[0]), syscall.SIGSTOP)
				if len(pids) > 1 {
					_ = execute(admin, "SELECT pg_terminate_backend(%d)", pids[1])
				}
				time.Sleep(rand.N(700 * time.Millisecond))
				_ = syscall.Kill(int(pids[0]), syscall.SIGCONT)
			}
			time.Sleep(time.Millisecond)
		}
	})
	points := []failpoint.Name{"before-freeze", "after-freeze", "after-begin", "after-drain", "before-source-seal", "after-source-seal", "before-drain-record", "after-drain-record", "after-seal", "after-commit"}
	cutoverCount, attemptCount := 0, 0
	for end := time.Now().Add(duration); time.Now().Before(end) && !t.Failed(); cutoverCount++ {
		f.startReadyMove()
		time.Sleep(time.Second)
		point, action := "cutover/"+points[rand.IntN(len(points))], []string{"none", "none", "sleep=100ms", "sleep=700ms", "stop", "kill"}[rand.IntN(6)]
		if action != "none" {
			f.ArmFailpoint(moverName, point, action)
		}
		isFaultDue.Store(action == "none" || action == "sleep=100ms")
		start := time.Now()
		f.requestCutover()
		switch action {
		case "stop":
			f.WaitForSuspension(moverName)
			time.Sleep(rand.N(3 * time.Second))
			f.Resume(moverName)
		case "kill":
			f.WaitForExit(moverName)
			f.Restart(moverName)
		}
		move := f.WaitForMove(f.tenant, func(move *cellshiftv1.Move) bool { return move.GetPhase() >= cellshiftv1.Phase_PHASE_MOVED })
		isFaultDue.Store(false)
		attemptCount += len(move.GetAttempts())
		t.Logf("%s %s: %s after %v, %d attempts, %d mismatches", point, action, move.GetPhase(), time.Since(start), len(move.GetAttempts()), len(move.GetProgress().GetVerification().GetMismatches()))
		require.Equal(t, cellshiftv1.Phase_PHASE_MOVED, move.GetPhase(), move.GetError())
		clientLock.Lock()
		unlockClients := sync.OnceFunc(clientLock.Unlock)
		defer unlockClients()
		for _, query := range []string{tenantProjects, "SELECT * FROM events", "SELECT * FROM tasks", "SELECT * FROM slots",
			"SELECT notes.* FROM notes JOIN projects ON projects.id = project_id WHERE organization_id = 1",
			"SELECT reactions.* FROM reactions JOIN notes ON notes.id = note_id JOIN projects ON projects.id = project_id WHERE organization_id = 1"} {
			counts := map[string]int{}
			for _, row := range f.listRows(source, query) {
				counts[row]++
			}
			for _, row := range f.listRows(target, query) {
				counts[row]--
			}
			for row, count := range counts {
				if count != 0 {
					t.Errorf("%s: the source has row %s %d times more often than the target", query, row, count)
				}
			}
		}
		f.requireRows(target, "SELECT count(*) FROM events", fmt.Sprintf("(%d)", acknowledgedCount.Load()))
		f.requireRows(target, "SELECT * FROM notes WHERE project_id NOT IN (SELECT id FROM projects WHERE organization_id = 1)")
		f.requireRows(target, "SELECT * FROM reactions WHERE note_id NOT IN (SELECT id FROM notes)")
		if t.Failed() {
			return
		}
		f.runMoveCommand("start", "--to", "cell-1", "--no-reverse")
		f.WaitForMove(f.tenant, func(move *cellshiftv1.Move) bool {
			return move.GetPhase() >= cellshiftv1.Phase_PHASE_MOVED && f.GetRoute(f.tenant).GetCell() == "cell-1"
		})
		if rand.IntN(2) == 0 {
			f.runMoveCommand("purge")
		}
		unlockClients()
	}
	t.Logf("cluster %d: %d cutovers, %d attempts, %d backend faults, %d acknowledged events, longest call %d ms", index, cutoverCount, attemptCount, faultCount.Load(), acknowledgedCount.Load(), longestCallMs.Load())
}
