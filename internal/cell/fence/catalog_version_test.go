package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
)

// catalogVersions are the schema, code and lock versions.
type catalogVersions [3]int64

func (f *fixture) readCatalogVersions() (versions catalogVersions) {
	f.t.Helper()
	require.NoError(f.t, f.admin.QueryRow(f.ctx, "TABLE cellshift.catalog_version").Scan(&versions[0], &versions[1], &versions[2]))
	return versions
}

func TestDDLAdvancesTheCatalogVersionsOfItsLevel(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	for _, step := range []struct {
		level int
		sql   string
	}{
		{0, "CREATE TEMP TABLE scratch (id serial PRIMARY KEY); CREATE TEMP VIEW scratch_view AS TABLE scratch; DROP TABLE scratch CASCADE"},
		{0, "BEGIN; CREATE TABLE undone (); ROLLBACK"},
		{1, "CREATE INDEX CONCURRENTLY project_n ON project (n)"},
		{1, "DROP INDEX CONCURRENTLY project_n"},
		{1, "GRANT SELECT ON project TO PUBLIC"},
		{2, "ALTER TABLE project ADD COLUMN name text DEFAULT lower('A')"},
		{2, "BEGIN; SAVEPOINT s; CREATE TYPE mood AS ENUM (); ROLLBACK TO s; CREATE TYPE mood AS ENUM (); COMMIT"},
		{2, "DROP TYPE mood"},
		{2, "CREATE FUNCTION lock_transaction() RETURNS void LANGUAGE sql RETURN pg_advisory_xact_lock(1)"},
		{3, `CREATE FUNCTION "Take lock"() RETURNS bool LANGUAGE sql RETURN pg_try_advisory_lock(1)`},
		{2, "CREATE FUNCTION unrelated() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN length(now()::text); END'"},
		{3, `CREATE FUNCTION call_lock() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN public."Take lock" (); END'`},
		{3, "CREATE FUNCTION lock_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM CALL_LOCK(); RETURN NEW; END'"},
		{3, "CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END'"},
		{3, "CREATE FUNCTION run_field() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM ('SELECT 1'::text).run; END $$"},
		{2, "COMMENT ON FUNCTION run IS '" + cellcode.NoLockDeclaration + "'"},
		{2, "CREATE FUNCTION run_declared() RETURNS void LANGUAGE sql RETURN run('SELECT 1')"},
		{3, "COMMENT ON FUNCTION run IS NULL"},
		{1, "COMMENT ON TABLE note IS 'text'"},
		{2, "CREATE FUNCTION delete_notes() RETURNS void LANGUAGE sql AS 'DELETE FROM note'"},
		{3, "CREATE DOMAIN job AS bigint CHECK (pg_try_advisory_lock(VALUE))"},
		{3, "CREATE TRIGGER lock_row BEFORE INSERT ON note FOR EACH ROW EXECUTE FUNCTION lock_row()"},
		{2, "ALTER TABLE note ADD COLUMN body text"},
		{3, "CREATE OR REPLACE FUNCTION delete_notes() RETURNS void LANGUAGE sql BEGIN ATOMIC DELETE FROM note; END"},
		{3, "CREATE VIEW locking_view AS SELECT pg_try_advisory_lock(2)"},
		{3, "ALTER FUNCTION call_lock RENAME TO renamed"},
	} {
		before := f.readCatalogVersions()
		f.execute(f.app, step.sql)
		for index, version := range f.readCatalogVersions() {
			require.Equal(t, index < step.level, version != before[index], "version %d after %s", index, step.sql)
		}
	}
	require.Equal(t, "1", f.queryText(f.app, "SELECT count(*) FROM cellshift.catalog_change"))
}

func TestConcurrentMigrationsEachAdvanceTheCatalogVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	other := pgtest.Connect(t, f.AppDSN)
	f.execute(other, "SET lock_timeout = '1ms'")
	const createSQL = "CREATE OR REPLACE FUNCTION "
	for _, level := range isolationLevels {
		f.execute(f.app, "BEGIN ISOLATION LEVEL "+level+"; "+createSQL+"first() RETURNS int LANGUAGE sql RETURN 1")
		initial := f.readCatalogVersions()
		f.execute(other, "BEGIN ISOLATION LEVEL "+level+"; "+createSQL+"second() RETURNS int LANGUAGE sql RETURN 1; COMMIT")
		afterOther := f.readCatalogVersions()
		f.execute(f.app, "COMMIT")
		require.Greater(t, afterOther[1], initial[1], level)
		require.Greater(t, f.readCatalogVersions()[1], afterOther[1], level)
	}
}

func TestCatalogVersionIsAbsentWhileAnEventTriggerIsDisabled(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	before := f.readCatalogVersions()
	f.execute(f.admin, "ALTER EVENT TRIGGER cellshift_ddl_command_end DISABLE")
	require.Equal(t, "0", f.queryText(f.app, "SELECT count(*) FROM cellshift.catalog_version"))
	f.execute(f.admin, "ALTER EVENT TRIGGER cellshift_ddl_command_end ENABLE ALWAYS")
	require.NotEqual(t, before[1], f.readCatalogVersions()[1])
}
