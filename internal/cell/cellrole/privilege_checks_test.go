package cellrole

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	checkedSchemaSQL = `CREATE TABLE org (id int PRIMARY KEY); INSERT INTO org VALUES (1), (2);
		CREATE TABLE item (id serial PRIMARY KEY, org_id int REFERENCES org, name text); CREATE VIEW item_view AS TABLE item;
		CREATE TABLE plan (id int PRIMARY KEY); CREATE DOMAIN amount AS int; CREATE TYPE color AS ENUM ('red');
		CREATE FUNCTION compute(value int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN value; END';
		CREATE FUNCTION inlined(value int) RETURNS int LANGUAGE sql RETURN value;
		CREATE FUNCTION parse_color(text) RETURNS color LANGUAGE sql RETURN 'red'::color;
		CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE TRIGGER touch BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION touch()`
	checkedTenancyFile = "root: {table: org, key: id}\ndefault_columns: [org_id]\ntables: {plan: reference}\n"
	trustedOwnerRemedy = "`trusted_owners: [\"app\"]`"
)

// checkedCell is a cell with checkedSchemaSQL, whose fence belongs to the cell's role.
type checkedCell struct {
	pgtest.Database
	t                *testing.T
	role, app, admin *pgx.Conn
}

func newCheckedCell(t *testing.T) *checkedCell {
	t.Helper()
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t)
	pgtest.Exec(t, database.AppDSN, checkedSchemaSQL)
	role, err := pg.Connect(t.Context(), installRole(t, database))
	require.NoError(t, err)
	t.Cleanup(func() { pg.Close(role) })
	return &checkedCell{Database: database, t: t, role: role, app: pgtest.Connect(t, database.AppDSN), admin: pgtest.Connect(t, database.AdminDSN)}
}

func (cell *checkedCell) loadSchema(file string) *tenancy.Schema {
	cell.t.Helper()
	config, err := tenancy.Parse([]byte(file))
	require.NoError(cell.t, err)
	schema, err := tenancy.LoadSchema(cell.t.Context(), cell.role, config)
	require.NoError(cell.t, err)
	return schema
}

func (cell *checkedCell) applyTenancy(file string) {
	cell.t.Helper()
	schema := cell.loadSchema(file)
	require.NoError(cell.t, fence.Install(cell.t.Context(), cell.role, schema, "cell-1"))
	require.NoError(cell.t, fence.SavePrivilegePolicy(cell.t.Context(), cell.role, schema))
}

func (cell *checkedCell) execute(conn *pgx.Conn, sql string) error {
	return conn.PgConn().Exec(cell.t.Context(), sql).Close()
}

// tryInTransaction rolls sql back.
func (cell *checkedCell) tryInTransaction(conn *pgx.Conn, sql string) error {
	cell.t.Helper()
	err := cell.execute(conn, "BEGIN;"+sql)
	require.NoError(cell.t, cell.execute(conn, "ROLLBACK"))
	return err
}

func assertRefused(t *testing.T, err error, remedy, sql string) {
	t.Helper()
	if assert.ErrorContains(t, err, remedy, sql) {
		assert.True(t, pg.HasCode(err, pgerrcode.InsufficientPrivilege), "%s: %v", sql, err)
	}
}

