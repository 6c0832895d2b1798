package global

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestReinsertionWaitsForEveryReplica(t *testing.T) {
	t.Parallel()
	const deleteSQL, insertSQL = "DELETE FROM handles", "INSERT INTO handles VALUES (2, 'ANN')"
	for name, statements := range map[string][2]string{
		"in a later transaction":      {"", insertSQL},
		"in the deleting transaction": {"", deleteSQL + "; " + insertSQL},
		"with an earlier snapshot":    {"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", insertSQL},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, `CREATE EXTENSION citext; CREATE TABLE handles (id int PRIMARY KEY, name citext UNIQUE);
				CREATE TABLE mentions (org int, name citext REFERENCES handles (name) ON DELETE CASCADE)`, "  handles: global\n")
			f.install()
			stop := f.startReplication()
			f.home.execSQL("INSERT INTO handles VALUES (1, 'ann')")
			f.waitUntilCurrent()
			f.replica.execSQL("INSERT INTO mentions VALUES (1, 'ann')")
			stop()

			conn := pgtest.Connect(t, f.home.AppDSN)
			_, err := conn.Exec(t.Context(), statements[0])
			require.NoError(t, err)
			if statements[1] == insertSQL {
				f.home.execSQL(deleteSQL)
			}
			_, err = conn.Exec(t.Context(), statements[1])
			require.True(t, pg.HasCode(err, pgerrcode.SerializationFailure), err)
			pg.Close(conn)
			f.home.execSQL("INSERT INTO handles VALUES (3, 'bob'); DELETE FROM handles WHERE id = 3")

			f.startReplication()
			f.waitUntilCurrent()
			f.home.execSQL(statements[1])
			f.replica.execSQL("INSERT INTO mentions VALUES (1, 'Ann')")
			f.waitUntilCurrent()
			require.Equal(t, "Ann", f.replica.queryText("SELECT string_agg(name, ' ') FROM mentions"))
		})
	}
}

func TestRemovedReplicaDelaysNoReinsertion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.install()
	admin := pgtest.Connect(t, f.home.AdminDSN)
	require.NoError(t, SetReplicas(t.Context(), admin, []domain.CellName{"home", "replica"}))
	f.home.execSQL("INSERT INTO users VALUES (1); DELETE FROM users")
	f.pruneLog(DefaultRetention.TombstoneAge)
	const retainedSQL = "SELECT (SELECT count(old_row) FROM cellshift.global_change) + (SELECT count(*) FROM cellshift.global_deleted_key)"
	require.Equal(t, 2, pgtest.QueryValue[int](t, f.home.AdminDSN, retainedSQL))
	require.NoError(t, SetReplicas(t.Context(), admin, []domain.CellName{"home"}))
	f.home.execSQL("INSERT INTO users VALUES (1)")
	f.pruneLog(DefaultRetention.TombstoneAge)
	require.Zero(t, pgtest.QueryValue[int](t, f.home.AdminDSN, retainedSQL))
}

func TestDeletionsOfOneBatchFireTriggersInOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `ALTER TABLE users ADD successor_id int, ADD tags text[]; CREATE TABLE farewells (org int, number serial, name text, tags text[]);
		CREATE FUNCTION merge_user() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO farewells (org, name, tags) VALUES (1, OLD.name, OLD.tags);
			UPDATE members SET user_id = OLD.successor_id WHERE user_id = OLD.id; RETURN OLD; END';
		CREATE TRIGGER merge_user BEFORE DELETE ON users FOR EACH ROW EXECUTE FUNCTION merge_user()`, "")
	f.install()
	stop := f.startReplication()
	f.home.execSQL("INSERT INTO users VALUES (3), (4)")
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO members (org, user_id) VALUES (1, 4)")
	stop()
	f.home.execSQL(`INSERT INTO users VALUES (1), (2); UPDATE users SET successor_id = id - 1, name = (ARRAY['', E'a "b",\\ (c) {d}', 'NULL'])[id - 1], tags = ARRAY['"', NULL, ')'];
		DELETE FROM users WHERE id = 4; DELETE FROM users WHERE id = 3; DELETE FROM users WHERE id = 2`)
	f.startReplication()
	f.requireReplicated()
	require.Equal(t, "1", f.replica.queryText("SELECT string_agg(user_id::text, ' ') FROM members"))
	const farewellsSQL = "SELECT string_agg((name, tags)::text, ' ' ORDER BY number) FROM farewells"
	require.Equal(t, f.home.queryText(farewellsSQL), f.replica.queryText(farewellsSQL))
}

