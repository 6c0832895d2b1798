package fieldfailures

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/test/testcluster"
)

func TestTargetIsVacuumedAndWarmedBeforeTheCutover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: `DO $$ BEGIN FOR i IN 1 .. 40 LOOP EXECUTE format('CREATE TABLE small_%s (id int PRIMARY KEY, organization_id bigint)', i); END LOOP; END $$`,
		sourceRows: `DO $$ BEGIN FOR i IN 1 .. 40 LOOP
			EXECUTE format('INSERT INTO small_%s SELECT generate_series(1, %s), 1', i, CASE i WHEN 1 THEN 2000 WHEN 2 THEN 10 ELSE 100 END); END LOOP; END $$`,
	}, testcluster.WithSetting("autovacuum", "on"), testcluster.WithSetting("autovacuum_naptime", "1h"), testcluster.WithSetting("effective_cache_size", "8kB"))
	f.startReadyMove()
	f.requestCutover()
	f.waitForReason("the routers to warm the cache of cell-2")
	f.requireRows(target, `SELECT count(*) FILTER (WHERE vacuum_count > 0), count(*) FILTER (WHERE n_mod_since_analyze > 50)
		FROM pg_stat_user_tables WHERE relname LIKE 'small%'`, "(1,0)")
}

func TestVerifiedTablesAreVacuumedDuringTheCopy(t *testing.T) {
	t.Parallel()
	// The copy of the last note waits for an advisory lock on the target.
	f := newFixture(t, application{
		schema: `CREATE FUNCTION wait_for_lock(id bigint) RETURNS boolean LANGUAGE plpgsql AS
				'BEGIN IF id = 500 THEN PERFORM pg_advisory_xact_lock_shared(id); END IF; RETURN true; END';
			ALTER TABLE notes ADD CHECK (wait_for_lock(id));
			DO $$ BEGIN FOR i IN 1 .. 70 LOOP EXECUTE format('CREATE TABLE small_%s (id int PRIMARY KEY, organization_id bigint)', i); END LOOP; END $$`,
		sourceRows: `INSERT INTO notes SELECT generate_series(1, 500), 1;
			DO $$ BEGIN FOR i IN 1 .. 70 LOOP EXECUTE format('INSERT INTO small_%s SELECT generate_series(1, 1500), 1', i); END LOOP; END $$`,
	}, testcluster.WithSetting("autovacuum", "on"), testcluster.WithSetting("autovacuum_naptime", "1h"))
	blocker := f.openSession(target, "SELECT pg_advisory_lock(500)")
	f.startMove("--unthrottled", "--max-streams", "4")
	f.waitForCondition(target, "SELECT count(*) >= 32 FROM pg_stat_user_tables WHERE relname LIKE 'small%' AND vacuum_count > 0")
	f.requireRows(target, "SELECT FROM notes WHERE id = 500")
	f.execInSession(blocker, "SELECT pg_advisory_unlock(500)")
	f.finishMove()
	f.requireCopied(allNotes)
}

// ANALYZE fails on these tables under Cellshift's search_path.
func TestFailingVacuumDoesNotPreventTheCutover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: `CREATE FUNCTION get_offset() RETURNS int LANGUAGE sql IMMUTABLE RETURN 1;
			CREATE FUNCTION add_offset(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN id + get_offset(); END';
			DO $$ BEGIN FOR i IN 1 .. 40 LOOP EXECUTE format('CREATE TABLE small_%s (id int PRIMARY KEY, organization_id bigint); CREATE INDEX ON small_%1$s (add_offset(id))', i); END LOOP; END $$`,
		sourceRows: `DO $$ BEGIN FOR i IN 1 .. 40 LOOP EXECUTE format('INSERT INTO small_%s SELECT generate_series(1, 3000), 1', i); END LOOP; END $$`,
	}, testcluster.WithSetting("autovacuum", "on"), testcluster.WithSetting("autovacuum_naptime", "1h"))
	f.startReadyMove()
	f.finishMove()
	require.Regexp(t, `a table was not vacuumed.*small_\d+.*get_offset`, f.ReadLog("mover-1"))
}
