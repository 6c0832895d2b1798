package fieldfailures

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

// The snapshot precedes both edges, and only reads until the tenant has moved.
func TestRowThatLeavesAnArrivedParentKeepsItsChildrenAndWaitsForNoReader(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newReactionsApplication("INSERT INTO notes VALUES (1, 3); INSERT INTO reactions SELECT generate_series(1, 50), 1"))
	f.startReadyMove()
	reader := f.openSession(source, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM reactions")
	f.execSQL(source, "UPDATE projects SET organization_id = 1 WHERE id = 3; UPDATE notes SET project_id = 1 WHERE id = 1")
	f.finishMove()
	f.requireRows(target, "SELECT count(*) FROM reactions", "(50)")
	_, err := reader.Exec(t.Context(), "DELETE FROM reactions WHERE id = 1")
	requireRefusal(t, err)
}

// The key is a neighbour's at its own edge's end, and becomes the tenant's through an insertion, which has no wait.
func TestNeighboursKeyStaysPendingUntilTheTenantInsertsIt(t *testing.T) {
	t.Parallel()
	app := newReactionsApplication("INSERT INTO notes VALUES (1, 3); INSERT INTO reactions VALUES (1, 1)")
	app.schema += "; ALTER TABLE reactions DROP CONSTRAINT reactions_note_id_fkey"
	f := newFixture(t, app)
	f.startReadyMove()
	writer := f.openSession(source, "BEGIN; INSERT INTO reactions VALUES (2, 1)")
	f.execSQL(source, "DELETE FROM notes WHERE id = 1")
	f.waitForRound()
	f.waitForRound()
	f.execSQL(source, "INSERT INTO notes VALUES (1, 1)")
	f.requestCutover()
	f.waitForReason(fmt.Sprintf("pid %d ", writer.PgConn().PID()))
	f.execInSession(writer, "COMMIT")
	f.waitForCutover()
	f.requireRows(target, "SELECT * FROM reactions", "(1,1)", "(2,1)")
}

// The mover finds no row below the deleted key, because the only one is not committed.
func TestCutoverWaitsForAnUncommittedRowThatFallsBackToTheTenant(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newBoardsApplication("INSERT INTO projects VALUES (4, 2, 'd')"))
	f.startReadyMove()
	writer := f.openSession(source, "BEGIN; INSERT INTO boards VALUES (1, 4, 1, 'new')")
	f.execSQL(source, "DELETE FROM projects WHERE id = 4")
	f.requestCutover()
	f.waitForReason(fmt.Sprintf("pid %d ", writer.PgConn().PID()))
	f.execInSession(writer, "COMMIT")
	f.waitForCutover()
	f.requireRows(target, "SELECT * FROM boards", "(1,4,1,new)")
}

func newBoardsApplication(sourceRows string) application {
	return application{
		schema:     `CREATE TABLE boards (id bigint PRIMARY KEY, project_id bigint, organization_id bigint, title text); CREATE INDEX ON boards (project_id)`,
		rules:      "  boards: {any_of: [{parent: {column: project_id, table: projects}}, {column: organization_id}]}\n",
		sourceRows: sourceRows,
	}
}

// No key that changes is the tenant's on either cell. Board 1 falls back to the tenant, and board 2 leaves it.
func TestRowsFollowANeighboursParentThatTheyFallBackFrom(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newBoardsApplication("INSERT INTO projects VALUES (4, 2, 'd'), (6, 2, 'e'); INSERT INTO boards VALUES (1, 4, 1, 'old'), (2, 5, 1, 'old')"))
	f.startReadyMove()
	f.execSQL(source, "UPDATE projects SET id = 5 WHERE id = 6")
	f.waitForCondition(target, "NOT EXISTS (SELECT FROM boards)")
	writer := f.openSession(source, "BEGIN; UPDATE boards SET title = 'new' WHERE id = 1")
	f.execSQL(source, "DELETE FROM projects WHERE id = 4")
	f.requestCutover()
	f.waitForReason(fmt.Sprintf("pid %d ", writer.PgConn().PID()))
	f.execInSession(writer, "COMMIT")
	f.waitForCutover()
	f.requireRows(target, "SELECT * FROM boards", "(1,4,1,new)")
}

