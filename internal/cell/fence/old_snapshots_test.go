package fence_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

// Each transfer gives rows of the neighbour to tenant 1, after the writer's snapshot and before the export.
func TestSnapshotOlderThanATransferIsLoggedAndFenced(t *testing.T) {
	t.Parallel()
	const transferProject = "UPDATE project SET org_id = 1 WHERE id = 20"
	for _, scenario := range []struct{ name, transfer, write, message string }{
		{"update", transferProject, "UPDATE note SET n = 1 WHERE id = 200", "r 1 note 200"},
		{"insert", transferProject, "INSERT INTO note VALUES (201, 20)", "c 1 note id 201"},
		{"delete below the parent", transferProject, "DELETE FROM attachment WHERE id = 2000", "r 1 attachment 2000"},
		{"middle of the chain", "UPDATE note SET project_id = 10 WHERE id = 200", "INSERT INTO attachment VALUES (2001, 200)", "r 1 attachment 2001"},
		{"multixact", "BEGIN; SELECT FROM project WHERE id = 20 FOR KEY SHARE; SAVEPOINT s;" + transferProject + "; COMMIT", "UPDATE note SET n = 1 WHERE id = 200", "r 1 note 200"},
		{"reused key", "DELETE FROM note WHERE id = 200; INSERT INTO note VALUES (200, 10)", "UPDATE attachment SET n = 1 WHERE id = 2000", "r 1 attachment 2000"},
		{"subtree", transferProject, "UPDATE note SET project_id = 20 WHERE id = 210", "t 1 note id 210"},
		{"tree", "UPDATE folder SET parent_id = 1 WHERE id = 3", "INSERT INTO folder VALUES (5, 4)", "r 1 folder 5"},
		{"parent before a fallback", "INSERT INTO project VALUES (22, 1)", "INSERT INTO label VALUES (1, 22, 2)", "r 1 label 1"},
		{"renamed ancestor", transferProject + "; ALTER TABLE project RENAME org_id TO owner_id", "UPDATE attachment SET n = 1 WHERE id = 2000", "r 1 attachment 2000"},
		{"bulk", transferProject, "INSERT INTO attachment SELECT generate_series(3000, 5100), 200", "r 1 attachment 5100"},
	} {
		for _, isSealed := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/sealed=%t", scenario.name, isSealed), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, treeTable+`; CREATE TABLE label (id int PRIMARY KEY, project_id bigint, org_id int); INSERT INTO project VALUES (21, 2); INSERT INTO note VALUES (210, 21)`,
					treeRule+"\n  public.label: {any_of: [{parent: {column: project_id, table: public.project}}, {column: org_id}]}")
				f.startLog()
				writer := f.openSnapshot("REPEATABLE READ")
				f.execute(f.app, scenario.transfer)
				if isSealed {
					f.moveAway()
					f.requireRefusal(f.try(writer, scenario.write), fence.StateStale)
					return
				}
				f.beginExport()
				f.execute(writer, scenario.write)
				require.Equal(t, "false", f.queryText(f.admin, "pg_try_advisory_xact_lock(cellshift.get_write_lock('1'))"))
				f.execute(writer, "COMMIT")
				require.Contains(t, f.readLog(), scenario.message)
			})
		}
	}
}

func TestSnapshotBeforeTheCommitOfAnUnloggedTransferIsLogged(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.startLog()
	f.execute(f.app, "BEGIN; UPDATE project SET org_id = 1 WHERE id = 20")
	f.beginExport()
	writer := f.connectApp("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1")
	f.execute(f.app, "COMMIT")
	require.NoError(t, fence.EndAllEdges(f.ctx, f.admin, f.schema, nil))
	f.execute(writer, "UPDATE note SET n = 1 WHERE id = 200; COMMIT")
	require.Contains(t, f.readLog(), "r 1 note 200")
}

// The first writer misses the unlogged transfer of project 20. The second one misses that of note 210, whose key is therefore logged.
func TestNewLedgerWaitsForChildWritersWhoseEdgesAreLogged(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "INSERT INTO project VALUES (21, 2); INSERT INTO note VALUES (210, 21)", "")
	f.startLog()
	f.execute(f.app, "BEGIN; UPDATE project SET org_id = 1 WHERE id = 20")
	f.beginExport()
	first := f.connectApp("BEGIN; UPDATE note SET project_id = 20 WHERE id = 210")
	f.execute(f.app, "COMMIT")
	f.requireWaitsFor(func(ctx context.Context, conn *pgx.Conn, report func(string)) error {
		return fence.EndAllEdges(ctx, conn, f.schema, report)
	}, newBlocker(first, "COMMIT"))
	require.Equal(t, []string{"t 1 note id 210"}, f.readLog())
}

func TestOldSnapshotWithLockedAncestorsIsNotAffectedByAMove(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.startLog()
	neighbour := f.openSnapshot("REPEATABLE READ")
	f.execute(f.app, "INSERT INTO note VALUES (201, 20); SELECT FROM note WHERE id = 200 FOR UPDATE")
	f.moveAway()
	f.connectApp("BEGIN;" + neighbourWrite)
	f.execute(neighbour, "UPDATE attachment SET n = 1 WHERE id = 2000; INSERT INTO note VALUES (202, 20); COMMIT")
	require.Empty(t, f.readLog())
}
