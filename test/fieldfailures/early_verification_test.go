package fieldfailures

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// A chunk is compared only once, so nothing but the rounds brings it the changes that follow.
func TestChunksThatAreVerifiedDuringTheirTablesCopyFollowChanges(t *testing.T) {
	t.Parallel()
	// The copy of the last row waits for an advisory lock on the target.
	f := newFixture(t, application{
		schema: `CREATE FUNCTION wait_for_lock(id bigint) RETURNS boolean LANGUAGE plpgsql AS
				'BEGIN IF id = 5000 THEN PERFORM pg_advisory_xact_lock_shared(15); END IF; RETURN true; END';
			ALTER TABLE projects ADD CHECK (wait_for_lock(id))`,
		sourceRows: wideProjectsSQL,
	})
	blocker := f.openSession(target, "SELECT pg_advisory_lock(15)")
	f.startMove()
	const projectChunks = " FROM cellshift.chunk WHERE relation = 'public.projects'"
	f.waitForCondition(target, "SELECT count(*) FILTER (WHERE verified_signature = '') = 1 AND count(*) > 8"+projectChunks)
	updateAndWait := func(expectedCounter int) {
		f.execSQL(source, everyChunkUpdateSQL)
		f.waitForCondition(target, fmt.Sprintf("(%s) = %d", firstCounter, expectedCounter))
	}
	updateAndWait(1)

	// The next run starts with verified and pending chunks in one table.
	f.Restart(moverName)
	updateAndWait(2)
	require.False(t, pgtest.QueryValue[bool](t, f.GetAdminDSN(target), "SELECT bool_and(copied)"+projectChunks))

	f.execInSession(blocker, "SELECT pg_advisory_unlock(15)")
	f.finishMove()
	f.requireCopied(tenantProjects)
}
