package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

func TestDeclaredReferenceCannotRaceWithThePurge(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE pin (id int PRIMARY KEY, org_id bigint, note_id bigint, n int); INSERT INTO pin VALUES (1, 2, 100), (2, 2, 200)`,
		"references: [{from: pin, column: note_id, to: note}]")
	f.moveAway()
	_, err := fence.BeginImport(f.ctx, f.admin, fence.Lease{Tenant: "1", Epoch: 2, Generation: 2})
	require.NoError(t, err)
	references := []string{"INSERT INTO pin VALUES (3, 2, 100)", "INSERT INTO pin VALUES (3, NULL, 100)", "UPDATE pin SET note_id = 100 WHERE id = 2"}
	f.requireRefused(fence.StateImporting, references...)
	f.execute(f.app, "UPDATE pin SET n = 1; UPDATE pin SET note_id = NULL WHERE id = 1; INSERT INTO pin VALUES (4, 2, 200), (5, 2, 999)")

	// The purge has searched for referrers, and has not committed.
	purge := f.connectMover()
	f.execute(purge, "BEGIN; DELETE FROM note WHERE id = 100")
	f.requireRefused(fence.StateImporting, references...)
	f.execute(purge, "ROLLBACK")

	f.execute(f.app, "ALTER TABLE pin RENAME note_id TO memo_id; ALTER TABLE note RENAME TO memo")
	f.requireRefused(fence.StateImporting, references[0])
}

func TestRemappedTenantCannotWriteWithOldIDs(t *testing.T) {
	t.Parallel()
	// Tenant 1 has arrived, and its IDs from 1 to 9 have become 101 to 109. Board 3 is built in.
	f := newFixture(t, `
		CREATE TABLE person (id int PRIMARY KEY, n int); INSERT INTO person VALUES (1), (2), (101);
		CREATE TABLE board (id int PRIMARY KEY, org_id bigint, n int); INSERT INTO board VALUES (1, 2), (3, NULL), (50, 2), (101, 1);
		CREATE TABLE cover (board_id int PRIMARY KEY REFERENCES board, n int); INSERT INTO cover VALUES (1), (101);
		CREATE TABLE sticker (cover_id int REFERENCES cover); INSERT INTO sticker VALUES (1), (101);
		CREATE TABLE star (org_id bigint, kind text, subject text, person_id int REFERENCES person); INSERT INTO star VALUES (1, 'Board', '101', 101)`, `
  person: {kind: shared, remap: true}
  board: {remap: true}
  cover: {parent: {column: board_id, table: board}}
  sticker: {parent: {column: cover_id, table: cover}}
references: [{from: star, column: subject, to: board, when: {kind: Board}}]`)
	try := func(tenant, sql string) error {
		defer f.execute(f.app, "ROLLBACK")
		return f.try(f.app, "BEGIN; SET LOCAL cellshift.tenant = '"+tenant+"';"+sql)
	}
	misdirected := []string{
		"UPDATE board SET n = 1 WHERE id = 1", "UPDATE cover SET n = 1 WHERE board_id = 1", "DELETE FROM sticker WHERE cover_id = 1", "INSERT INTO sticker VALUES (1)",
		"UPDATE sticker SET cover_id = 1 WHERE cover_id = 101", "INSERT INTO star VALUES (1, 'Board', '1')", "UPDATE star SET subject = '2'",
		"UPDATE person SET n = 1 WHERE id = 1", "UPDATE star SET person_id = 1",
	}
	requireAccepted := func(tenant string, statements ...string) {
		t.Helper()
		for _, sql := range statements {
			require.NoError(t, try(tenant, sql), sql)
		}
	}
	requireAccepted("1", misdirected...)
	require.Equal(t, "SELECT false", f.queryText(f.admin, "SELECT prosrc FROM pg_proc WHERE proname = 'is_remapped'"))
	f.execute(f.admin, `INSERT INTO cellshift.key_mapping SELECT '1', 1, 'cell-2', 'public', unnest('{board, person}'::text[]), 'id', 1, 9, 100`)
	require.NoError(t, fence.RefuseOldIDs(f.ctx, f.admin))

	for _, sql := range misdirected {
		require.ErrorContains(t, try("1", sql), "which a move of tenant 1 has remapped", sql)
	}
	require.ErrorContains(t, try("1", "INSERT INTO board VALUES (4, 1), (104, 1)"), "uses ID 4 of public.board")
	require.ErrorContains(t, try("", "SELECT cellshift.check_owner('1');"+misdirected[0]), "which a move of tenant 1 has remapped")
	requireAccepted("2", misdirected...)
	requireAccepted("", misdirected...)
	requireAccepted("1", "UPDATE board SET n = 1 WHERE id > 1", "UPDATE star SET subject = '3'", "INSERT INTO star VALUES (1, 'Other', '1'), (1, 'Board', 'x')",
		"DELETE FROM sticker WHERE cover_id = 101; DELETE FROM cover WHERE board_id = 101", "UPDATE person SET n = 1 WHERE id > 1", "UPDATE star SET person_id = 2",
		"INSERT INTO board VALUES (4, 1); INSERT INTO cover VALUES (4); UPDATE board SET n = 1 WHERE id = 4", "UPDATE board SET org_id = 2 WHERE id = 101")

	f.execute(f.app, "ALTER TABLE board RENAME id TO number; ALTER TABLE board RENAME TO panel")
	require.ErrorContains(t, try("1", "INSERT INTO sticker VALUES (1)"), "uses ID 1 of public.board")
	f.execute(f.admin, "UPDATE cellshift.key_mapping SET refuses_old_ids = false")
	requireAccepted("1", "INSERT INTO sticker VALUES (1)")
}

// A round commits each table separately, so a child can arrive before its parent.
func TestImportedRowIsFencedBeforeItsParentArrives(t *testing.T) {
	t.Parallel()
	f := newFixture(t, personTables, personRules)
	f.beginNewImport()
	f.execute(f.connectMover(), `INSERT INTO token VALUES (9, 9); INSERT INTO note VALUES (300, 30); INSERT INTO attachment VALUES (3000, 300);
		INSERT INTO cellshift.detached_parent (tenant, relation, parent_column, key) VALUES ('3', 'public.person', 'id', '9'), ('3', 'public.project', 'id', '30')`)
	writes := []string{
		"UPDATE token SET n = 1 WHERE id = 9", "DELETE FROM token WHERE id = 9", "UPDATE token SET person_id = 2 WHERE id = 9",
		"UPDATE note SET n = 1 WHERE id = 300", "DELETE FROM note WHERE id = 300", "UPDATE attachment SET n = 1 WHERE id = 3000",
	}
	f.requireRefused(fence.StateImporting, writes...)
	f.execute(f.app, "UPDATE token SET n = 1 WHERE id = 2; DELETE FROM project WHERE id = 20; UPDATE attachment SET n = 1 WHERE id = 2000")

	// Without the event triggers, each write binds the names again.
	f.execute(f.admin, "DROP EVENT TRIGGER cellshift_ddl_command_end; ALTER TABLE project RENAME TO venture; ALTER TABLE person RENAME TO human")
	f.requireRefused(fence.StateImporting, writes...)
}

func TestReferenceOfALocalTableCannotRaceWithThePurge(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE person (id int PRIMARY KEY); INSERT INTO person VALUES (7), (8);
		CREATE TABLE job (payload json, note_id bigint, person_id int); INSERT INTO job VALUES ('1', 200)`, `
  person: shared
  job: local
references: [{from: job, column: note_id, to: note}, {from: job, column: person_id, to: person}]`)
	f.execute(f.admin, `INSERT INTO cellshift.row_assignment VALUES ('"public"."person"', '{7}', '1')`)
	f.moveAway()
	_, err := fence.BeginImport(f.ctx, f.admin, fence.Lease{Tenant: "1", Epoch: 2, Generation: 2})
	require.NoError(t, err)

	// The purge has searched for referrers, and has not committed.
	purge := f.connectMover()
	f.execute(purge, "BEGIN; DELETE FROM note WHERE id = 100; DELETE FROM person WHERE id = 7")
	references := []string{"INSERT INTO job VALUES ('2', 100)", "UPDATE job SET note_id = 100", "UPDATE job SET person_id = 7"}
	f.requireRefused(fence.StateImporting, references...)
	f.execute(f.app, "UPDATE job SET payload = '3', person_id = 8; INSERT INTO job VALUES ('4', 999); DELETE FROM job WHERE note_id = 999")
	f.execute(purge, "ROLLBACK")

	f.execute(f.app, "ALTER TABLE job RENAME note_id TO memo_id")
	f.requireRefused(fence.StateImporting, references[0])
	f.execute(f.app, "TRUNCATE job")
}