func TestDeletionThatATriggerSkipsIsAConflict(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE FUNCTION has_members(int) RETURNS boolean RETURN EXISTS (SELECT FROM members WHERE user_id = $1);
		CREATE FUNCTION keep_user() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN NOT has_members(OLD.id) THEN OLD END; END';
		CREATE TRIGGER keep_user BEFORE DELETE ON users FOR EACH ROW EXECUTE FUNCTION keep_user()`, "")
	f.install()
	f.startReplication()
	f.home.execSQL("INSERT INTO users VALUES (1)")
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO members (org, user_id) VALUES (1, 1)")
	f.home.execSQL("DELETE FROM users")
	f.waitForError("skips the deletion of rows that the home has deleted")
	f.replica.execSQL("DELETE FROM members")
	f.requireReplicated()
}

func TestRemedyForARefusingTriggerWorks(t *testing.T) {
	t.Parallel()
	const triggerSQL = "CREATE OR REPLACE TRIGGER keep_task BEFORE DELETE ON tasks FOR EACH ROW "
	f := newFixture(t, `CREATE FUNCTION keep_task() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''refused''; END';`+triggerSQL+"EXECUTE FUNCTION keep_task()", "")
	f.install()
	f.startReplication()
	f.home.execSQL("INSERT INTO users VALUES (1)")
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO members VALUES (1, 1, 1); INSERT INTO tasks VALUES (1, 1)")
	require.ErrorContains(t, f.home.trySQL("DELETE FROM users"), "trigger keep_task on public.tasks could keep them")
	for _, cell := range []testCell{f.home, f.replica} {
		cell.execSQL(triggerSQL + "WHEN (current_setting('cellshift.deletes_global_rows', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION keep_task()")
	}
	f.home.execSQL("DELETE FROM users")
	f.requireReplicated()
	require.Equal(t, "0", f.replica.queryText("SELECT count(*)::text FROM tasks"))
}

func TestJoiningCellLosesOnlyTheRowThatTheHomeHasDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "INSERT INTO users VALUES (1, 'ann'), (2, current_database()); INSERT INTO members (org, user_id) VALUES (1, 1), (1, 2)", "")
	f.install()
	f.home.execSQL("DELETE FROM users")
	require.ErrorContains(t, FindConflicts(t.Context(), f.openMember(f.home), []Member{f.openMember(f.replica)}, true), "keys that the home has deleted")
	f.startReplication()
	f.waitForError("keys that the home has deleted; insert them on the home, or delete them on that cell; found 1, such as (2)")
	f.home.execSQL("INSERT INTO users VALUES (2, " + pg.QuoteLiteral(f.replica.queryText("SELECT email FROM users WHERE id = 2")) + ")")
	f.requireReplicated()
	require.Equal(t, "2", f.replica.queryText("SELECT string_agg(user_id::text, ' ') FROM members"))
}

func TestDeletionThatTheHomeRepeatsAfterLosingItSparesTheNewRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.install()
	stop := f.startReplication()
	f.home.execSQL("INSERT INTO users VALUES (1, 'old')")
	f.waitUntilCurrent()
	f.home.execSQL("DELETE FROM users; INSERT INTO users VALUES (1, 'new')")
	f.replica.execSQL("INSERT INTO members (org, user_id) VALUES (1, 1)")
	f.waitUntilCurrent()
	stop()
	t.Log("the home returns to its state before that transaction")
	pgtest.Exec(t, f.home.AdminDSN, `UPDATE users SET email = 'old'; DELETE FROM cellshift.global_change WHERE transaction_id > (SELECT min(transaction_id) FROM cellshift.global_change)`)
	f.home.execSQL("DELETE FROM users")
	f.startReplication()
	f.requireReplicated()
	require.Equal(t, "new", f.replica.queryText("SELECT email FROM members JOIN users ON users.id = user_id"))
}

func TestDeletionInTheTransactionThatRenamesItsKey(t *testing.T) {
	t.Parallel()
	const (
		renameSQL = "ALTER TABLE users RENAME id TO number;"
		deleteSQL = "DELETE FROM users WHERE email = 'deleted';"
	)
	for _, sql := range []string{renameSQL + deleteSQL, deleteSQL + renameSQL} {
		t.Run(sql, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "INSERT INTO users VALUES (1, 'deleted'), (2, 'kept'); INSERT INTO members VALUES (1, 1, 1), (2, 1, 2)", "")
			f.install()
			f.startReplication()
			f.waitUntilCurrent()
			f.home.execSQL(sql)
			f.replica.execSQL(renameSQL)
			f.install()
			f.waitUntilCurrent()
			require.Equal(t, "{2} {2}", f.replica.queryText("SELECT concat(ARRAY(SELECT number FROM users), ' ', ARRAY(SELECT user_id FROM members))"))
		})
	}
}
