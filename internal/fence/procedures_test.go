package fence_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/fence"
)

func TestWaitForProceduresOutlastsTheirCommits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE PROCEDURE pass_two_locks() LANGUAGE plpgsql AS $$
		BEGIN PERFORM pg_advisory_xact_lock(1); COMMIT; PERFORM pg_advisory_xact_lock(2); END $$`, "")
	holder := f.connectAdmin()
	f.execute(holder, "SELECT pg_advisory_lock(3)")
	query := f.connectApp("SELECT")
	queryResult := f.startBlockedSQL(query, "/* job */ SELECT pg_advisory_xact_lock(3)")
	for _, sql := range []string{
		"CALL pass_two_locks()", "-- job\n ;call pass_two_locks()", "/* job */ DO $$ BEGIN CALL pass_two_locks(); END $$",
		"/* " + strings.Repeat("x", 5000) + " */ CALL pass_two_locks()",
	} {
		f.execute(holder, "SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
		result, lockNumber := f.startBlockedSQL(f.app, sql), 0
		require.NoError(t, fence.WaitForProcedures(f.ctx, f.admin, func(description string) {
			require.Contains(t, description, fmt.Sprintf("pid %d ", f.app.PgConn().PID()))
			if lockNumber++; lockNumber <= 2 {
				f.execute(holder, fmt.Sprintf("SELECT pg_advisory_unlock(%d)", lockNumber))
				f.waitUntil("NOT EXISTS (SELECT FROM cellshift.advisory_lock WHERE key = 1)")
			}
		}))
		require.GreaterOrEqual(t, lockNumber, 2, sql)
		require.NoError(t, <-result)
	}
	f.execute(holder, "SELECT pg_advisory_unlock(3)")
	require.NoError(t, <-queryResult)
}
