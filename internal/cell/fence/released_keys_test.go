package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

func TestReleasedKeyIsPrunedAfterTheTransactionsThatPrecedeIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE page (id int PRIMARY KEY, org_id bigint); CREATE TABLE line (id int PRIMARY KEY, page_id int); INSERT INTO page VALUES (1, 2), (2, 2)",
		"  public.line: {parent: {column: page_id, table: public.page}}\n")
	f.beginNewImport()
	pruner := fence.ReleasedKeyPruner{Conn: f.connectAdmin()}
	requireKeyCount := func(expected string) {
		t.Helper()
		require.NoError(t, pruner.PruneKeys(f.ctx))
		require.Equal(t, expected, f.queryText(f.admin, "SELECT count(*) FROM cellshift.released_key"))
	}
	requireKeyCount("0")
	firstReader := f.openSnapshot("REPEATABLE READ")
	f.execute(f.app, "DELETE FROM page WHERE id = 1")
	requireKeyCount("1")
	secondReader := f.openSnapshot("REPEATABLE READ")
	f.execute(f.app, "DELETE FROM page WHERE id = 2")
	requireKeyCount("2")
	f.execute(firstReader, "COMMIT")
	requireKeyCount("1")
	requireKeyCount("1")
	f.execute(secondReader, "COMMIT")
	requireKeyCount("0")
}
