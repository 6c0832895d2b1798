package fieldfailures

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const allUsers = "SELECT id, name FROM users"

// The tenant references users 1 to 3, and user 4 through user 3. The target has user 2 already.
var sharedApplication = application{
	schema: `CREATE TABLE plans (id int PRIMARY KEY); INSERT INTO plans VALUES (1);
		CREATE TABLE users (id int PRIMARY KEY, name text UNIQUE, manager_id int REFERENCES users ON DELETE SET NULL);
		CREATE TABLE memberships (id int PRIMARY KEY, organization_id bigint NOT NULL, user_id int NOT NULL REFERENCES users ON DELETE CASCADE, plan_id int REFERENCES plans ON DELETE CASCADE)`,
	rules: "  users: {kind: shared, immutable: true, copy: referenced}\n  plans: reference\n",
	sourceRows: `INSERT INTO users VALUES (1, 'ann', NULL), (2, 'bob', NULL), (3, 'cy', 4), (4, 'di', NULL), (5, 'ed', NULL), (6, 'flo', NULL);
		INSERT INTO memberships VALUES (1, 1, 1, 1), (2, 1, 2, 1), (3, 1, 3, NULL), (4, 2, 5, 1), (5, 2, 1, 1)`,
	targetRows: "INSERT INTO users VALUES (2, 'bob', NULL)",
}

// writeWithoutFence runs sql on the source in a mover's session.
func (f *fixture) writeWithoutFence(sql string) {
	f.t.Helper()
	conn := pgtest.Connect(f.t, f.GetAdminDSN(source))
	require.NoError(f.t, fence.EnableMoverSession(f.t.Context(), conn))
	f.execInSession(conn, sql)
}

// rewriteImmutableRows changes the source's rows without the fence, and gives their tables new files, as DDL does. The job then restarts.
func (f *fixture) rewriteImmutableRows(sql string) {
	f.t.Helper()
	f.Kill(moverName)
	f.writeWithoutFence(sql)
	pgtest.Exec(f.t, f.GetAdminDSN(source), pgtest.QueryValue[string](f.t, f.GetAdminDSN(source),
		"SELECT 'VACUUM FULL ' || string_agg(quoted_name, ', ') FROM cellshift.fenced_table WHERE definition ? 'is_immutable'"))
	f.Restart(moverName)
}

func TestImmutableRowsAreCopiedAndStay(t *testing.T) {
	t.Parallel()
	f := newFixture(t, sharedApplication)
	f.startReadyMove()
	f.requireRows(target, allUsers, "(1,ann)", "(2,bob)", "(3,cy)", "(4,di)")
	f.execSQL(source, "DELETE FROM memberships WHERE user_id = 3")
	f.waitForRound()
	f.rewriteImmutableRows(`UPDATE users SET name = NULL WHERE id = 1; UPDATE users SET name = 'ann' WHERE id = 4; UPDATE users SET name = 'di', manager_id = 6 WHERE id = 1;
		UPDATE users SET name = 'bobby' WHERE id = 2; DELETE FROM users WHERE id = 3`)
	f.execSQL(source, "INSERT INTO users VALUES (7, 'cy', NULL); INSERT INTO memberships VALUES (7, 1, 7)")
	f.waitForRound()

	// The move never changes a row that the target had, and waits until the operator has.
	f.requestCutover()
	f.waitForReason("1 row with another name on cell cell-2, such as (id)=(2)")
	f.requireRows(target, allUsers+" WHERE id = 2", "(2,bob)")
	f.ArmFailpoint(moverName, "cutover/before-prepare", "stop")
	f.corruptTarget("UPDATE users SET name = 'bobby' WHERE id = 2")
	f.WaitForFailpoint("cutover/before-prepare")
	f.WaitForSuspension(moverName)
	f.execSQL(source, "INSERT INTO users VALUES (8, 'hal', NULL); INSERT INTO memberships VALUES (8, 1, 8)")
	f.Resume(moverName)
	f.waitForCutover()
	expected := []string{"(1,di,6)", "(2,bobby,)", "(4,ann,)", "(6,flo,)", "(7,cy,)", "(8,hal,)"}
	f.requireRows(target, "TABLE users", expected...)
	f.requireCopied("SELECT * FROM memberships WHERE organization_id = 1")

	// The purge also keeps a row that reverse replication has copied, which a neighbour may have read.
	f.execSQL(target, "INSERT INTO users VALUES (9, 'ida', NULL); INSERT INTO memberships VALUES (9, 1, 9)")
	expected = append(expected, "(9,ida,)")
	f.waitForCondition(source, "EXISTS (SELECT FROM users WHERE id = 9)")
	sourceUsers := f.listRows(source, allUsers)
	f.runMoveCommand("purge")
	f.requireRows(source, allUsers, sourceUsers...)
	f.requireRows(source, "SELECT id FROM memberships", "(4)", "(5)")
	f.requireRows(target, "TABLE users", expected...)
}

