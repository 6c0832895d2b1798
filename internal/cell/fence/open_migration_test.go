package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

// A backfill can have one transaction per row, so its cost must not grow with the number of earlier records.
func TestMigrationRecordsEachTransactionWithoutReadingEarlierOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.moveAway()
	require.NoError(t, fence.SetMigration(f.ctx, f.admin, "run"))
	const recordCountSQL = "SELECT count(*) FROM cellshift.cascaded_change"
	for _, step := range []struct{ sql, recordCount string }{
		{"UPDATE project SET n = 1; UPDATE note SET n = 1", "1"},
		{"BEGIN; SAVEPOINT s; " + tenantWrite + "; ROLLBACK TO s; " + tenantWrite + "; COMMIT", "2"},
		{tenantWrite + "; COMMIT; " + tenantWrite, "4"},
	} {
		f.connectApp("SET cellshift.migration = 'run';" + step.sql)
		require.Equal(t, step.recordCount, f.queryText(f.admin, recordCountSQL), step.sql)
	}
	migrator := f.connectApp("SET cellshift.migration = 'run'; BEGIN;" + tenantWrite)
	require.Equal(t, "0", f.queryText(migrator, "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_xact_user_tables WHERE relname = 'cascaded_change'"))
}

func TestMigrationCannotTransferRowsOfFencedCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `INSERT INTO project VALUES (30, NULL);
		ALTER TABLE note DROP CONSTRAINT note_project_id_fkey, ADD FOREIGN KEY (project_id) REFERENCES project ON UPDATE CASCADE`, "")
	f.moveAway()
	require.NoError(t, fence.SetMigration(f.ctx, f.admin, "run"))
	migrator := f.connectApp("SET cellshift.migration = 'run'")
	for _, sql := range []string{
		"UPDATE project SET org_id = 1 WHERE id = 30", "UPDATE project SET org_id = 1 WHERE id = 20", "UPDATE project SET org_id = 2 WHERE id = 10",
		"UPDATE note SET project_id = NULL WHERE id = 100", "UPDATE attachment SET note_id = 100",
	} {
		require.ErrorContains(t, f.try(migrator, sql), "has only a copy of tenant 1", sql)
	}
	f.execute(migrator, "UPDATE note SET project_id = 11 WHERE id = 100; UPDATE project SET id = 12 WHERE id = 11")
}

func TestMigrationCannotTransferRowsAcrossPartitions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE entry (id int, org_id bigint, n int) PARTITION BY LIST (org_id);
		CREATE TABLE entry_1 PARTITION OF entry FOR VALUES IN (1); CREATE TABLE entry_other PARTITION OF entry DEFAULT;
		INSERT INTO entry VALUES (1, 1), (2, 2), (3, NULL)`, "")
	f.moveAway()
	require.NoError(t, fence.SetMigration(f.ctx, f.admin, "run"))
	for _, sql := range []string{"UPDATE entry SET org_id = 1 WHERE id = 2", "UPDATE entry SET org_id = 1 WHERE id = 3", "UPDATE entry SET org_id = 2 WHERE id = 1"} {
		require.ErrorContains(t, f.try(f.connectApp("SET cellshift.migration = 'run'"), sql), "has only a copy of tenant 1", sql)
	}
	for _, sql := range []string{"UPDATE entry SET n = 1", "INSERT INTO entry VALUES (4, 1)", "DELETE FROM entry WHERE id = 4", "UPDATE entry SET org_id = 2 WHERE id = 3"} {
		f.execute(f.connectApp("SET cellshift.migration = 'run'"), sql)
	}
}
