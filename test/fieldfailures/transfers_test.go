package fieldfailures

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

// Projects 11 to 30 keep changing between the tenants 1 and 2, as GitLab's do between namespaces, while other sessions write their notes.
// Those include transactions that are always open, so the mover never sees a moment without one.
func TestCutoverCommitsWhileRowsKeepChangingTenant(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{sourceRows: "INSERT INTO projects SELECT g, 1 + g % 2, 'path-' || g FROM generate_series(11, 30) g"})
	var writers errgroup.Group
	var isStopped atomic.Bool
	var lastNoteID, transferCount atomic.Int64
	startWriter := func(dsn domain.DSN, write func(*pgx.Conn) error) {
		conn := pgtest.Connect(t, dsn)
		writers.Go(func() error {
			for !isStopped.Load() {
				if err := write(conn); pg.HasCode(err, pgerrcode.SerializationFailure) {
					time.Sleep(5 * time.Millisecond)
				} else if err != nil {
					isStopped.Store(true)
					return err
				}
			}
			return nil
		})
	}
	insertNote := func(conn *pgx.Conn, projectID int) error {
		_, err := conn.Exec(t.Context(), "INSERT INTO notes VALUES ($1, $2)", lastNoteID.Add(1), projectID)
		return err
	}
	for range 2 {
		startWriter(f.GetAppDSN(source), func(conn *pgx.Conn) error {
			// One project arrives and one departs, so each tenant keeps ten.
			_, err := conn.Exec(t.Context(), `UPDATE projects SET organization_id = 3 - organization_id
				WHERE id IN (SELECT id FROM projects WHERE id IN ($1::bigint, $1::bigint + 1) ORDER BY id FOR NO KEY UPDATE)`, 11+2*rand.IntN(10))
			transferCount.Add(1)
			time.Sleep(5 * time.Millisecond)
			return err
		})
		startWriter(f.GetAppDSN(source), func(conn *pgx.Conn) error {
			time.Sleep(10 * time.Millisecond)
			return insertNote(conn, 11+rand.IntN(20))
		})
	}
	for _, isolation := range []pgx.TxIsoLevel{pgx.ReadCommitted, pgx.RepeatableRead} {
		startWriter(f.GetAppDSN(source), func(conn *pgx.Conn) error {
			return pgx.BeginTxFunc(t.Context(), conn, pgx.TxOptions{IsoLevel: isolation}, func(transaction pgx.Tx) error {
				var projectID int
				err := transaction.QueryRow(t.Context(), "SELECT id FROM projects WHERE organization_id = 2 ORDER BY random() LIMIT 1").Scan(&projectID)
				if err != nil {
					return err
				}
				// The first writes before its project can arrive, and the second afterwards, under its old snapshot.
				if isolation == pgx.ReadCommitted {
					defer time.Sleep(700 * time.Millisecond)
				} else {
					time.Sleep(500 * time.Millisecond)
				}
				return insertNote(conn, projectID)
			})
		})
	}
	f.startReadyMove()
	expectedCount := transferCount.Load() + 100
	f.WaitUntil(func(context.Context) error {
		if count := transferCount.Load(); count < expectedCount && !isStopped.Load() {
			return fmt.Errorf("%d transfers, expected %d", count, expectedCount)
		}
		return nil
	})
	start := time.Now()
	move := f.finishMove()
	t.Logf("cutover after %v in attempt %d", time.Since(start), len(move.GetAttempts()))
	isStopped.Store(true)
	require.NoError(t, writers.Wait())
	f.requireCopied(tenantProjects, "SELECT notes.* FROM notes JOIN projects ON projects.id = project_id WHERE organization_id = 1")
	f.requireRows(target, "SELECT count(*) FROM notes WHERE project_id NOT IN (SELECT id FROM projects WHERE organization_id = 1)", "(0)")
}

