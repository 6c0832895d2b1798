package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestCreatorIsTheTenantNamedBeforeTheInsertion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, personTables, personRules)
	f.executeTransactions(checkTenant1+"INSERT INTO person VALUES (10); SET TRANSACTION READ ONLY", "INSERT INTO person VALUES (11);"+checkTenant1)
	require.Equal(t, "1:10", f.queryText(f.admin, "SELECT string_agg(tenant || ':' || key[1], ' ') FROM cellshift.row_creator"))
}

func TestGuardedRoleMustNameItsTenantBeforeASharedInsertion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, personTables, personRules)
	f.execute(f.admin, "INSERT INTO cellshift.guarded_role (role_name, earlier_sessions) VALUES ("+pg.QuoteLiteral(f.queryText(f.app, "SELECT session_user::text"))+", '{}')")
	for _, sql := range []string{"INSERT INTO person VALUES (10);" + checkTenant1, checkTenant1 + "DO 'BEGIN RESET ALL; INSERT INTO person VALUES (10); END'"} {
		require.ErrorContains(t, f.try(f.app, sql), "needs a transaction that has named its tenant (SQLSTATE 55000)")
	}
	f.executeTransactions(checkTenant1+"INSERT INTO person VALUES (10)", "SET LOCAL cellshift.without_tenant = on; INSERT INTO person VALUES (11)")
	require.Equal(t, "1:10", f.queryText(f.admin, "SELECT string_agg(tenant || ':' || key[1], ' ') FROM cellshift.row_creator"))
}

func TestImmutableInsertionOfASealedTenantIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE blob (digest text PRIMARY KEY)", "  blob: {kind: shared, immutable: true, copy: referenced}\n")
	f.beginExport()
	stale := f.connectApp("BEGIN;" + checkTenant1)
	frozen := f.freeze(1)
	f.execute(f.app, checkTenant2+"INSERT INTO blob VALUES ('a')")
	require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
	f.requireRefusal(f.try(stale, "INSERT INTO blob VALUES ('b')"), fence.StateSealed)
}

func TestNeighboursImmutableInsertionWaitsForTheSeal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE blob (digest text PRIMARY KEY)", "  blob: {kind: shared, immutable: true}\n")
	f.beginExport()
	frozen := f.freeze(1)
	result := f.startBlockedSQL(f.app, checkTenant2+"INSERT INTO blob VALUES ('a')")
	require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
	require.NoError(t, <-result)
}

func TestRebuiltTableInheritsTheCreators(t *testing.T) {
	t.Parallel()
	const copySQL = "CREATE TABLE new_tag (LIKE tag INCLUDING ALL); INSERT INTO new_tag TABLE tag;"
	for name, migration := range map[string]string{
		"dropped": copySQL + "DROP TABLE tag; ALTER TABLE new_tag RENAME TO tag",
		"renamed": copySQL + "ALTER TABLE tag RENAME TO old_tag; ALTER TABLE new_tag RENAME TO tag",
		"filled under its name": `SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; ALTER TABLE tag RENAME TO old_tag;
			CREATE TABLE tag (id int CONSTRAINT tag_id PRIMARY KEY); INSERT INTO tag TABLE old_tag; DROP TABLE old_tag`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "CREATE TABLE tag (id int PRIMARY KEY)", "  tag: shared\n")
			f.executeTransactions(checkTenant1+"INSERT INTO tag VALUES (1)", checkTenant2+"INSERT INTO tag VALUES (2)", migration)
			f.install()
			f.install()
			require.Equal(t, "1:1 2:2", f.queryText(f.admin,
				"SELECT coalesce(string_agg(concat(key[1], ':', tenant), ' ' ORDER BY key), '') FROM cellshift.row_creator WHERE relation = 'public.tag'::regclass"))
		})
	}
}
