package cellrole

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// The server has PostgreSQL's default of max_prepared_transactions, which selects the temporary table of execute_as.
func TestMigrationsWorkUnderTheRole(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{Settings: map[string]string{"max_prepared_transactions": "0"}}).NewDatabase(t)
	pgtest.Exec(t, database.AdminDSN, `CREATE SCHEMA shop; GRANT USAGE ON SCHEMA shop TO PUBLIC;
		CREATE TABLE org (id int PRIMARY KEY); CREATE TABLE shop.cart (id int PRIMARY KEY, org_id int); CREATE TABLE shop.item (cart_id int);
		INSERT INTO shop.cart VALUES (1, 1), (2, 2); GRANT SELECT ON shop.cart TO PUBLIC`)
	conn, err := pg.Connect(t.Context(), installRole(t, database))
	require.NoError(t, err)
	defer pg.Close(conn)
	config, err := tenancy.Parse([]byte("root: {table: org, key: id}\ndefault_columns: [org_id]\ntables: {shop.item: {parent: {column: cart_id, table: shop.cart}}}"))
	require.NoError(t, err)
	schema, err := tenancy.LoadSchema(t.Context(), conn, config)
	require.NoError(t, err)
	require.NoError(t, fence.Install(t.Context(), conn, schema, "cell-1"))
	require.NoError(t, fence.Register(t.Context(), conn, []fence.Status{{Tenant: "1", State: fence.StateActive, Epoch: 1}}))
	require.NoError(t, fence.ForceSeal(t.Context(), conn, "1", 2, "cell-2"))
	admin := pgtest.Connect(t, database.AdminDSN)
	requireFenced := func(table string) {
		t.Helper()
		_, err := admin.Exec(t.Context(), "INSERT INTO "+table+" VALUES (2)")
		require.NoError(t, err)
		_, err = admin.Exec(t.Context(), "INSERT INTO "+table+" VALUES (1)")
		require.ErrorContains(t, err, "does not own tenant 1")
	}

	for _, revocation := range []string{"REVOKE ALL ON SCHEMA shop FROM PUBLIC", "REVOKE ALL ON ALL TABLES IN SCHEMA shop FROM PUBLIC"} {
		pgtest.Exec(t, database.AdminDSN, revocation)
		requireFenced("shop.item")
	}

	// No extension of PostgreSQL itself has a table, so an event trigger adds such DDL to the script of one.
	pgtest.Exec(t, database.AdminDSN, `CREATE FUNCTION extend_script() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
			IF to_regclass('public.member') IS NULL THEN CREATE TABLE public.member (org_id int); CREATE TABLE public.obsolete (); DROP TABLE public.obsolete; END IF; END $$;
		CREATE EVENT TRIGGER extend_script ON ddl_command_end WHEN TAG IN ('CREATE FUNCTION') EXECUTE FUNCTION extend_script()`)
	pgtest.Exec(t, database.AdminDSN, "CREATE EXTENSION citext; DROP EVENT TRIGGER extend_script")
	require.Equal(t, []string{"member"}, pgtest.QueryValue[[]string](t, database.AdminDSN,
		"SELECT array_agg(objid::regclass::text) FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e'"))

	pgtest.Exec(t, database.AdminDSN, `CREATE TABLE ddl_log (tag text);
		CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO ddl_log VALUES (TG_TAG); END';
		CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl();
		CREATE TABLE later (org_id int); CREATE INDEX ON later (org_id)`)
	requireFenced("later")
	schema, err = tenancy.LoadSchema(t.Context(), conn, config)
	require.NoError(t, err)
	require.NoError(t, fence.Install(t.Context(), conn, schema, "cell-1"))
	require.Equal(t, []string{"CREATE TABLE", "CREATE INDEX"}, pgtest.QueryValue[[]string](t, database.AdminDSN, "SELECT array_agg(tag) FROM ddl_log"))
}