func TestCodeOfAnUntrustedRoleIsRefused(t *testing.T) {
	cell := newCheckedCell(t)
	statements := []string{
		"CREATE FUNCTION indexed(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN 1",
		"CREATE FUNCTION pg_temp.indexed(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN 1",
		"ALTER FUNCTION compute IMMUTABLE",
		"CREATE INDEX ON item (inlined(id))",
		"CREATE STATISTICS item_statistics ON (inlined(id) + 1) FROM item",
		"CREATE TABLE event (org_id int) PARTITION BY LIST ((inlined(org_id) + 1))",
		"ALTER TABLE item ADD CHECK (compute(id) > 0)",
		"SET cellshift.is_installing = on; SAVEPOINT nested; ALTER TABLE item ADD CHECK (compute(id) > 0)",
		"DO 'BEGIN ALTER TABLE item ADD CHECK (compute(id) > 0); END'",
		"ALTER TABLE item ALTER org_id SET DEFAULT compute(1)",
		"ALTER TABLE item ADD CHECK (query_to_xml('SELECT', true, true, '') IS NOT NULL)",
		"ALTER TABLE item ADD CHECK (set_config('role', 'none', true) <> '')",
		"ALTER TABLE item ADD CHECK (cellshift_admin.evaluate_row(true)) NOT VALID",
		"ALTER TABLE item ENABLE ALWAYS TRIGGER touch",
		"ALTER TABLE item ENABLE REPLICA TRIGGER touch",
		"CREATE DOMAIN positive AS int CHECK (compute(VALUE) > 0)",
		"CREATE DOMAIN counter AS int DEFAULT compute(1)",
		"ALTER DOMAIN amount ADD CHECK (compute(VALUE) > 0)",
		"CREATE CAST (text AS color) WITH FUNCTION parse_color",
		"CREATE OPERATOR !! (RIGHTARG = int, FUNCTION = compute)",
		"CREATE POLICY computed ON item USING (compute(id) > 0)",
		"CREATE RULE computed AS ON INSERT TO item DO ALSO SELECT compute(1)",
		"CREATE VIEW computed AS SELECT compute(1)",
		"CREATE MATERIALIZED VIEW computed AS SELECT compute(1) WITH NO DATA",
		"CREATE SCHEMA report CREATE VIEW computed AS SELECT public.compute(1)",
		"ALTER VIEW item_view SET (security_invoker)",
		"CREATE TEMPORARY TABLE child () INHERITS (plan)",
		"CREATE TEMPORARY VIEW computed AS SELECT compute(1); CREATE POLICY computed ON item USING (EXISTS (TABLE computed))",
		"CREATE TEMPORARY TABLE copy (LIKE item); DO $$ BEGIN EXECUTE format('CREATE TRIGGER copy AFTER INSERT ON copy EXECUTE FUNCTION cellshift.fence_%s()', 'item'::regclass::oid); END $$",
	}
	cell.applyTenancy(checkedTenancyFile)
	for _, sql := range statements {
		assertRefused(t, cell.tryInTransaction(cell.app, sql), trustedOwnerRemedy, sql)
	}
	for _, sql := range []string{
		"ALTER TABLE item ADD CHECK (compute(id) > 0)",
		"CREATE FUNCTION verify(int) RETURNS boolean LANGUAGE sql RETURN true; ALTER TABLE item ADD CHECK (verify(id)); ALTER FUNCTION verify OWNER TO app",
	} {
		assertRefused(t, cell.tryInTransaction(cell.admin, sql), trustedOwnerRemedy, sql)
	}

	cell.applyTenancy(checkedTenancyFile + "trusted_owners: [app]")
	for _, sql := range statements {
		assert.NoError(t, cell.tryInTransaction(cell.app, sql), sql)
	}
}

