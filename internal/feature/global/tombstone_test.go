package global

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

const reusedKeyMessage = "has the key of a deleted row"

// releaseKeys waits until every replica has reported its deletions.
func (f *fixture) releaseKeys(tableName string) {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		return pgtest.QueryValue[int](f.t, f.home.AdminDSN, "SELECT cellshift.release_global_keys($1::text::regclass)", tableName) == 0
	}, testTimeout, 20*time.Millisecond)
}

// forgetDeletedKeys lets a test write a log with a reused key, as an earlier release did, or as a replica sees it after a restore.
func (f *fixture) forgetDeletedKeys() {
	pgtest.Exec(f.t, f.home.AdminDSN, "DELETE FROM cellshift.global_deleted_key")
}

func TestDeletedKeyIsReservedUntilItIsReleased(t *testing.T) {
	t.Parallel()
	const deleteSQL, insertSQL = "DELETE FROM handles", "INSERT INTO handles VALUES (2, 'ANN')"
	f := newFixture(t, `CREATE EXTENSION citext; CREATE TABLE handles (id int PRIMARY KEY, name citext UNIQUE);
		CREATE TABLE mentions (org int, name citext REFERENCES handles (name) ON DELETE CASCADE)`, "  handles: global\n")
	f.install()
	stop := f.startReplication()
	f.home.execSQL("INSERT INTO handles VALUES (1, 'ann')")
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO mentions VALUES (1, 'ann')")
	stop()

	requireRefusal(t, f.home.trySQL(deleteSQL+"; "+insertSQL), reusedKeyMessage)
	earlierSnapshot := pgtest.Connect(t, f.home.AppDSN)
	_, err := earlierSnapshot.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	require.NoError(t, err)
	f.home.execSQL(deleteSQL)
	_, err = earlierSnapshot.Exec(t.Context(), insertSQL)
	require.True(t, pg.HasCode(err, pgerrcode.SerializationFailure), err)
	pg.Close(earlierSnapshot)
	requireRefusal(t, f.home.trySQL("BEGIN ISOLATION LEVEL REPEATABLE READ;"+insertSQL), reusedKeyMessage)
	require.Equal(t, 1, pgtest.QueryValue[int](t, f.home.AdminDSN, "SELECT cellshift.release_global_keys('handles')"), "the replica lacks the deletion")

	f.startReplication()
	f.waitUntilCurrent()
	f.pruneLog(DefaultRetention.TombstoneAge)
	requireRefusal(t, f.home.trySQL(insertSQL), reusedKeyMessage)
	f.releaseKeys("handles")
	f.home.execSQL(insertSQL)
	f.replica.execSQL("INSERT INTO mentions VALUES (1, 'Ann')")
	f.waitUntilCurrent()
	require.Equal(t, "Ann", f.replica.queryText("SELECT string_agg(name, ' ') FROM mentions"))
}

func TestDeletedKeyIsReservedBeforeTheReplicasFirstReport(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Standbys: 1})
	f := newFixtureOn(t, pgtest.NewDatabase(t), server.NewDatabase(t), "", "")
	f.install()
	standby := server.ListStandbys()[0]
	require.NoError(t, standby.Stop(t.Context()))
	f.startReplication()
	for _, sql := range []string{"INSERT INTO users VALUES (1)", "DELETE FROM users"} {
		f.home.execSQL(sql)
		f.requireReplicated()
	}
	require.Equal(t, 1, pgtest.QueryValue[int](t, f.home.AdminDSN, "SELECT cellshift.release_global_keys('users')"), "the standby lacks the deletion")

	require.NoError(t, standby.Start(t.Context()))
	f.releaseKeys("users")
}

func TestDeletedKeyReservesNoOtherValue(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `ALTER TABLE users ADD number int UNIQUE; CREATE TABLE flags (bits bit(2) PRIMARY KEY);
		CREATE TABLE labels (org int, number int REFERENCES users (number) ON DELETE CASCADE, bits bit(2) REFERENCES flags ON DELETE CASCADE)`, "  flags: global\n")
	f.install()
	f.home.execSQL(`INSERT INTO users (id, number) VALUES (1, 2); DELETE FROM users; INSERT INTO users (id, number) VALUES (2, 1);
		INSERT INTO flags VALUES ('01'); DELETE FROM flags; INSERT INTO flags VALUES ('10')`)
	requireRefusal(t, f.home.trySQL("INSERT INTO flags VALUES ('01')"), reusedKeyMessage)
}