// The departed key is on neither cell, because its row is in a chunk in flight, together with a child that the new owner then deletes.
func TestKeyThatDepartsDuringItsOwnChunkLeavesNoChild(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: `CREATE FUNCTION wait_for_lock(id bigint) RETURNS boolean LANGUAGE plpgsql AS
				'BEGIN IF id >= 4000 THEN PERFORM pg_advisory_xact_lock_shared(id); END IF; RETURN true; END';
			CREATE TABLE labels (id bigint PRIMARY KEY CHECK (wait_for_lock(id)), organization_id bigint NOT NULL);
			CREATE TABLE groups (id bigint PRIMARY KEY CHECK (wait_for_lock(id)), organization_id bigint, parent_id bigint REFERENCES groups, body text);
			CREATE INDEX ON groups (parent_id); ALTER TABLE groups ALTER body SET STORAGE EXTERNAL`,
		rules: "  groups: {any_of: [{column: organization_id}, {parent: {column: parent_id, table: groups}}]}\n",
		sourceRows: `INSERT INTO groups SELECT g, 1, NULL, repeat('x', 300) FROM generate_series(1, 1000) g;
			INSERT INTO groups VALUES (3999, 1, NULL), (4000, NULL, 3999); ANALYZE groups; INSERT INTO labels VALUES (5000, 1)`,
	})
	blocker := f.openSession(target, "SELECT pg_advisory_lock(4000), pg_advisory_lock(5000)")
	f.startMove("--unthrottled", "--max-streams", "4")
	f.waitForCondition(target, "EXISTS (SELECT FROM pg_locks WHERE objid = 4000 AND NOT granted)")
	f.execSQL(source, "UPDATE groups SET organization_id = 2 WHERE id = 3999; COMMIT; DELETE FROM groups WHERE id = 4000")
	f.waitForRound()
	f.waitForRound()

	f.execInSession(blocker, "SELECT pg_advisory_unlock(4000)")
	f.waitForCondition(target, "SELECT bool_and(verified_signature <> '') FROM cellshift.chunk WHERE relation = 'public.groups'")
	f.execSQL(source, "DELETE FROM groups WHERE id = 3999; INSERT INTO groups VALUES (3999, 1, NULL)")
	f.waitForRound()
	f.execInSession(blocker, "SELECT pg_advisory_unlock(5000)")
	f.finishMove()
	f.requireRows(target, "SELECT id FROM groups WHERE id > 1000", "(3999)")
}

// A neighbour always has an open write of a descendant table, so each of the tenant's reparentings blocks the cutover.
func TestCutoverCommitsWhileTheTenantKeepsReparenting(t *testing.T) {
	t.Parallel()
	for name, prefix := range map[string]string{"first write": "", "after another write": "UPDATE organizations SET revision = revision + 1 WHERE id = 1;"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, newReactionsApplication("INSERT INTO notes VALUES (1, 1), (2, 1), (3, 3); INSERT INTO reactions VALUES (1, 1), (2, 2), (3, 3), (4, 3)"))
			f.startReadyMove()
			var writers errgroup.Group
			var isStopped atomic.Bool
			var earlyRefusalCount atomic.Int64
			startWriter := func(sql string) {
				conn := pgtest.Connect(t, f.GetAppDSN(source))
				writers.Go(func() error {
					for ; !isStopped.Load(); time.Sleep(5 * time.Millisecond) {
						start := time.Now()
						_, err := conn.Exec(t.Context(), sql)
						if err != nil && !pg.HasCode(err, pgerrcode.SerializationFailure) {
							return err
						}
						if serverError, _ := errors.AsType[*pgconn.PgError](err); time.Since(start) < 5*time.Second {
							if refusal, _ := fence.ParseRefusal(serverError); refusal.State == fence.StateFrozen {
								earlyRefusalCount.Add(1)
							}
						}
					}
					return nil
				})
			}
			for index := range 2 {
				startWriter(fmt.Sprintf("UPDATE reactions SET note_id = 3 WHERE id = %d; SELECT pg_sleep(%f)", 3+index, 0.3+0.11*float64(index)))
				startWriter(fmt.Sprintf("%s UPDATE notes SET project_id = 3 - project_id WHERE id = %d", prefix, 1+index))
			}
			f.waitForRound()
			f.finishMove()
			isStopped.Store(true)
			require.NoError(t, writers.Wait())
			f.requireCopied("SELECT * FROM notes WHERE id < 3", "SELECT * FROM reactions WHERE id < 3")
			if prefix == "" {
				require.Zero(t, earlyRefusalCount.Load())
			}
		})
	}
}
