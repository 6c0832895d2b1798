package fieldfailures

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestConcurrentPlansAllFindTheCollision(t *testing.T) {
	t.Parallel()
	f := newFixture(t, exclusiveApplication)
	f.execSQL(target, "INSERT INTO users VALUES (3, 'stranger')")
	var plans sync.WaitGroup
	for range 4 {
		plans.Go(func() {
			for range 5 {
				result := f.Run("move", "plan", "1", "--to", "cell-2")
				assert.Contains(t, result.Stdout+result.Stderr, "users_pkey")
			}
		})
	}
	plans.Wait()
	f.requireRows(source, assignmentRows)
}

func TestAbortKeepsAdoptedRowsThatReferenceEachOther(t *testing.T) {
	t.Parallel()
	f := newFixture(t, exclusiveApplication)
	// User 2 references user 3. User 11 comes to reference user 1, which the target lacks.
	f.execSQL(source, "INSERT INTO users VALUES (10, 'jo', 2), (11, 'kit', NULL), (12, 'lee', 11); INSERT INTO memberships VALUES (12, 1, 12)")
	f.execSQL(target, "INSERT INTO users VALUES (3, 'cy', NULL), (2, 'bob', 3), (10, 'jo', 2), (11, 'kit', NULL), (12, 'lee', 11)")
	f.startReadyMove()
	f.execSQL(source, "UPDATE users SET manager_id = 1 WHERE id = 11")
	f.waitForRound()
	f.runMoveCommand("abort")
	f.requireRows(target, "SELECT id, manager_id FROM users", "(3,)", "(2,3)", "(10,2)", "(11,)", "(12,11)", "(900,)")
	f.requireRows(target, assignmentRows)
}

func TestAbortedReturnKeepsOnlyAdoptedRows(t *testing.T) {
	t.Parallel()
	f := newFixture(t, exclusiveApplication)
	f.execSQL(target, "INSERT INTO avatars VALUES (1, 'a')")
	f.runMoveCommand("start", "--to", "cell-2", "--wait")
	f.runMoveCommand("revert")
	f.runMoveCommand("purge")
	f.requireRows(target, "TABLE avatars")

	// The tenant has lived on the target. Avatar 1 was adopted then, and avatar 7 is adopted now.
	f.ExecOnCells("INSERT INTO avatars VALUES (7, 'g')")
	f.execSQL(source, "INSERT INTO tokens VALUES (7, 1, 'ann-2', 7)")
	targetRows := f.listApplicationRows(target)
	f.startReadyMove()
	f.runMoveCommand("abort")
	require.Equal(t, targetRows, f.listApplicationRows(target))
	f.execSQL(target, "UPDATE avatars SET image = 'h'")
}

func TestNeighbourCanUseAPurgedKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: `CREATE TABLE tags (name text PRIMARY KEY, color text);
			CREATE TABLE taggings (organization_id bigint NOT NULL, tag text REFERENCES tags ON UPDATE CASCADE, PRIMARY KEY (tag, organization_id))`,
		rules:      "  tags: shared\n",
		sourceRows: "INSERT INTO tags VALUES ('go'), ('sql'), ('c'), ('postgres'); INSERT INTO taggings VALUES (1, 'go'), (1, 'sql'), (1, 'c'), (2, 'postgres')",
	})
	f.runMoveCommand("start", "--to", "cell-2", "--wait")
	f.runMoveCommand("purge")

	neighbour := pgtest.Connect(t, f.GetTenantDSN(1, "2"))
	f.execInSession(neighbour, "INSERT INTO tags VALUES ('go', 'blue') ON CONFLICT DO NOTHING")
	f.execInSession(neighbour, "INSERT INTO taggings VALUES (2, 'go'); UPDATE tags SET name = 'sql' WHERE name = 'postgres'")
	f.execSQL(source, "UPDATE tags SET color = 'red'")
	f.requireRows(source, "TABLE taggings", "(2,go)", "(2,sql)")

	// A connection that names no tenant can be a stale one of the moved tenant.
	f.requireRefusedSQL(source, "INSERT INTO tags VALUES ('c', 'green') ON CONFLICT (name) DO UPDATE SET color = 'green'")
	f.requireRows(target, "TABLE tags", "(go,)", "(sql,)", "(c,)")
	result := f.Run("move", "start", "1", "--to", "cell-1", "--wait")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "tags_pkey")
	f.requireRows(source, "TABLE tags", "(go,red)", "(sql,red)")
}

// A blocked move advises this change, which also reaches the moves that are under way.
func TestTableBecomesImmutableDuringAMove(t *testing.T) {
	t.Parallel()
	app := sharedApplication
	app.rules = "  users: {kind: shared, unreferenced: stay}\n  plans: reference\n"
	app.sourceRows += "; DELETE FROM memberships WHERE id = 5"
	f := newFixture(t, app)
	exclusiveFile, immutableFile := f.WriteTenancyFile("exclusive.yaml", baseTenancyFile+app.rules), f.WriteTenancyFile("immutable.yaml", baseTenancyFile+sharedApplication.rules)
	targetRows := f.listApplicationRows(target)

	f.startReadyMove()
	f.runMoveCommand("pause")
	f.MustRun("tenancy", "apply", immutableFile)
	f.runMoveCommand("abort")
	require.ElementsMatch(t, append(targetRows, "users (1,ann,)", "users (3,cy,4)", "users (4,di,)"), f.listApplicationRows(target))
	f.requireRows(target, assignmentRows)

	f.MustRun("tenancy", "apply", exclusiveFile)
	f.startReadyMove()
	f.runMoveCommand("pause")
	f.execSQL(source, "UPDATE users SET name = 'anne' WHERE id = 1")
	f.MustRun("tenancy", "apply", immutableFile)
	f.runMoveCommand("resume")
	f.finishMoveWithRepairs()
	f.requireRows(target, allUsers, "(1,anne)", "(2,bob)", "(3,cy)", "(4,di)")
}

func TestRowsThatAProcedureCreatesTravel(t *testing.T) {
	t.Parallel()
	app := exclusiveApplication
	app.schema += `; CREATE PROCEDURE add_users(first_id int) LANGUAGE plpgsql AS
		'BEGIN INSERT INTO users VALUES (first_id); COMMIT; INSERT INTO users VALUES (first_id + 1); END'`
	f := newFixture(t, app)
	f.startReadyMove()
	f.execThroughRouter("CALL add_users(20)")
	f.execInSession(pgtest.Connect(t, f.GetTenantDSN(1, "2")), "CALL add_users(30)")
	f.finishMove()
	f.requireRows(target, "SELECT id FROM users WHERE id BETWEEN 20 AND 40", "(20)", "(21)")
}