func TestOrdinaryMigrationsNeedNoTrustedOwner(t *testing.T) {
	cell := newCheckedCell(t)
	cell.applyTenancy(checkedTenancyFile)
	require.NoError(t, cell.execute(cell.admin, "CREATE FUNCTION fold_case(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower($1)"))
	for _, sql := range []string{
		`CREATE EXTENSION citext; CREATE EXTENSION pg_trgm; CREATE EXTENSION "uuid-ossp"; CREATE EXTENSION btree_gist`,
		`CREATE TABLE event (id uuid DEFAULT uuid_generate_v4(), token uuid DEFAULT gen_random_uuid(), number bigserial, org_id int REFERENCES org,
			email citext CHECK (email <> '' AND pg_column_size(email) < 100), created_at timestamptz DEFAULT clock_timestamp(),
			words tsvector GENERATED ALWAYS AS (to_tsvector('english', email)) STORED) PARTITION BY LIST (org_id)`,
		"CREATE TABLE event_default PARTITION OF event DEFAULT; CREATE TRIGGER touch BEFORE UPDATE ON event FOR EACH ROW EXECUTE FUNCTION touch()",
		"CREATE INDEX ON item USING gin (lower(name) gin_trgm_ops); CREATE INDEX ON item (fold_case(name))",
		"CREATE INDEX CONCURRENTLY ON item (lower(name), show_trgm(name)) WHERE name IS NOT NULL /* application:shop */",
		"CREATE POLICY own ON item USING (org_id = current_setting('app.org')::int); CREATE VIEW owned AS SELECT count(*) FROM item WHERE cellshift.is_owned(org_id::text)",
		"CREATE MATERIALIZED VIEW summary AS SELECT count(*) AS id FROM item; CREATE UNIQUE INDEX ON summary (id); REFRESH MATERIALIZED VIEW CONCURRENTLY summary",
		"CREATE TEMPORARY TABLE scratch (id int DEFAULT compute(1)); CREATE TEMPORARY VIEW scratch_view AS SELECT compute(id) FROM scratch",
		"CREATE TYPE span AS RANGE (subtype = time); CREATE AGGREGATE total(int) (SFUNC = int4pl, STYPE = int); ALTER DOMAIN amount ADD CHECK (VALUE > 0)",
		"CREATE OR REPLACE FUNCTION compute(value int) RETURNS int LANGUAGE sql STABLE RETURN 2; ALTER FUNCTION compute COST 5; ALTER TABLE event ALTER number TYPE bigint USING compute(org_id)",
	} {
		assert.NoError(t, cell.execute(cell.app, sql), sql)
	}
	found, err := fence.ListUntrustedCode(t.Context(), cell.role, cell.loadSchema(checkedTenancyFile))
	require.NoError(t, err)
	require.Empty(t, found)
	require.ErrorContains(t, cell.execute(cell.app, "CREATE INDEX ON item (id) WHERE cellshift_admin.evaluate_row(true)"), "permission denied for function evaluate_row")
}

func TestTriggersThatFireInAMoversSessionNeedATrustedOwner(t *testing.T) {
	cell := newCheckedCell(t)
	require.NoError(t, cell.execute(cell.app, "CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'"))
	require.NoError(t, cell.execute(cell.admin, "CREATE EVENT TRIGGER log_ddl ON sql_drop EXECUTE FUNCTION log_ddl()"))
	found, err := fence.ListUntrustedCode(t.Context(), cell.role, cell.loadSchema(strings.Replace(checkedTenancyFile, "reference", "global", 1)+"global_home: cell-1"))
	require.NoError(t, err)
	require.Equal(t, []fence.UntrustedCode{
		{Role: "app", Description: "event trigger log_ddl calls function public.log_ddl()"},
		{Role: "app", Description: "trigger touch on table public.item calls function public.touch()"},
	}, found)
}

func TestConcurrentIndexOnUntrustedCodeIsNeverCommitted(t *testing.T) {
	cell := newCheckedCell(t)
	cell.applyTenancy(checkedTenancyFile)
	for _, sql := range []string{
		"CREATE INDEX CONCURRENTLY ON item (INLINED (id))",
		`CREATE INDEX /**/ CONCURRENTLY ON item (U&"inl\0069ned"(id))`,
		"CREATE INDEX CONCURRENTLY ON item (((id).inlined))",
	} {
		assertRefused(t, cell.execute(cell.app, sql), trustedOwnerRemedy, sql)
	}

	// The function becomes visible after the statement has started.
	definer := pgtest.Connect(t, cell.AppDSN)
	require.NoError(t, cell.execute(definer, "BEGIN; LOCK item; ALTER FUNCTION inlined RENAME TO renamed"))
	processID, result := cell.app.PgConn().PID(), make(chan error, 1)
	go func() { result <- cell.execute(cell.app, "CREATE INDEX CONCURRENTLY ON item (renamed(id))") }()
	for !pgtest.QueryValue[bool](t, cell.AdminDSN, "SELECT pg_blocking_pids($1) <> '{}'", processID) {
		time.Sleep(time.Millisecond)
	}
	require.NoError(t, cell.execute(definer, "COMMIT"))
	assertRefused(t, <-result, trustedOwnerRemedy, "renamed function")

	require.NoError(t, cell.execute(cell.app, "SET default_transaction_isolation = serializable"))
	assertRefused(t, cell.execute(cell.app, "CREATE INDEX CONCURRENTLY ON item (id)"), "read committed", "serializable")
	require.Equal(t, 1, pgtest.QueryValue[int](t, cell.AdminDSN, "SELECT count(*) FROM pg_index WHERE indrelid = 'item'::regclass"))
}

