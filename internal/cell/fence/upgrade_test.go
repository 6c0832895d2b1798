package fence_test

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func readCompressedScript(t *testing.T, path string) string {
	t.Helper()
	file, err := os.Open(path)
	require.NoError(t, err)
	defer func() { _ = file.Close() }()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	script, err := io.ReadAll(reader)
	require.NoError(t, err)
	return string(script)
}

func newEmptyFixture(t *testing.T) *fixture {
	t.Helper()
	database := pgtest.NewDatabase(t)
	config, err := tenancy.Parse([]byte(defaultTenancy))
	require.NoError(t, err)
	return &fixture{Database: database, t: t, ctx: t.Context(), config: config, app: pgtest.Connect(t, database.AppDSN)}
}

// newFormat2Fixture returns a cell that the release with format version 2 has fenced. The
// file has that release's tables, functions and definitions of the tables in defaultTables.
func newFormat2Fixture(t *testing.T) *fixture {
	t.Helper()
	f := newEmptyFixture(t)
	f.execute(f.app, defaultTables)
	f.admin = f.connectAdmin()
	f.execute(f.admin, readCompressedScript(t, "testdata/format_2.sql.gz")+`; SELECT cellshift.register_tenants('{1,2}', '{active,active}', '{1,1}', '{"",""}')`)
	return f
}

// newFormat3Fixture returns defaultTables as the release with format version 3 has fenced them. Tenant 1 has left,
// and its old copy is the target of a reverse job with one preserved row. The file is the output of pg_dump --inserts.
func newFormat3Fixture(t *testing.T) *fixture {
	t.Helper()
	f := newEmptyFixture(t)
	pgtest.Exec(t, f.AdminDSN, readCompressedScript(t, "testdata/format_3.sql.gz"))
	f.admin = f.connectAdmin()
	f.execute(f.admin, "SET cellshift.is_installing = on; SELECT cellshift.rebind_restored_tables(); RESET cellshift.is_installing")
	return f
}

func TestInstallMigratesFormatVersion3(t *testing.T) {
	t.Parallel()
	f := newFormat3Fixture(t)
	const versionSQL = "SELECT format_version FROM cellshift.installation"
	require.Equal(t, "3", f.queryText(f.admin, versionSQL))
	status := f.getStatus()
	requireFence := func() {
		t.Helper()
		f.requireRefused(fence.StateImporting, tenantCheck, tenantWrite, "DELETE FROM note WHERE id = 100", "INSERT INTO attachment VALUES (1, 100)")
		f.execute(f.app, neighbourWrite+`; INSERT INTO project VALUES (21, 2); INSERT INTO note VALUES (201, 21); INSERT INTO attachment VALUES (2001, 201);
			UPDATE note SET project_id = 20 WHERE id = 201; DELETE FROM attachment WHERE id = 2001; DELETE FROM note WHERE id = 201; DELETE FROM project WHERE id = 21`)
		require.Equal(t, status, f.getStatus())
		require.Equal(t, "(100,10,0)", f.queryText(f.admin, "SELECT old_rows[1] FROM cellshift.copy_audit_difference"))
	}
	requireFence()
	// The earlier trigger functions run until each table is installed again.
	require.NoError(t, fence.InstallRuntime(f.ctx, f.admin))
	requireFence()
	f.install()
	requireFence()
	require.Equal(t, "6", f.queryText(f.admin, versionSQL))

	// A release that changes only functions runs every migration again.
	f.execute(f.admin, "UPDATE cellshift.installation SET runtime_digest = ''")
	f.install()
	requireFence()
}

func TestInstallMigratesTheClaimsOfFormatVersion2(t *testing.T) {
	t.Parallel()
	f := newFormat2Fixture(t)
	// Key 2^32 + 301 has the hash of 300. Key 400 is reserved, which records only its hash.
	const insertSameHashSQL = "INSERT INTO note VALUES (4294967597, 20)"
	f.loadSchema()
	link := f.getFirstLink("note")
	f.execute(f.admin, fmt.Sprintf(`INSERT INTO cellshift.ownership (tenant, state, epoch) VALUES ('3', 'importing', 1); INSERT INTO cellshift.lease (tenant) VALUES ('3');
		SELECT cellshift.add_to_filter('{3}'), cellshift.refresh_import_flag();
		INSERT INTO cellshift.detached_parent VALUES ('3', 'public.note', 'id', '300', cellshift.create_claim(%s)), ('3', '', '', %[2]s, cellshift.create_claim(%[2]s))`,
		link.GetKeyHashExpression("300"), link.GetKeyHashExpression("400")))
	requireClaims := func() {
		t.Helper()
		for _, sql := range []string{"INSERT INTO note VALUES (300, 20)", "INSERT INTO note VALUES (400, 20)"} {
			require.ErrorContains(t, f.try(f.app, sql), "reserved for tenant 3", sql)
		}
		f.requireRefused(fence.StateImporting, "INSERT INTO attachment VALUES (1, 300)")
		f.execute(f.app, "INSERT INTO project SELECT max(id) + 1, 2 FROM project")
	}
	requireClaims()
	require.ErrorContains(t, f.try(f.app, insertSameHashSQL), "reserved for tenant 3")
	f.execute(f.app, "DELETE FROM note WHERE id = 200")

	// The earlier trigger functions run until each table is installed again.
	require.NoError(t, fence.InstallRuntime(f.ctx, f.admin))
	requireClaims()
	f.install()
	requireClaims()
	f.execute(f.app, insertSameHashSQL)
	require.Equal(t, "6", f.queryText(f.admin, "SELECT format_version FROM cellshift.installation"))
	require.Equal(t, "1", f.queryText(f.admin, "SELECT count(*) FROM cellshift.released_key r WHERE "+fence.GetReleasedPredicate(link, "r", "200")))
}

