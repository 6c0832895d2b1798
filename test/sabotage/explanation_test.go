package sabotage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// flipBeforeAudit cuts the ready move over, and lets its audit start after event.
func (tenant *tenant) flipBeforeAudit(event func()) {
	release := tenant.holdAudit()
	tenant.runMoveCommand("cutover")
	tenant.waitForRound(targetCell, sourceCell)
	event()
	release()
}

// rewriteNotes computes the values of table notes on the owner again, which explains any difference in it.
func (tenant *tenant) rewriteNotes() {
	tenant.execSQL(targetCell, "ALTER TABLE notes ALTER body TYPE text USING body || ''")
}

func (tenant *tenant) countStoredDifferences(condition string) int {
	return pgtest.QueryValue[int](tenant.t, tenant.GetAdminDSN(sourceCell),
		fmt.Sprintf("SELECT count(*) FROM cellshift.copy_audit_difference WHERE tenant = '%s' AND %s", tenant.key, condition))
}

func TestMigrationExplainsOnlyWhatItCanChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for index, migration := range []string{
		"ALTER TABLE notes ADD added_at timestamptz DEFAULT now(); ALTER TABLE projects ADD note text",
		"ALTER TABLE notes DROP added_at, ALTER body TYPE varchar; ALTER TABLE projects RENAME note TO remark",
		"CREATE TYPE mood AS ENUM ('calm'); ALTER TABLE notes ADD mood mood DEFAULT 'calm'",
		"ALTER TYPE mood RENAME VALUE 'calm' TO 'quiet'",
		"CLUSTER projects USING projects_pkey",
	} {
		f.runWithTenant(t, fmt.Sprint("migration ", index), func(t *testing.T, tenant *tenant) {
			tenant.startMoveWithLostNote()
			tenant.execUnlogged(targetCell, "UPDATE notes SET body = 'stale' WHERE id = %d", tenant.firstID+1)
			tenant.flipBeforeAudit(func() { tenant.ExecOnCells(migration) })
			audit := tenant.requireAuditState(auditFailed)
			require.Equal(t, []string{
				fmt.Sprintf("public.notes: key (%d) is missing on the owner", tenant.firstID),
				fmt.Sprintf("public.notes: key (%d) has other values on the owner", tenant.firstID+1),
			}, audit.GetDifferences())
			tenant.requireRefusedCommand("purge")
			tenant.runMoveCommand("purge", "--waive-audit")
		})
	}
	f.runWithTenant(t, "a new column with other values is repaired", func(t *testing.T, tenant *tenant) {
		tenant.startReadyMove()
		tenant.flipBeforeAudit(func() { tenant.ExecOnCells("ALTER TABLE notes ADD seen_at timestamptz DEFAULT now()") })
		tenant.requireAuditState(auditPassed)
		expected := tenant.listRows(targetCell)
		tenant.runMoveCommand("revert")
		require.Equal(t, expected, tenant.listRows(sourceCell))
	})
}

func TestExplainedDifferencesDestroyNoRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.runWithTenant(t, "a missing and a stale row survive the purge and an aborted move", func(t *testing.T, tenant *tenant) {
		expected := tenant.startMoveWithLostNote()
		tenant.execUnlogged(targetCell, "UPDATE notes SET body = 'stale' WHERE id = %d", tenant.firstID+1)
		lost := tenant.listMissingRows(targetCell, expected)
		require.Len(t, lost, 2)
		tenant.flipBeforeAudit(tenant.rewriteNotes)
		require.EqualValues(t, 2, tenant.requireAuditState(auditExplained).GetExplainedCount())
		require.Contains(t, tenant.runMoveCommand("purge"), "the old rows of 2 keys that the owner has changed, deleted or lost stay")
		require.Empty(t, tenant.listRows(sourceCell))
		require.ElementsMatch(t, lost, tenant.listPreservedRows())
		tenant.runMoveCommand("start", "--to", "cell-1", "--cutover", "manual")
		tenant.waitForCondition(sourceCell, fmt.Sprintf("SELECT true FROM organizations WHERE id = %s", tenant.key))
		tenant.runMoveCommand("abort")
		require.ElementsMatch(t, lost, tenant.listPreservedRows())
	})
	// A json column is never part of the key, so both rows have the same one.
	f.ExecOnCells("CREATE TABLE events (organization_id bigint NOT NULL, weight json)")
	f.runWithTenant(t, "so does one of several rows without a unique key", func(t *testing.T, tenant *tenant) {
		tenant.execSQL(sourceCell, "INSERT INTO events VALUES (%[1]s, '1'), (%[1]s, '2')", tenant.key)
		tenant.startReadyMove()
		tenant.execUnlogged(targetCell, "DELETE FROM events WHERE weight::text = '1'")
		tenant.flipBeforeAudit(func() {
			tenant.execSQL(targetCell, "ALTER TABLE events ALTER weight TYPE json USING weight::text::json")
		})
		tenant.requireAuditState(auditExplained)
		tenant.runMoveCommand("purge")
		require.Equal(t, 1, tenant.countStoredDifferences("cardinality(old_rows) = 2"))
	})
	f.runWithTenant(t, "and a row that TRUNCATE has removed", func(t *testing.T, tenant *tenant) {
		tenant.execSQL(sourceCell, "INSERT INTO events VALUES (%s, '1')", tenant.key)
		tenant.startReadyMove()
		tenant.flipBeforeAudit(func() { tenant.execSQL(targetCell, "TRUNCATE events") })
		require.EqualValues(t, 1, tenant.requireAuditState(auditExplained).GetPreservedCount())
	})
	runWithSizeLimit := func(name, statement string, check func(*testing.T, *tenant, []string)) {
		f.runWithTenant(t, name, func(t *testing.T, tenant *tenant) {
			// One stream, because each can exceed the limit by a page.
			tenant.startReadyMove("--max-streams", "1")
			expected := tenant.listRows(sourceCell)
			tenant.execUnlogged(targetCell, statement+" WHERE id / %d = %s", keysPerTenant, tenant.key)
			disable := tenant.enableFailpoints("audit/reduce-size-limit")
			tenant.flipBeforeAudit(tenant.rewriteNotes)
			check(t, tenant, expected)
			disable()
		})
	}
	runWithSizeLimit("changed rows beyond the size limit are counted", "UPDATE notes SET body = 'new'", func(t *testing.T, tenant *tenant, _ []string) {
		require.EqualValues(t, noteCount, tenant.requireAuditState(auditExplained).GetExplainedCount())
		storedCount := tenant.countStoredDifferences("key IS NOT NULL")
		require.Less(t, storedCount, noteCount)
		tenant.runMoveCommand("purge")
		require.Equal(t, storedCount, tenant.countStoredDifferences("true"))
	})
	runWithSizeLimit("missing rows beyond the size limit fail the audit", "DELETE FROM notes", func(t *testing.T, tenant *tenant, expected []string) {
		for range 2 {
			audit := tenant.requireAuditState(auditFailed)
			require.EqualValues(t, noteCount, audit.GetExplainedCount()+audit.GetUnexplainedCount())
			require.EqualValues(t, tenant.countStoredDifferences("key IS NOT NULL"), audit.GetExplainedCount())
			require.Contains(t, audit.GetDifferences()[0], "size limit")
			tenant.requireRefusedCommand("audit")
		}
		tenant.requireRefusedCommand("purge")
		require.Equal(t, expected, tenant.listRows(sourceCell))
	})
}