func TestUndeclaredRoleGetsNoAccessToACopy(t *testing.T) {
	cell := newCheckedCell(t)
	const file, remedy = checkedTenancyFile + "guarded_roles: [app]\n", "`unguarded_roles: [\"analyst\"]`"
	cell.applyTenancy(file)
	require.NoError(t, cell.execute(cell.admin, `CREATE ROLE readers; CREATE ROLE analyst LOGIN NOINHERIT PASSWORD 'analyst' IN ROLE readers;
		CREATE ROLE cellshift_restricted_app ROLE app; ALTER ROLE app IN DATABASE `+cell.Name+` SET role = cellshift_restricted_app;
		CREATE TABLE base (); CREATE VIEW inner_view AS SELECT id FROM plan; CREATE VIEW outer_view AS TABLE inner_view;
		CREATE VIEW invoker_view WITH (security_invoker) AS TABLE item; GRANT SELECT ON base, outer_view, invoker_view TO analyst`))
	statements := []string{
		"GRANT SELECT ON item TO analyst",
		"GRANT SELECT (name) ON item TO analyst",
		"GRANT DELETE ON item TO readers",
		"GRANT SELECT ON item_view TO analyst",
		"GRANT SELECT ON ALL TABLES IN SCHEMA public TO readers",
		"ALTER TABLE item OWNER TO analyst",
		"ALTER VIEW item_view OWNER TO analyst",
		"ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO analyst; CREATE VIEW later AS TABLE item_view",
		"CREATE VIEW later AS SELECT id FROM plan; GRANT SELECT ON later TO analyst; CREATE OR REPLACE VIEW later AS SELECT id FROM item",
		"CREATE OR REPLACE VIEW inner_view AS SELECT id FROM item",
		"ALTER TABLE item INHERIT base",
		"CREATE RULE return_items AS ON INSERT TO base DO ALSO SELECT id FROM item",
		"ALTER TABLE invoker_view RESET (security_invoker)",
		"CREATE SCHEMA report GRANT SELECT ON public.item TO analyst",
	}
	requireAccepted := func() {
		t.Helper()
		for _, sql := range statements {
			assert.NoError(t, cell.tryInTransaction(cell.admin, sql), sql)
		}
	}
	logIn := func() error {
		conn, err := pg.Connect(t.Context(), pg.ReplaceLogin(cell.AdminDSN, "analyst", "analyst", cell.Name))
		if err == nil {
			pg.Close(conn)
		}
		return err
	}
	requireAccepted()

	require.NoError(t, fence.Register(t.Context(), cell.role, []fence.Status{{Tenant: "1", State: fence.StateActive, Epoch: 1}}))
	require.NoError(t, fence.ForceSeal(t.Context(), cell.role, "1", 2, "cell-2"))
	for _, sql := range statements {
		assertRefused(t, cell.tryInTransaction(cell.admin, sql), remedy, sql)
	}
	assertRefused(t, cell.execute(cell.app, "GRANT SELECT ON item TO PUBLIC"), "not to PUBLIC", "PUBLIC")
	require.NoError(t, cell.execute(cell.app, `CREATE VIEW plan_view AS TABLE plan; GRANT SELECT ON plan_view TO cellshift_restricted_app`))
	require.NoError(t, cell.execute(cell.app, "CREATE OR REPLACE VIEW plan_view AS SELECT id FROM item"))
	require.False(t, pgtest.QueryValue[bool](t, cell.AdminDSN, "SELECT has_table_privilege('cellshift_restricted_app', 'plan_view', 'SELECT')"))
	require.NoError(t, cell.execute(cell.app, "GRANT SELECT ON plan TO analyst, PUBLIC; GRANT INSERT ON item TO analyst"))
	require.NoError(t, logIn())

	require.NoError(t, cell.execute(cell.admin, "GRANT pg_read_all_data TO readers"))
	require.NoError(t, cell.execute(cell.app, "ALTER TABLE item ADD note text"))
	if pgtest.QueryValue[bool](t, cell.AdminDSN, "SELECT current_setting('server_version_num')::int >= 170000") {
		assertRefused(t, logIn(), remedy, "login")
	}
	pgtest.Exec(t, cell.AppDSN, "SELECT")

	cell.applyTenancy(file + `unguarded_roles: ["ana*"]`)
	requireAccepted()
	require.NoError(t, logIn())
}

