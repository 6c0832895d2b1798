package fence_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
)

func runClient(t *testing.T, program string, dsn domain.DSN, arguments ...string) {
	t.Helper()
	installation, err := pginstall.FindInstallation("")
	require.NoError(t, err)
	config, err := pg.ParseConfig(dsn)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), filepath.Join(installation.BinDirectory, program), append(arguments, "--dbname="+config.Database)...)
	command.Env = append(os.Environ(), "PGHOST="+config.Host, fmt.Sprintf("PGPORT=%d", config.Port), "PGUSER="+config.User, "PGPASSWORD="+config.Password)
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
}

// restoreInto returns the fixture of database, after it has restored a dump of f into it.
func (f *fixture) restoreInto(database pgtest.Database) *fixture {
	f.t.Helper()
	archive := filepath.Join(f.t.TempDir(), "archive")
	runClient(f.t, "pg_dump", f.AdminDSN, "--format=custom", "--file="+archive)
	runClient(f.t, "pg_restore", database.AdminDSN, "--exit-on-error", archive)
	restored := &fixture{Database: database, t: f.t, ctx: f.ctx, config: f.config, app: pgtest.Connect(f.t, database.AppDSN)}
	restored.admin = restored.connectAdmin()
	return restored
}

func TestDumpRestoresFence(t *testing.T) {
	t.Parallel()
	original := newFixture(t, treeTable, treeRule)
	original.moveAway()
	f := original.restoreInto(pgtest.NewDatabase(t))
	require.ErrorIs(t, fence.CheckInstalled(f.ctx, f.admin, f.loadSchema()), fence.ErrNotInstalled, "the tables have new OIDs")
	for range 2 {
		f.requireRefused(fence.StateSealed, tenantWrite, tenantCheck, "DELETE FROM folder WHERE id = 2")
		f.execute(f.app, neighbourWrite)
		f.install()
	}
	const countSQL = "SELECT (SELECT count(*) FROM pg_trigger) || ' ' || count(*) FROM pg_proc"
	require.Equal(t, original.queryText(original.admin, countSQL), f.queryText(f.admin, countSQL))
}

// Two new servers issue the same OIDs, so the old OIDs name other relations after the restore.
func TestRestoreOnAnotherServerRebindsEveryTable(t *testing.T) {
	t.Parallel()
	const tableCount = 60
	tables := fmt.Sprintf(`DO $$ BEGIN FOR n IN 1..%d LOOP EXECUTE format('CREATE TABLE item_%%1$s (unused int, id int PRIMARY KEY, org_id int, body text);
		ALTER TABLE item_%%1$s DROP unused; INSERT INTO item_%%1$s VALUES (1, 1), (2, 2)', n); END LOOP; END $$;
		CREATE TABLE audit (actor_org int); INSERT INTO audit VALUES (1)`, tableCount)
	original := newFixtureIn(t, pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t), tables, "  public.audit: {column: actor_org}")
	original.moveAway()
	original.applyTenancy(defaultTenancy) // Table audit has no rule now, and stays fenced.
	f := original.restoreInto(pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t))
	const misboundSQL = "SELECT count(*) FROM cellshift.fenced_table JOIN pg_class ON oid = relation WHERE cellshift.quote_table(oid) <> quoted_name"
	require.NotEqual(t, "0", f.queryText(f.admin, misboundSQL))

	f.install()
	require.Equal(t, "0", f.queryText(f.admin, misboundSQL))
	f.requireRefused(fence.StateSealed, "DELETE FROM audit", "DELETE FROM attachment WHERE id = 1000")
	for number := 1; number <= tableCount; number++ {
		f.execute(f.app, fmt.Sprintf("ALTER TABLE item_%[1]d RENAME org_id TO owner_id; INSERT INTO item_%[1]d VALUES (3, 2)", number))
		f.requireRefused(fence.StateSealed, fmt.Sprintf("INSERT INTO item_%d VALUES (4, 1)", number))
	}
}

func TestOnlyReadersOfEveryRowCanReadTheSchema(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	runClient(t, "pg_dump", f.AppDSN, "--file="+filepath.Join(t.TempDir(), "dump"))
	require.ErrorContains(t, f.try(f.app, "DELETE FROM cellshift.ownership"), "permission denied")

	role := f.Name + "_reader"
	f.execute(f.admin, "CREATE ROLE "+role)
	for _, step := range []struct{ change, expected string }{
		{"GRANT SELECT ON org, project TO " + role, "owner: true, reader: false"},
		{"GRANT SELECT ON ALL TABLES IN SCHEMA public TO " + role, "owner: true, reader: true"},
		{"ALTER TABLE note ENABLE ROW LEVEL SECURITY", "owner: true, reader: false"},
		{"ALTER TABLE note FORCE ROW LEVEL SECURITY", "owner: false, reader: false"},
		{"ALTER TABLE note DISABLE ROW LEVEL SECURITY", "owner: true, reader: true"},
		{"REVOKE SELECT ON note FROM " + role, "owner: true, reader: false"},
		// An administrator's own grant stays.
		{"GRANT SELECT ON ALL TABLES IN SCHEMA cellshift TO " + role, "owner: true, reader: true"},
	} {
		f.execute(f.admin, step.change)
		f.install()
		require.Equal(t, step.expected, f.queryText(f.admin, fmt.Sprintf(`SELECT 'owner: ' || has_table_privilege('app', saved_rows, 'SELECT')
			|| ', reader: ' || has_table_privilege('%s', saved_rows, 'SELECT') FROM text('cellshift.copy_audit_difference') AS saved_rows`, role)), step.change)
	}
}

func TestDefaultPrivilegesDoNotExposeSavedRows(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	pgtest.Exec(t, database.AdminDSN, "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO app, PUBLIC")
	f := newFixtureIn(t, database, "ALTER TABLE note ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY", "")
	const readSQL = "SELECT FROM cellshift.copy_audit_difference"
	require.ErrorContains(t, f.try(f.app, readSQL), "permission denied")
	f.execute(f.app, "ALTER TABLE note DISABLE ROW LEVEL SECURITY")
	f.install()
	f.execute(f.app, readSQL)
}

func TestBoundaryWritesFollowRestoredTables(t *testing.T) {
	t.Parallel()
	original := newFixture(t, boundaryTables, boundaryRules)
	original.beginExport()
	original.execute(original.app, "INSERT INTO export_job VALUES (1, 100)")
	f := original.restoreInto(pgtest.NewDatabase(t))
	f.install()
	writes, err := fence.ListBoundaryWrites(f.ctx, f.admin, "1", 10)
	require.NoError(t, err)
	require.Len(t, writes, 1)
	require.Equal(t, f.queryText(f.admin, "'export_job'::regclass::oid"), fmt.Sprint(writes[0].TableOID))
}
