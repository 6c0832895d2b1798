package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/fence"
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