func TestDeletedKeyOutlastsItsTombstoneOnlyWhileAReplicaLacksIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.install()
	admin := pgtest.Connect(t, f.home.AdminDSN)
	require.NoError(t, fence.AddKnownCells(t.Context(), admin, []domain.CellName{"home", "replica"}))
	f.home.execSQL("INSERT INTO users VALUES (1); DELETE FROM users")
	f.pruneLog(DefaultRetention.TombstoneAge)
	const oldRowCountSQL = "SELECT count(old_row) FROM cellshift.global_change"
	require.Equal(t, 1, pgtest.QueryValue[int](t, f.home.AdminDSN, oldRowCountSQL))
	require.NoError(t, fence.DeleteKnownCell(t.Context(), admin, "replica"))
	f.pruneLog(DefaultRetention.TombstoneAge)
	require.Zero(t, pgtest.QueryValue[int](t, f.home.AdminDSN, oldRowCountSQL))

	require.NoError(t, fence.AddKnownCells(t.Context(), admin, []domain.CellName{"home", "replica"}))
	f.pruneLog(0)
	requireRefusal(t, f.home.trySQL("INSERT INTO users VALUES (1)"), reusedKeyMessage)
	require.NoError(t, fence.DeleteKnownCell(t.Context(), admin, "replica"))
	f.pruneLog(0)
	f.home.execSQL("INSERT INTO users VALUES (1)")
}

func TestDeletionsOfOneBatchFireTriggersInOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `ALTER TABLE users ADD successor_id int, ADD tags text[]; CREATE TABLE farewells (number serial, name text, tags text[]);
		CREATE FUNCTION merge_user() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO farewells (name, tags) VALUES (OLD.name, OLD.tags);
			UPDATE visits SET user_id = OLD.successor_id WHERE user_id = OLD.id; RETURN OLD; END';
		CREATE TRIGGER merge_user BEFORE DELETE ON users FOR EACH ROW EXECUTE FUNCTION merge_user();
		CREATE TABLE visits (user_id int REFERENCES users ON DELETE CASCADE)`, "  farewells: local\n  visits: local\n")
	f.install()
	stop := f.startReplication()
	f.home.execSQL("INSERT INTO users VALUES (3), (4)")
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO visits VALUES (4)")
	stop()
	f.home.execSQL(`INSERT INTO users VALUES (1), (2); UPDATE users SET successor_id = id - 1, name = (ARRAY['', E'a "b",\\ (c) {d}', 'NULL'])[id - 1], tags = ARRAY['"', NULL, ')'];
		DELETE FROM users WHERE id = 4; DELETE FROM users WHERE id = 3; DELETE FROM users WHERE id = 2`)
	f.startReplication()
	f.requireReplicated()
	require.Equal(t, "1", f.replica.queryText("SELECT string_agg(user_id::text, ' ') FROM visits"))
	const farewellsSQL = "SELECT string_agg((name, tags)::text, ' ' ORDER BY number) FROM farewells"
	require.Equal(t, f.home.queryText(farewellsSQL), f.replica.queryText(farewellsSQL))
}

func TestDeletionThatATriggerSkipsIsAConflict(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE holds (user_id int); CREATE FUNCTION has_hold(int) RETURNS boolean RETURN EXISTS (SELECT FROM holds WHERE user_id = $1);
		CREATE FUNCTION keep_user() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN NOT has_hold(OLD.id) THEN OLD END; END';
		CREATE TRIGGER keep_user BEFORE DELETE ON users FOR EACH ROW EXECUTE FUNCTION keep_user()`, "  holds: local\n")
	f.install()
	f.startReplication()
	f.home.execSQL("INSERT INTO users VALUES (1)")
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO holds VALUES (1)")
	f.home.execSQL("DELETE FROM users")
	f.waitForError("skips the deletion of rows that the home has deleted")
	f.replica.execSQL("DELETE FROM holds")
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
	stop := f.startReplication()
	f.waitForError("keys that the home has deleted; insert them on the home, or delete them on that cell; found 1, such as (2)")
	stop()
	require.NoError(t, fence.DeleteKnownCell(t.Context(), pgtest.Connect(t, f.home.AdminDSN), "replica"), "the release waits for a known cell")
	f.releaseKeys("users")
	f.home.execSQL("INSERT INTO users VALUES (2, " + pg.QuoteLiteral(f.replica.queryText("SELECT email FROM users WHERE id = 2")) + ")")
	f.startReplication()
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
	f.home.execSQL("DELETE FROM users")
	f.releaseKeys("users")
	f.home.execSQL("INSERT INTO users VALUES (1, 'new')")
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