func TestAbortKeepsImmutableRows(t *testing.T) {
	t.Parallel()
	f := newFixture(t, sharedApplication)
	f.startReadyMove()
	f.execSQL(target, "INSERT INTO memberships VALUES (900, 9, 3, 1)")
	f.runMoveCommand("abort")
	f.requireRows(target, allUsers, "(1,ann)", "(2,bob)", "(3,cy)", "(4,di)")
	f.requireRows(target, "SELECT id FROM memberships", "(900)")

	// A second move must not bring back a value from the first, or delete the resident's rows.
	f.writeWithoutFence("UPDATE users SET name = 'anne' WHERE id = 1; DELETE FROM memberships WHERE user_id = 3; DELETE FROM users WHERE id = 3")
	f.startReadyMove()
	f.finishMove()
	f.requireRows(target, allUsers, "(1,anne)", "(2,bob)", "(3,cy)", "(4,di)")
	f.requireRows(target, "SELECT id FROM memberships", "(1)", "(2)", "(900)")
}

func TestMissingReferenceRowBlocksTheMove(t *testing.T) {
	t.Parallel()
	f := newFixture(t, sharedApplication)
	f.execSQL(source, "INSERT INTO plans VALUES (2), (3); UPDATE memberships SET plan_id = 2 WHERE id = 1")
	result := f.Run("move", "start", "1", "--to", "cell-2", "--wait")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "plans")

	f.execSQL(target, "INSERT INTO plans VALUES (2)")
	f.startReadyMove()
	f.execSQL(source, "UPDATE memberships SET plan_id = 3 WHERE id = 2")
	f.requestCutover()
	f.waitForReason("plans")
	f.execSQL(target, "INSERT INTO plans VALUES (3)")
	f.waitForPhase(cellshiftv1.Phase_PHASE_MOVED)
	f.requireCopied("SELECT * FROM memberships WHERE organization_id = 1")
}

func TestForeignKeyThatIsAddedDuringTheMoveGetsItsSharedRows(t *testing.T) {
	t.Parallel()
	f := newFixture(t, sharedApplication)
	f.ExecOnCells("ALTER TABLE projects ADD creator_id int")
	f.execSQL(source, "UPDATE projects SET creator_id = 6 WHERE id = 1")
	f.startReadyMove()
	f.ExecOnCells("ALTER TABLE projects ADD CONSTRAINT creator FOREIGN KEY (creator_id) REFERENCES users NOT VALID")
	f.execSQL(source, "ALTER TABLE projects VALIDATE CONSTRAINT creator")
	f.finishMove()
	f.requireRows(target, "SELECT name FROM users WHERE id = 6", "(flo)")
	f.execSQL(target, "ALTER TABLE projects VALIDATE CONSTRAINT creator")
}

func TestCascadeFromAReferenceRowOnTheTargetIsRepaired(t *testing.T) {
	t.Parallel()
	f := newFixture(t, sharedApplication)
	f.startReadyMove()
	f.suspendBeforeAttempt()
	f.execSQL(target, "DELETE FROM plans; INSERT INTO plans VALUES (1)")
	f.Resume(moverName)
	f.waitForPhase(cellshiftv1.Phase_PHASE_MOVED)
	f.requireCopied("SELECT * FROM memberships WHERE organization_id = 1", "SELECT * FROM users WHERE id < 5")
}

// The deletion of a reference row cascades to the copy's board, and from that to its column. No foreign key ties a card to the board, or a label to the column.
func TestChildrenOfAParentThatACascadeDeletesFromTheCopyStayTheTenants(t *testing.T) {
	t.Parallel()
	for name, endMove := range map[string]func(*fixture){
		"abort": func(f *fixture) {
			f.runMoveCommand("abort")
			f.waitForPhase(cellshiftv1.Phase_PHASE_ABORTED)
		},
		"cutover": func(f *fixture) {
			f.execSQL(source, "DELETE FROM cards; DELETE FROM labels; DELETE FROM plans")
			f.finishMoveWithRepairs()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, application{
				schema: `CREATE TABLE plans (id int PRIMARY KEY); INSERT INTO plans VALUES (1);
					CREATE TABLE boards (id int PRIMARY KEY, organization_id bigint NOT NULL, plan_id int REFERENCES plans ON DELETE CASCADE);
					CREATE TABLE board_columns (id int PRIMARY KEY, board_id int NOT NULL REFERENCES boards ON DELETE CASCADE);
					CREATE TABLE cards (id int PRIMARY KEY, board_id int); CREATE TABLE labels (id int PRIMARY KEY, column_id int)`,
				rules:      "  plans: reference\n  cards: {parent: {column: board_id, table: boards}}\n  board_columns: {parent: {column: board_id, table: boards}}\n  labels: {parent: {column: column_id, table: board_columns}}\n",
				sourceRows: "INSERT INTO boards VALUES (1, 1, 1); INSERT INTO board_columns VALUES (1, 1); INSERT INTO cards VALUES (1, 1); INSERT INTO labels VALUES (1, 1)",
			})
			f.startReadyMove()
			f.execSQL(target, "DELETE FROM plans")
			f.requireRefusedSQL(target, "INSERT INTO boards VALUES (1, 9)")
			endMove(f)
			f.requireRows(target, "TABLE cards UNION ALL TABLE labels")
		})
	}
}
