package catalog

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestCheckUnchangedDetectsEachKindOfDDL(t *testing.T) {
	dsn := pgtest.NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, `CREATE SCHEMA cellshift; CREATE TYPE pair AS (a int, b int); CREATE TYPE colour AS ENUM ('red');
		CREATE TABLE org (id int PRIMARY KEY); CREATE TABLE base (org int); CREATE TABLE first () INHERITS (base);
		CREATE TABLE note (id int PRIMARY KEY, org int REFERENCES org, body varchar(9), value pair, shade colour);
		CREATE TABLE event (org int) PARTITION BY LIST (org); CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1);
		CREATE TRIGGER first BEFORE UPDATE ON note FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
		CREATE TRIGGER first BEFORE UPDATE ON event FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`)
	pgtest.Exec(t, dsn, `DO $$ BEGIN FOR i IN 1 .. 120 LOOP EXECUTE format('CREATE TABLE filler_%s (org int)', i); END LOOP; END $$`)
	config, err := tenancy.Parse([]byte("root: {table: org, key: id}\ndefault_columns: [org]"))
	require.NoError(t, err)
	conn := pgtest.Connect(t, dsn)
	readCheckedCatalog := func() *Catalog {
		catalog, err := ReadCatalog(t.Context(), conn, config)
		require.NoError(t, err)
		for range 8 { // The server switches to a generic plan after five executions.
			require.NoError(t, catalog.CheckUnchanged(t.Context(), conn))
		}
		return catalog
	}
	for _, ddl := range []string{
		"ALTER TABLE note RENAME body TO title",
		"ALTER TABLE note ALTER title TYPE text",
		"ALTER TABLE note ALTER title SET NOT NULL",
		"ALTER TABLE note DISABLE TRIGGER first",
		"ALTER TABLE event_1 DISABLE TRIGGER first",
		"ALTER TRIGGER first ON note RENAME TO second",
		"CREATE OR REPLACE TRIGGER second BEFORE UPDATE OF id ON note FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
		"DROP TRIGGER second ON note",
		"CREATE UNIQUE INDEX CONCURRENTLY title_key ON note (title)",
		"DROP INDEX title_key",
		"ALTER TABLE note ADD CONSTRAINT second FOREIGN KEY (id) REFERENCES org NOT VALID",
		"ALTER TABLE note VALIDATE CONSTRAINT second",
		"ALTER TABLE note ALTER CONSTRAINT second DEFERRABLE",
		"ALTER TABLE note RENAME CONSTRAINT second TO third",
		"ALTER TABLE note DROP CONSTRAINT third",
		"ALTER TABLE note INHERIT base",
		"ALTER TABLE note NO INHERIT base",
		"ALTER TABLE note DROP title",
		"ALTER TABLE event DETACH PARTITION event_1",
		"ALTER TYPE pair DROP ATTRIBUTE b",
		"ALTER TYPE colour RENAME VALUE 'red' TO 'blue'",
		"TRUNCATE note",
		"ALTER TABLE note SET UNLOGGED",
		"ALTER TABLE filler_1 RENAME TO renamed",
		"ALTER TABLE filler_2 SET SCHEMA cellshift",
		"CREATE TABLE added (org int)",
	} {
		catalog := readCheckedCatalog()
		pgtest.Exec(t, dsn, ddl)
		for range 2 {
			require.ErrorIs(t, catalog.CheckUnchanged(t.Context(), conn), ErrChanged, ddl)
		}
	}
	catalog := readCheckedCatalog()
	for _, statement := range []string{
		"INSERT INTO org VALUES (1); ANALYZE org", "GRANT SELECT ON note TO PUBLIC", "GRANT USAGE ON SCHEMA public TO PUBLIC", "CREATE SCHEMA unused",
		"ALTER TABLE note SET (fillfactor = 50)", "CREATE TEMPORARY TABLE scratch (org int)",
	} {
		pgtest.Exec(t, dsn, statement)
		require.NoError(t, catalog.CheckUnchanged(t.Context(), conn), statement)
	}
	pgtest.Exec(t, dsn, "ALTER SCHEMA public RENAME TO other")
	require.ErrorIs(t, catalog.CheckUnchanged(t.Context(), conn), ErrChanged)
}

// The fence replaces these functions during any tenant's move, which must not restart the cell's jobs.
func TestCheckUnchangedIgnoresEachFencePredicate(t *testing.T) {
	paths, err := filepath.Glob("../../cell/fence/sql/*.sql")
	require.NoError(t, err)
	var signatures []string
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(`define_predicate\('([^']+)'`).FindAllSubmatch(source, -1) {
			signatures = append(signatures, string(match[1]))
		}
	}
	require.Contains(t, signatures, "cellshift.is_remapped(text)")

	dsn := pgtest.NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, "CREATE SCHEMA cellshift; CREATE TABLE org (id int PRIMARY KEY)")
	config, err := tenancy.Parse([]byte("root: {table: org, key: id}"))
	require.NoError(t, err)
	conn := pgtest.Connect(t, dsn)
	catalog, err := ReadCatalog(t.Context(), conn, config)
	require.NoError(t, err)
	for _, signature := range signatures {
		pgtest.Exec(t, dsn, "CREATE FUNCTION "+signature+" RETURNS boolean LANGUAGE sql RETURN true")
		require.NoError(t, catalog.CheckUnchanged(t.Context(), conn), signature)
	}
	pgtest.Exec(t, dsn, "CREATE FUNCTION cellshift.other_function() RETURNS boolean LANGUAGE sql RETURN true")
	require.ErrorIs(t, catalog.CheckUnchanged(t.Context(), conn), ErrChanged)
}