func TestTransferWaitsOnlyForTransactionsThatCanMissIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema:     "CREATE TABLE groups (id bigint PRIMARY KEY, organization_id bigint, parent_id bigint REFERENCES groups ON DELETE CASCADE); CREATE INDEX ON groups (parent_id)",
		rules:      "  groups: {any_of: [{column: organization_id}, {parent: {column: parent_id, table: groups}}]}\n",
		sourceRows: "INSERT INTO projects VALUES (4, 2, 'd'), (5, 2, 'e'); INSERT INTO groups VALUES (1, 1, NULL), (2, NULL, 1), (3, 2, NULL), (4, NULL, 3), (5, NULL, 4)",
	})
	f.startReadyMove()
	f.waitForCondition(target, hasUsableSlotSQL)
	unrelated := []*pgx.Conn{f.openSession(source, "BEGIN; SELECT FROM notes"), f.openSession(source, "BEGIN; UPDATE projects SET counter = 1 WHERE id = 5")}
	childWriter := f.openSession(source, "BEGIN; INSERT INTO notes VALUES (1, 3)")
	f.execSQL(source, "UPDATE projects SET organization_id = 1 WHERE id = 3")
	f.waitForRound()
	f.requestCutover()
	require.Contains(t, f.waitForReason(fmt.Sprintf("pid %d ", childWriter.PgConn().PID())).GetWaitingFor(), "pg_terminate_backend")
	// These begin after the arrival's wait. They precede a departure, which needs none, and one cascades through a tree.
	unrelated = append(unrelated, f.openSession(source, "BEGIN; INSERT INTO notes VALUES (2, 4)"), f.openSession(source, "BEGIN; DELETE FROM groups WHERE id = 3"))
	f.execSQL(source, "UPDATE projects SET organization_id = 2 WHERE id = 2")
	f.waitForRound()
	f.execInSession(childWriter, "COMMIT")
	f.waitForCutover()
	for _, session := range unrelated {
		f.execInSession(session, "COMMIT")
	}
	f.requireRows(target, allNotes, "(1,3)")
	f.requireCopied(tenantProjects, "SELECT * FROM groups")
}

// newReactionsApplication has two levels of descendants, so that notes are both children and parents.
func newReactionsApplication(sourceRows string) application {
	return application{
		schema:     "CREATE TABLE reactions (id bigint PRIMARY KEY, note_id bigint NOT NULL REFERENCES notes); CREATE INDEX ON reactions (note_id)",
		rules:      "  reactions: {parent: {column: note_id, table: notes}}\n",
		sourceRows: sourceRows,
	}
}

// The writer that an arrival waits for adds a parent to the subtree, whose own child is written by a later transaction.
func TestArrivalWaitsForTheWritersOfParentsThatItFindsLate(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newReactionsApplication("INSERT INTO projects VALUES (4, 2, 'd'); INSERT INTO notes VALUES (1, 4)"))
	f.startReadyMove()
	noteWriter := f.openSession(source, "BEGIN; UPDATE notes SET project_id = 3 WHERE id = 1")
	f.execSQL(source, "UPDATE projects SET organization_id = 1 WHERE id = 3")
	f.requestCutover()
	f.waitForReason(fmt.Sprintf("pid %d ", noteWriter.PgConn().PID()))
	reactionWriter := f.openSession(source, "BEGIN; INSERT INTO reactions VALUES (1, 1)")
	f.execInSession(noteWriter, "COMMIT")
	f.waitForReason(fmt.Sprintf("pid %d ", reactionWriter.PgConn().PID()))
	f.execInSession(reactionWriter, "COMMIT")
	f.waitForCutover()
	f.requireRows(target, "SELECT * FROM reactions", "(1,1)")
}

