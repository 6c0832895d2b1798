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

// The last chunk of notes stays in flight while the others are verified. Its snapshot precedes all changes of the test.
func TestChunksThatAreVerifiedDuringTheirTablesCopyFollowSubtrees(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: `CREATE FUNCTION wait_for_lock(id bigint) RETURNS boolean LANGUAGE plpgsql AS
				'BEGIN IF id >= 4000 THEN PERFORM pg_advisory_xact_lock_shared(id); END IF; RETURN true; END';
			CREATE TABLE labels (id bigint PRIMARY KEY CHECK (wait_for_lock(id)), organization_id bigint NOT NULL);
			ALTER TABLE notes ADD body text, ADD CHECK (wait_for_lock(id));
			ALTER TABLE notes ALTER body SET STORAGE EXTERNAL`,
		sourceRows: `INSERT INTO notes SELECT g, 1 + g % 3, repeat('x', 300) FROM generate_series(1, 4000) g;
			UPDATE notes SET project_id = 1 WHERE id = 4000; ANALYZE notes; INSERT INTO labels VALUES (5000, 1)`,
	})
	blocker := f.openSession(target, "SELECT pg_advisory_lock(4000), pg_advisory_lock(5000)")
	f.startMove("--unthrottled", "--max-streams", "4")
	const noteChunks = " FROM cellshift.chunk WHERE relation = 'public.notes'"
	f.waitForCondition(target, "SELECT count(*) FILTER (WHERE verified_signature = '') = 1 AND count(*) > 8"+noteChunks)

	t.Log("project 3 arrives and project 2 departs, with children in every chunk; the new owner deletes those, which is not logged")
	f.execSQL(source, "UPDATE projects SET organization_id = 1 WHERE id = 3; UPDATE projects SET organization_id = 2 WHERE id = 2; COMMIT; DELETE FROM notes WHERE project_id = 2")
	f.waitForCondition(target, "SELECT array_agg(id ORDER BY id) = '{2, 3}' FROM notes WHERE id <= 3")
	f.waitForRound()

	require.False(t, pgtest.QueryValue[bool](t, f.GetAdminDSN(target), "SELECT bool_and(copied)"+noteChunks))

	t.Log("the tenant reuses the departed key after notes is verified, while labels is still being copied")
	f.execInSession(blocker, "SELECT pg_advisory_unlock(4000)")
	f.waitForCondition(target, "SELECT bool_and(verified_signature <> '')"+noteChunks)
	f.execSQL(source, "DELETE FROM projects WHERE id = 2; INSERT INTO projects VALUES (2, 1, 'reused')")
	f.waitForRound()

	f.execInSession(blocker, "SELECT pg_advisory_unlock(5000)")
	f.finishMove()
	f.requireCopied(tenantProjects, "SELECT id, project_id FROM notes")
}
