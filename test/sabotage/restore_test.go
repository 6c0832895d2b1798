package sabotage

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/mover/copyaudit"
	"github.com/cellshift/cellshift/test/testcluster"
)

// preservedKeys has the output of `move restore`, by table and by the key's offset from firstID, such as "notes 3".
type preservedKeys map[string]copyaudit.PreservedKey

func (keys preservedKeys) getStates() map[string]copyaudit.RestoreState {
	states := map[string]copyaudit.RestoreState{}
	for name, key := range keys {
		states[name] = key.State
	}
	return states
}

func (tenant *tenant) getRestoreArguments(flags ...string) []string {
	return slices.Concat([]string{"move", "restore", string(tenant.key), "--dsn", string(tenant.GetAppDSN(sourceCell))}, flags)
}

func (tenant *tenant) restoreRows(expectedExitCode int, flags ...string) preservedKeys {
	tenant.t.Helper()
	result := tenant.Run(tenant.getRestoreArguments(append(flags, "--json")...)...)
	require.Equal(tenant.t, expectedExitCode, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
	var output struct{ Keys []copyaudit.PreservedKey }
	require.NoError(tenant.t, json.Unmarshal([]byte(result.Stdout), &output), result.Stderr)
	keys := preservedKeys{}
	for _, key := range output.Keys {
		id, err := strconv.Atoi(key.Key[0])
		require.NoError(tenant.t, err)
		keys[fmt.Sprint(key.Table[len("public."):], " ", id-tenant.firstID)] = key
	}
	return keys
}

// cutOverWithDefect runs sql on the ready target, past the fence, and returns the source's rows. %[1]d is firstID.
func (tenant *tenant) cutOverWithDefect(sql string, flags ...string) (expected []string) {
	tenant.t.Helper()
	tenant.startReadyMove(flags...)
	expected = tenant.listRows(sourceCell)
	tenant.execUnlogged(targetCell, sql, tenant.firstID)
	tenant.runMoveCommand("cutover")
	tenant.requireAuditState(auditFailed)
	return expected
}

// startHeldRestoration returns when the mover has decided which rows to write, and waits at the failpoint restore/hold.
func (tenant *tenant) startHeldRestoration(flags ...string) *exec.Cmd {
	tenant.t.Helper()
	hitCount := tenant.countHits("restore/hold")
	tenant.enableFailpoints("restore/hold")
	command := tenant.NewCommand(tenant.t.Context(), tenant.getRestoreArguments(flags...)...)
	require.NoError(tenant.t, command.Start())
	tenant.WaitForMove(tenant.key, func(*cellshiftv1.Move) bool { return tenant.countHits("restore/hold") > hitCount })
	return command
}

func (tenant *tenant) getNoteBody(offset int) string {
	tenant.t.Helper()
	return pgtest.QueryValue[string](tenant.t, tenant.GetAdminDSN(targetCell), "SELECT coalesce((SELECT body FROM notes WHERE id = $1), 'absent')", tenant.firstID+offset)
}

func TestRestoreWritesTheRowsThatTheOwnerLacks(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.ExecOnCells(`CREATE FUNCTION count_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE projects SET counter = counter + 1 WHERE id = NEW.project_id; RETURN NULL; END';
		CREATE TRIGGER count_note AFTER INSERT ON notes FOR EACH ROW WHEN (NEW.id % 1000 = 0) EXECUTE FUNCTION count_note()`)
	f.runWithTenant(t, "with their parent, and allows the revert and the purge", func(t *testing.T, tenant *tenant) {
		expected := tenant.cutOverWithDefect(`DELETE FROM notes WHERE project_id = %[1]d; DELETE FROM projects WHERE id = %[1]d;
			UPDATE notes SET body = 'stale' WHERE id = %[1]d + 1`)
		require.Contains(t, tenant.Run("move", "revert", string(tenant.key)).Stderr, "cellshift move restore")
		require.Contains(t, tenant.runMoveCommand("status"), "cellshift move restore "+string(tenant.key))
		require.Contains(t, tenant.Run("move", "restore", string(tenant.key), "--dsn", string(tenant.GetAppDSN(targetCell))).Stderr, `expected "cell-1"`)
		require.Contains(t, tenant.MustRun(tenant.getRestoreArguments("--dry-run")...), fmt.Sprintf("preserved: (%d,%[1]d,%s)", tenant.firstID, defaultBody))
		require.Equal(t, "absent", tenant.getNoteBody(0))

		tenant.restoreRows(1)
		require.Equal(t, "absent", tenant.getNoteBody(0))
		keys := tenant.restoreRows(0, "--confirm", "all")
		require.Len(t, keys, noteCount/10+2)
		require.Equal(t, []string{fmt.Sprintf("(%d,%[1]d,stale)", tenant.firstID+1)}, keys["notes 1"].OwnerRows)
		require.Equal(t, expected, tenant.listRows(targetCell), "no trigger of the application fires again")
		tenant.requireAuditState(auditPassed)
		tenant.runMoveCommand("revert")
		tenant.runMoveCommand("purge")
		require.Equal(t, expected, tenant.listRows(sourceCell))
	})
	f.runWithTenant(t, "under the keys of a remap", func(t *testing.T, tenant *tenant) {
		tenant.execSQL(targetCell, "INSERT INTO organizations VALUES (901); INSERT INTO projects VALUES (901, 901); INSERT INTO notes VALUES (%d, 901)", tenant.firstID)
		expected := tenant.cutOverWithDefect("DELETE FROM notes WHERE project_id = %d + 9", "--on-collision", "remap")
		tenant.restoreRows(1)
		require.Len(t, tenant.restoreRows(0, "--confirm", "all"), noteCount/10)
		tenant.runMoveCommand("revert")
		require.Equal(t, expected, tenant.listRows(sourceCell))
	})
	f.runWithTenant(t, "only after a confirmation if the reverse job has ended", func(t *testing.T, tenant *tenant) {
		tenant.MustRun("settings", "set", "--reverse-duration", "1ms")
		tenant.cutOverWithDefect("UPDATE notes SET body = 'stale' WHERE id IN (%[1]d, %[1]d + 1, %[1]d + 2); DELETE FROM notes WHERE id = %[1]d + 3")
		tenant.waitForCondition(targetCell, fmt.Sprintf("SELECT state = 'active' FROM cellshift.ownership WHERE tenant = '%s'", tenant.key))
		tenant.execSQL(targetCell, "DELETE FROM notes WHERE id = %d", tenant.firstID)
		require.Contains(t, tenant.Run(tenant.getRestoreArguments("--confirm", "all")...).Stderr, "selects no unconfirmed key")
		require.Equal(t, map[string]copyaudit.RestoreState{"notes 0": "superseded", "notes 1": "unconfirmed", "notes 2": "unconfirmed", "notes 3": "unconfirmed"}, tenant.restoreRows(1).getStates())
		require.Equal(t, "absent", tenant.getNoteBody(3))

		tenant.execSQL(targetCell, "UPDATE notes SET body = 'not shown' WHERE id = %d", tenant.firstID+1)
		tenant.Run(tenant.getRestoreArguments("--confirm", "public.notes")...)
		require.Equal(t, []string{"absent", "not shown", defaultBody, defaultBody}, []string{tenant.getNoteBody(0), tenant.getNoteBody(1), tenant.getNoteBody(2), tenant.getNoteBody(3)})
	})
}

func TestRestoreUndoesNoLaterWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.runWithTenant(t, "that precedes it", func(t *testing.T, tenant *tenant) {
		tenant.cutOverWithDefect(`UPDATE notes SET body = 'stale' WHERE id IN (%[1]d, %[1]d + 1); DELETE FROM notes WHERE id BETWEEN %[1]d + 2 AND %[1]d + 7`)
		tenant.execSQL(targetCell, `UPDATE notes SET body = 'later' WHERE id = %[1]d; DELETE FROM notes WHERE id = %[1]d + 1;
			INSERT INTO notes VALUES (%[1]d + 2, %[1]d + 2, 'later'), (%[1]d + 3, %[1]d + 3, 'later'); DELETE FROM notes WHERE id = %[1]d + 3;
			DELETE FROM projects WHERE id IN (%[1]d + 4, %[1]d + 5); INSERT INTO projects VALUES (%[1]d + 5, %[2]s);
			UPDATE projects SET counter = 1 WHERE id = %[1]d + 6`, tenant.firstID, tenant.key)
		before := tenant.listRows(targetCell)
		keys := tenant.restoreRows(1)
		require.Equal(t, map[string]copyaudit.RestoreState{
			"notes 0": "superseded", "notes 1": "superseded", "notes 2": "superseded", "notes 3": "unconfirmed",
			"notes 4": "unconfirmed", "notes 5": "unconfirmed", "notes 6": "unconfirmed", "notes 7": "unconfirmed",
		}, keys.getStates())
		require.ElementsMatch(t, before, tenant.listRows(targetCell))
		tenant.restoreRows(1, "--confirm", keys["notes 7"].ID)
		formatNote := func(offset int) string { return fmt.Sprintf("notes (%d,%[1]d,%s)", tenant.firstID+offset, defaultBody) }
		require.ElementsMatch(t, append(slices.Clone(before), formatNote(7)), tenant.listRows(targetCell))

		tenant.execSQL(targetCell, "DELETE FROM notes WHERE id = %d", tenant.firstID+7)
		keys = tenant.restoreRows(1, "--confirm", keys["notes 4"].ID+","+keys["notes 6"].ID)
		require.Contains(t, keys["notes 4"].Reason, "notes_project_id_fkey")
		require.ElementsMatch(t, append(before, formatNote(6)), tenant.listRows(targetCell))
		tenant.runMoveCommand("purge", "--waive-audit")
		require.Len(t, tenant.listPreservedRows(), 6, "the rows that were not restored survive the purge")
	})
	f.runWithTenant(t, "that races with it", func(t *testing.T, tenant *tenant) {
		tenant.cutOverWithDefect(`UPDATE notes SET body = 'stale' WHERE id = %[1]d; DELETE FROM notes WHERE id BETWEEN %[1]d + 1 AND %[1]d + 3`)
		command := tenant.startHeldRestoration()
		tenant.execSQL(targetCell, "UPDATE notes SET body = 'later' WHERE id = %d", tenant.firstID)
		tenant.DisarmFailpoint(moverName, "restore/hold")
		require.Error(t, command.Wait())
		command = tenant.startHeldRestoration("--confirm", "all")
		tenant.execSQL(targetCell, "INSERT INTO notes VALUES (%[1]d + 1, %[1]d + 1, 'later'), (%[1]d + 2, %[1]d + 2, 'later'); DELETE FROM notes WHERE id = %[1]d + 2", tenant.firstID)
		tenant.DisarmFailpoint(moverName, "restore/hold")
		require.Error(t, command.Wait())
		require.Equal(t, []string{"later", "later", "absent", defaultBody}, []string{tenant.getNoteBody(0), tenant.getNoteBody(1), tenant.getNoteBody(2), tenant.getNoteBody(3)})
	})
	f.runWithTenant(t, "that only the last round shows", func(t *testing.T, tenant *tenant) {
		tenant.cutOverWithDefect("DELETE FROM notes WHERE id = %d")
		tenant.restoreRows(1)
		command := tenant.startHeldRestoration("--confirm", "all")
		tenant.execSQL(targetCell, "INSERT INTO notes VALUES (%[1]d, %[1]d); DELETE FROM notes WHERE id = %[1]d", tenant.firstID)
		tenant.DisarmFailpoint(moverName, "restore/hold")
		require.Error(t, command.Wait())
		require.Equal(t, "absent", tenant.getNoteBody(0))

		// A confirmation is spent once, although the mover has not recorded its commit.
		tenant.ArmFailpoint(moverName, "restore/after-commit", "kill")
		command = tenant.NewCommand(t.Context(), tenant.getRestoreArguments("--confirm", "all")...)
		require.NoError(t, command.Start())
		tenant.WaitForExit(moverName)
		require.Equal(t, defaultBody, tenant.getNoteBody(0))
		tenant.execSQL(targetCell, "DELETE FROM notes WHERE id = %d", tenant.firstID)
		tenant.Restart(moverName)
		require.NoError(t, command.Wait())
		require.Equal(t, "absent", tenant.getNoteBody(0))
	})
}