func TestDefinitionsOfFormatVersion2FollowRenames(t *testing.T) {
	t.Parallel()
	f := newFormat2Fixture(t)
	f.execute(f.app, treeTable)
	var err error
	f.config, err = tenancy.Parse([]byte(defaultTenancy + treeRule))
	require.NoError(t, err)
	for _, statement := range f.loadSchema().GetFunctionDDL()[:3] { // That release had three functions per tree.
		f.execute(f.admin, fmt.Sprintf("SELECT cellshift.install_owner_function(%s, left(encode(sha256(convert_to(%[1]s, 'UTF8')), 'hex'), 32))", pg.QuoteLiteral(statement)))
	}
	f.execute(f.admin, `SELECT cellshift.register_table('folder'::regclass, definition || jsonb_build_object('name', '"public"."folder"', 'columns', '{id, parent_id, org_id}'::text[]), '')
		FROM cellshift.fenced_table WHERE relation = 'project'::regclass`)
	require.NoError(t, fence.InstallRuntime(f.ctx, f.admin))
	f.moveAway()

	f.execute(f.app, "ALTER TABLE project RENAME org_id TO owner_id; ALTER TABLE project RENAME TO venture; ALTER TABLE attachment RENAME note_id TO memo_id")
	f.requireRefused(fence.StateSealed, "UPDATE venture SET n = 1 WHERE id = 10", "DELETE FROM note WHERE id = 100", "UPDATE attachment SET n = 1 WHERE id = 1000")
	f.execute(f.app, "UPDATE venture SET n = 1 WHERE id = 20; UPDATE attachment SET n = 1 WHERE id = 2000")
	f.execute(f.app, "ALTER TABLE venture RENAME owner_id TO org_id; ALTER TABLE venture RENAME TO project; ALTER TABLE attachment RENAME memo_id TO note_id")

	// The functions of the tree keep their names, so Install does not replace them.
	const versionsSQL = "SELECT string_agg(xmin::text, ' ' ORDER BY function_name) FROM cellshift.owner_function WHERE function_name !~ 'replacement'"
	versions := f.queryText(f.admin, versionsSQL)
	f.install()
	require.Equal(t, versions, f.queryText(f.admin, versionsSQL))
	f.execute(f.app, "ALTER TABLE folder RENAME parent_id TO above_id; UPDATE folder SET n = 1 WHERE id = 4")
	f.requireRefused(fence.StateSealed, "UPDATE folder SET n = 1 WHERE id = 2")
}

func TestMigratedSchemaEqualsNewSchema(t *testing.T) {
	t.Parallel()
	const describeSQL = `SELECT string_agg(line, E'\n' ORDER BY line) FROM (
		SELECT concat_ws(' ', table_name, column_name, data_type, is_nullable, column_default) FROM information_schema.columns WHERE table_schema = 'cellshift'
		UNION ALL SELECT indexdef FROM pg_indexes WHERE schemaname = 'cellshift'
		UNION ALL SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'cellshift'::regnamespace) AS lines(line)`
	// Shared rows have a constraint trigger, which a cell of format version 3 has in any case.
	const sharedTable, sharedRule = "CREATE TABLE public.author (id int PRIMARY KEY)", "  public.author: shared"
	migrated, created := newFormat2Fixture(t), newFixture(t, sharedTable, sharedRule)
	for _, f := range []*fixture{migrated, newFormat3Fixture(t)} {
		f.execute(f.app, sharedTable)
		f.applyTenancy(defaultTenancy + sharedRule)
		require.Equal(t, created.queryText(created.admin, describeSQL), f.queryText(f.admin, describeSQL))
	}
	// The previous admit_row makes this call, and can have started before the upgrade's commit.
	migrated.execute(migrated.admin, "SELECT cellshift.log_links('note'::regclass, '{1}', false, false, '{id}', '{false}', '{100}', NULL)")
}

func TestTenantRegisteredDuringAnUpgradeIsFenced(t *testing.T) {
	// A run counts only if its polls see the upgrade in progress.
	for run, overlapCount := 0, 0; overlapCount < 5 && !t.Failed(); run++ {
		require.Less(t, run, 50, "too few registrations overlapped an upgrade")
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			f := newFormat2Fixture(t)
			schema, installer, controller := f.loadSchema(), f.connectAdmin(), f.connectAdmin()
			installed := make(chan error, 1)
			go func() { installed <- fence.Install(f.ctx, installer, schema, "cell-1") }()
			// The upgrade holds the installation's lock and the filter's.
			isLockedSQL := fmt.Sprintf("SELECT count(*) > 0 FROM pg_locks WHERE objid::bigint = hashtextextended('filter', 4) & 4294967295 AND pid = %d", installer.PgConn().PID())
			for len(installed) == 0 {
				if f.queryText(f.admin, isLockedSQL) == "true" {
					overlapCount++
					break
				}
			}
			registration := []fence.Status{{Tenant: "3", State: fence.StateForeign, Epoch: 1, Owner: "cell-2"}}
			if err := fence.Register(f.ctx, controller, registration); err != nil {
				require.NoError(t, fence.Register(f.ctx, controller, registration), "retry after %v", err)
			}
			require.NoError(t, <-installed)
			require.NoError(t, fence.CheckInstalled(f.ctx, f.admin, schema))

			f.requireRefused(fence.StateForeign, "INSERT INTO org VALUES (3)")
		})
	}
}