func TestParentThatLeavesADepartedSubtreeKeepsItsChildren(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newReactionsApplication("INSERT INTO notes VALUES (1, 2); INSERT INTO reactions VALUES (1, 1)"))
	f.startReadyMove()
	noteWriter := f.openSession(source, "BEGIN; UPDATE notes SET project_id = 1 WHERE id = 1")
	f.execSQL(source, "UPDATE projects SET organization_id = 2 WHERE id = 2")
	f.waitForCondition(target, "NOT EXISTS (SELECT FROM reactions)")
	// The fence attributes this reaction to tenant 2.
	reactionWriter := f.openSession(source, "BEGIN; INSERT INTO reactions VALUES (2, 1)")
	f.execInSession(noteWriter, "COMMIT")
	f.waitForCondition(target, "EXISTS (SELECT FROM reactions)")
	// Only the run that has seen the departure knows that the note has arrived.
	f.waitForRound()
	f.Restart(moverName)
	f.requestCutover()
	f.waitForReason(fmt.Sprintf("pid %d ", reactionWriter.PgConn().PID()))
	f.execInSession(reactionWriter, "COMMIT")
	f.waitForCutover()
	f.requireRows(target, "SELECT * FROM reactions", "(1,1)", "(2,1)")
}

func TestCopyWaitsForTheWritersThatHaveMissedAnUnloggedTransfer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	// The slot of an earlier move exists, so that its creation waits for no transaction.
	f.MustRun("move", "start", "2", "--to", "cell-2", "--cutover", "manual")
	f.WaitForPhase("2", cellshiftv1.Phase_PHASE_READY)
	f.execSQL(source, "INSERT INTO organizations VALUES (3); INSERT INTO projects VALUES (4, 3, 'd')")
	transfer := f.openSession(source, "BEGIN; UPDATE projects SET organization_id = 1 WHERE id = 4")
	f.startMove()
	f.waitForReason(fmt.Sprintf("pid %d ", transfer.PgConn().PID()))
	noteWriter := f.openSession(source, "BEGIN; INSERT INTO notes VALUES (1, 4)")
	f.execInSession(transfer, "COMMIT")
	f.waitForMove(func(move *cellshiftv1.Move) bool {
		return move.GetPhase() == cellshiftv1.Phase_PHASE_READY || strings.Contains(move.GetWaitingFor(), fmt.Sprintf("pid %d ", noteWriter.PgConn().PID()))
	})
	f.execInSession(noteWriter, "COMMIT")
	f.finishMove()
	f.requireRows(target, allNotes, "(1,4)")
}

// The tenant updates a task, loses its board when the neighbour inserts the board's project, and the neighbour then takes the task
// elsewhere without a message. Only the target's old rows show that the task's steps were the tenant's.
func TestFinalRoundDeletesASubtreeThatFallsToAnotherTenant(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: `CREATE TABLE boards (id bigint PRIMARY KEY, project_id bigint, organization_id bigint); CREATE INDEX ON boards (project_id);
			CREATE TABLE tasks (id bigint PRIMARY KEY, board_id bigint REFERENCES boards, title text); CREATE INDEX ON tasks (board_id);
			CREATE TABLE steps (id bigint PRIMARY KEY, task_id bigint REFERENCES tasks); CREATE INDEX ON steps (task_id)`,
		rules: `  boards: {any_of: [{parent: {column: project_id, table: projects}}, {column: organization_id}]}
  tasks: {parent: {column: board_id, table: boards}}
  steps: {parent: {column: task_id, table: tasks}}
`,
		sourceRows: "INSERT INTO boards VALUES (1, 50, 1), (2, 3, 2), (3, 1, 1); INSERT INTO tasks VALUES (1, 1), (3, 3); INSERT INTO steps VALUES (1, 1), (3, 3)",
	})
	f.startReadyMove()
	f.ArmFailpoint(moverName, "cutover/before-freeze", "stop")
	f.ArmFailpoint(moverName, "subtree/before-listing", "sleep=200ms") // Concurrent writes would delete the task first.
	f.requestCutover()
	f.WaitForSuspension(moverName)
	f.execSQL(source, "UPDATE tasks SET title = 'new' WHERE id = 1; INSERT INTO projects VALUES (50, 2, 'taken'); UPDATE tasks SET board_id = 2 WHERE id = 1")
	f.Resume(moverName)
	f.waitForCutover()
	for _, table := range []string{"boards", "tasks", "steps"} {
		f.requireRows(target, "SELECT id FROM "+table, "(3)")
	}
}
