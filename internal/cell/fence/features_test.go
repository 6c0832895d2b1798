package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	plainTables = `CREATE TABLE org (id bigint PRIMARY KEY); CREATE TABLE item (id bigint PRIMARY KEY, org_id bigint NOT NULL REFERENCES org)`
	plainFile   = "root: {table: public.org, key: id}\ndefault_columns: [org_id]\n"

	// staticFunctionsSQL omits the generated functions.
	staticFunctionsSQL = `pg_proc WHERE pronamespace = 'cellshift'::regnamespace AND proname !~ '_[0-9a-f]{24}$|^fence_[0-9]+$'`
)

func newPlainFixture(t *testing.T) *fixture {
	t.Helper()
	f := newEmptyFixture(t)
	f.execute(f.app, plainTables)
	f.admin = f.connectAdmin()
	f.applyTenancy(plainFile)
	return f
}

// The limits leave room for a few more objects. One that only some tenancy files need belongs in sql/features.
func TestPlainTablesGetNoOptionalFeature(t *testing.T) {
	t.Parallel()
	f := newPlainFixture(t)
	staticCount := f.queryInteger("SELECT count(*) FROM " + staticFunctionsSQL)
	generatedCount := f.queryInteger("SELECT count(*) FROM pg_proc WHERE pronamespace = 'cellshift'::regnamespace") - staticCount
	tableCount := f.queryInteger("SELECT count(*) FROM pg_class WHERE relnamespace = 'cellshift'::regnamespace AND relkind = 'r'")
	t.Logf("%d static functions, %d generated ones and %d tables", staticCount, generatedCount, tableCount)
	require.LessOrEqual(t, staticCount, 490)
	require.LessOrEqual(t, generatedCount, 12)
	require.LessOrEqual(t, tableCount, 85)
	require.Equal(t, "0", f.queryText(f.admin, "SELECT count(*) FROM "+staticFunctionsSQL+" AND proname IN ('admit_replica_write', 'guard_assigned_rows', 'find_new_id', 'exhaust_sequences')"))
}

func TestFeatureIsInstalledWhenTheFileNeedsIt(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ name, rules, functionName string }{
		{"global tables", "global_home: cell-1\ntables: {extra: global}", "admit_replica_write"},
		{"shared rows", "tables: {extra: shared}", "guard_assigned_rows"},
		{"immutable rows", "tables: {extra: {kind: shared, immutable: true}}", "raise_immutable"},
		{"remap", "tables: {extra: {remap: true}}", "find_new_id"},
		{"tenants' sequences", `sequences: {"public.invoice_{tenant}": tenant}`, "exhaust_sequences"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newPlainFixture(t)
			const triggerVersionSQL = "SELECT xmin FROM pg_proc WHERE proname = 'fence_' || 'item'::regclass::oid"
			triggerVersion := f.queryText(f.admin, triggerVersionSQL)
			f.execute(f.app, "CREATE TABLE extra (id bigint PRIMARY KEY, org_id bigint)")
			f.install()

			var err error
			f.config, err = tenancy.Parse([]byte(plainFile + test.rules))
			require.NoError(t, err)
			require.ErrorContains(t, fence.CheckInstalled(f.ctx, f.admin, f.loadSchema()), "the functions of feature")
			f.install()
			require.Equal(t, "false", f.queryText(f.admin, "has_function_privilege('public', 'cellshift."+test.functionName+"'::regproc, 'EXECUTE')"))
			require.Equal(t, triggerVersion, f.queryText(f.admin, triggerVersionSQL), "a move would verify the table again")

			// A later release replaces the functions, whatever the file says then.
			isReplacedSQL := "SELECT ('jit=on' = ANY (proconfig)) IS NOT TRUE FROM pg_proc WHERE oid = 'cellshift." + test.functionName + "'::regproc"
			f.execute(f.admin, "ALTER FUNCTION cellshift."+test.functionName+" SET jit = on; UPDATE cellshift.installation SET runtime_digest = ''")
			require.Equal(t, "false", f.queryText(f.admin, isReplacedSQL))
			require.NoError(t, fence.InstallRuntime(f.ctx, f.admin))
			require.Equal(t, "true", f.queryText(f.admin, isReplacedSQL))
		})
	}
}
