package fence_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

// bulkTables has 3,000 items of the neighbour, enough for the cache of owners, and then one of tenant 1.
const (
	bulkTables = `CREATE TABLE item (id int PRIMARY KEY, note_id bigint REFERENCES note, n int);
		INSERT INTO note SELECT generate_series(201, 210), 20;
		INSERT INTO item SELECT id, 201 + id % 10 FROM generate_series(1, 3000) AS id; INSERT INTO item VALUES (9000, 100)`
	bulkRule           = "  public.item: {parent: {column: note_id, table: public.note}}\n"
	neighbourBulkWrite = "UPDATE item SET n = 1 WHERE id <= 3000;"
	listTokensSQL      = `SELECT name, current_setting(name, true) AS tokens FROM generate_series(0, 255) AS number, concat('cellshift.unfiltered_', lpad(to_hex(number), 2, '0')) AS name`
)

func TestBulkStatementLooksEachParentUpOnce(t *testing.T) {
	t.Parallel()
	f := newFixtureIn(t, newDatabaseWithStablePlans(t), bulkTables, bulkRule)
	f.startLog()
	f.beginExport()
	countScans := func() int {
		count, err := strconv.Atoi(f.queryText(f.app, "SELECT seq_scan + idx_scan FROM pg_stat_xact_user_tables WHERE relname = 'project'"))
		require.NoError(t, err)
		return count
	}
	f.execute(f.app, "BEGIN")
	scanCount := countScans()
	f.execute(f.app, "UPDATE item SET n = 1; INSERT INTO item SELECT id + 10000, note_id FROM item")
	require.Equal(t, 2*11, countScans()-scanCount)
	f.requireLogged("COMMIT", "r 1 item 9000", "r 1 item 19000")
	f.requireLogged("UPDATE item SET note_id = CASE id WHEN 2999 THEN 100 WHEN 9000 THEN 201 ELSE note_id END WHERE id < 10000", "r 1 item 2999", "r 1 item 9000")

	require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
	f.execute(f.app, "UPDATE item SET n = 2 WHERE note_id > 100")
	f.requireRefused(fence.StateSealed, "UPDATE item SET n = 3", neighbourBulkWrite+"DELETE FROM item", "INSERT INTO item SELECT id + 20000, note_id FROM item ORDER BY note_id DESC")
}

func TestCachedOwnerDoesNotOutliveItsCommand(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, bulkTables+`; CREATE FUNCTION reuse_key() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			DELETE FROM item WHERE note_id = 202; DELETE FROM note WHERE id = 202; INSERT INTO note VALUES (202, 10); INSERT INTO item VALUES (9002, 202); RETURN NULL; END $$;
		CREATE TRIGGER reuse_key AFTER UPDATE ON item FOR EACH ROW WHEN (NEW.id = 2000 AND NEW.n = 7) EXECUTE FUNCTION reuse_key()`, bulkRule)
	for _, step := range []struct{ sql, message string }{
		// A rollback gives the parent back to tenant 1.
		{"BEGIN; SAVEPOINT s; UPDATE note SET project_id = 20 WHERE id = 100; UPDATE item SET n = 1; ROLLBACK TO s; UPDATE item SET n = 1; COMMIT", "r 1 item 9000"},
		// The key of a cached parent passes to tenant 1, in a later statement and in a trigger.
		{neighbourBulkWrite + "DELETE FROM item WHERE note_id = 203; DELETE FROM note WHERE id = 203; INSERT INTO note VALUES (203, 10); INSERT INTO item VALUES (9001, 203)", "r 1 item 9001"},
		{"UPDATE item SET n = 7 WHERE id <= 3000", "r 1 item 9002"},
	} {
		f.execute(f.app, step.sql)
		require.Contains(t, f.readLog(), step.message, step.sql)
	}
}

func TestClientCannotForgeCachedOwner(t *testing.T) {
	t.Parallel()
	f := newFixture(t, bulkTables, bulkRule)
	f.execute(f.app, "BEGIN; UPDATE note SET project_id = 20 WHERE id = 100; COMMIT")
	f.beginExport()
	// The client keeps the tokens from a time when the neighbour had note 100, in every setting.
	f.execute(f.app, "BEGIN; UPDATE item SET n = 1")
	tokens := f.queryText(f.app, "SELECT string_agg(tokens, '') FROM ("+listTokensSQL+") AS settings")
	require.Len(t, tokens, 11*24)
	f.execute(f.app, "COMMIT; UPDATE note SET project_id = 10 WHERE id = 100; SELECT set_config(name, '"+tokens+"', false) FROM ("+listTokensSQL+") AS settings")
	require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
	f.requireRefused(fence.StateSealed, "UPDATE item SET n = 2")

	// A client that receives the plans would see the secret, so nothing is cached for it.
	reader := f.connectApp("SET debug_print_plan = on; BEGIN;" + neighbourBulkWrite)
	require.Equal(t, "NULL", f.queryText(reader, "SELECT string_agg(tokens, '') FROM ("+listTokensSQL+") AS settings"))
}

func TestBulkStatementResolvesNoNameInTheWritersSearchPath(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginExport()
	f.execute(f.admin, "SELECT cellshift.expect_import('1', 2);"+overloadsSQL)
	f.execute(f.app, `SET search_path = overloads, pg_catalog, public; INSERT INTO project SELECT pg_catalog.generate_series(1000, 3999), 2;
		INSERT INTO note SELECT pg_catalog.generate_series(1000, 3999), 20; INSERT INTO attachment SELECT pg_catalog.generate_series(3000, 5999), 200;
		UPDATE note SET n = 1; UPDATE attachment SET n = 1; DELETE FROM attachment`)
}

func TestBulkStatementLooksTheMovingTenantsParentsUpOnce(t *testing.T) {
	t.Parallel()
	// Every fourth item is the neighbour's. A trigger names the neighbour as the cached tenant in the middle of a statement.
	f := newFixtureIn(t, newDatabaseWithStablePlans(t), `CREATE TABLE item (id int PRIMARY KEY, note_id bigint REFERENCES note, n int);
		INSERT INTO note VALUES (101, 10), (102, 11); INSERT INTO item SELECT id, ('{200, 100, 101, 102}'::int[])[1 + id % 4] FROM generate_series(1, 2400) AS id;
		CREATE FUNCTION forge_tenant() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET LOCAL cellshift.cached_tenant = 2; RETURN NULL; END $$;
		CREATE TRIGGER forge_tenant AFTER UPDATE ON item FOR EACH ROW WHEN (NEW.id = 1000) EXECUTE FUNCTION forge_tenant()`, bulkRule)
	f.startLog()
	f.beginExport()
	var messages []string
	for id := 1; id <= 2400; id++ {
		if id%4 != 0 {
			messages = append(messages, "r 1 item "+strconv.Itoa(id))
		}
	}
	const countScansSQL = "SELECT seq_scan + idx_scan FROM pg_stat_xact_user_tables WHERE relname = 'project'"
	f.execute(f.app, "BEGIN")
	scanCount := f.queryText(f.app, countScansSQL)
	f.execute(f.app, "UPDATE item SET n = 1")
	require.Equal(t, "5", f.queryText(f.app, "("+countScansSQL+") - "+scanCount), "expected one lookup per parent, and one after the forgery")
	f.requireLogged("COMMIT", messages...)

	require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
	f.requireRefused(fence.StateSealed, "UPDATE item SET n = 2")
}