// The cell's role is no member of an owner with CREATEROLE, nor of pg_database_owner, so such an owner may execute the function through which Cellshift acts as it.
func TestOwnerCannotRunPendingStatementAsTheCellRole(t *testing.T) {
	cell := newCheckedCell(t)
	require.NoError(t, cell.execute(cell.admin, "ALTER ROLE app CREATEROLE"))
	require.NoError(t, ReconcileAccess(t.Context(), cell.role))
	cell.applyTenancy(checkedTenancyFile)
	// Like a trigger of the fence, this plans a query of the table as the cell's role, in the application's session.
	require.NoError(t, cell.execute(cell.role, `CREATE FUNCTION cellshift.count_items() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM public.item';
		GRANT EXECUTE ON FUNCTION cellshift.count_items TO app`))
	functionNames := pgtest.QueryValue[[]string](t, cell.AdminDSN, `SELECT array_agg(oid::regproc::text) FROM pg_proc
		WHERE pronamespace = 'cellshift_admin'::regnamespace AND provolatile = 'i' AND has_function_privilege('app', oid, 'EXECUTE')`)
	require.NotEmpty(t, functionNames)
	for _, name := range functionNames {
		require.NoError(t, cell.execute(cell.app, "SET cellshift.pending_statement = 'SELECT'; CREATE INDEX ON item (id) WHERE id > "+name+"(true)::int"))
	}
	app := pgtest.Connect(t, cell.AppDSN)
	err := cell.execute(app, `SET cellshift.pending_statement = 'DO ''BEGIN RAISE ''''executed as %'''', current_user; END'''; SELECT cellshift.count_items()`)
	require.True(t, pg.HasCode(err, pgerrcode.InsufficientPrivilege), "%v", err)
}

func TestSerializableDefaultDoesNotRefuseLoginsOnAStandby(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Standbys: 1, Synchronous: true, Settings: map[string]string{"synchronous_commit": "remote_apply"}})
	const defaultSQL = "default_transaction_isolation = 'SERIALIZABLE'"
	// Each database gets its event triggers before the default, or after it.
	earlier, later := server.NewDatabase(t), server.NewDatabase(t)
	earlierRole := pgtest.Connect(t, installRole(t, earlier))
	pgtest.Exec(t, earlier.AdminDSN, "ALTER SYSTEM SET "+defaultSQL)
	installRole(t, later)
	require.NoError(t, ReconcileAccess(t.Context(), earlierRole))
	pgtest.Exec(t, earlier.AdminDSN, "CREATE TABLE public.replayed ()")

	for _, database := range []pgtest.Database{earlier, later} {
		config, err := pgx.ParseConfig(string(server.ListStandbys()[0].GetAdminDSN(database.Name)))
		require.NoError(t, err)
		config.RuntimeParams["default_transaction_isolation"] = "serializable"
		standby, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		pg.Close(standby)
	}
}