func TestRestoreKeepsTypesAndConstraints(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells(`CREATE TABLE organizations (id bigint PRIMARY KEY);
		CREATE TABLE events (organization_id bigint NOT NULL, label text);
		CREATE TABLE items (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, organization_id bigint NOT NULL, parent int REFERENCES items, rank int UNIQUE DEFERRABLE, path text UNIQUE,
			tags text[], body jsonb, image bytea, due timestamptz, span interval, price money, ratio float8, doubled int GENERATED ALWAYS AS (2 * rank) STORED)`)
	pgtest.Exec(t, cluster.GetAppDSN(sourceCell), `INSERT INTO organizations VALUES (1); INSERT INTO events VALUES (1, 'a'), (1, 'a'), (1, 'a'), (1, NULL);
		INSERT INTO items (organization_id, parent, rank, path, tags, body, image, due, span, price, ratio)
		SELECT 1, CASE g WHEN 1 THEN 2 END, g, 'it''s \' || g, '{"a,b",NULL}', '{"k": "é"}', '\x00ff', now(), '-1 day 2 hours', 1.5, 0.1 FROM generate_series(1, 5) g`)
	cluster.RegisterCells("root: {table: organizations, key: id}\ndefault_columns: [organization_id]")
	tenant := &tenant{Cluster: cluster, t: t, key: "1"}
	listRows := func(cellNumber int) []string {
		return pgtest.QueryValue[[]string](t, cluster.GetAdminDSN(cellNumber), "SELECT ARRAY(SELECT events::text FROM events UNION ALL SELECT items::text FROM items WHERE id NOT IN (4, 5, 9) ORDER BY 1)")
	}
	expected := listRows(sourceCell)
	tenant.startReadyMove()
	tenant.execUnlogged(targetCell, `DELETE FROM items WHERE id <> 3; UPDATE items SET tags = NULL, rank = 30; DELETE FROM events WHERE ctid <> (SELECT min(ctid) FROM events WHERE label = 'a')`)
	tenant.runMoveCommand("cutover")
	tenant.requireAuditState(auditFailed)
	tenant.execSQL(targetCell, `INSERT INTO items (id, organization_id, rank, path) OVERRIDING SYSTEM VALUE VALUES (9, 1, 4, 'it''s \5')`)
	tenant.restoreRows(1) // The new row has evicted two others from the old copy, so they need a confirmation.
	keys := tenant.restoreRows(1, "--confirm", "all")
	require.Contains(t, keys["items 4"].Reason, "items_rank_key")
	require.Contains(t, keys["items 5"].Reason, "items_path_key")
	require.Equal(t, expected, listRows(targetCell))
	tenant.execSQL(targetCell, "DELETE FROM items WHERE id = 9")
	tenant.restoreRows(1)
	tenant.restoreRows(0, "--confirm", "all")
	require.Equal(t, 5, pgtest.QueryValue[int](t, cluster.GetAdminDSN(targetCell), "SELECT count(*) FROM items"))
}
