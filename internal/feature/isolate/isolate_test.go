package isolate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/cell/cellrole"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/feature/idrange/idrangetest"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func loadSchema(t *testing.T, dsn domain.DSN) *tenancy.Schema {
	config, err := tenancy.Parse([]byte("root: {table: orgs, key: id}\ndefault_columns: [org]\ntables: {plans: reference, billing.rates: reference, jobs: local, users: shared}"))
	require.NoError(t, err)
	schema, err := tenancy.LoadSchema(t.Context(), pgtest.Connect(t, dsn), config)
	require.NoError(t, err)
	return schema
}

func TestCreateDatabase(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	pgtest.Exec(t, database.AdminDSN, fmt.Sprintf(`CREATE EXTENSION citext;
		ALTER DATABASE %[1]s SET search_path = "Odd schema", public; ALTER ROLE app IN DATABASE %[1]s SET work_mem = '5MB'; REVOKE TEMPORARY ON DATABASE %[1]s FROM PUBLIC`,
		pg.QuoteIdentifier(database.Name)))
	pgtest.Exec(t, database.AppDSN, `
		CREATE TABLE plans (id serial PRIMARY KEY, name citext, label text GENERATED ALWAYS AS (upper(name::text)) STORED); INSERT INTO plans (name) VALUES ('free'), ('gold');
		CREATE TABLE orgs (id int PRIMARY KEY, plan int REFERENCES plans); INSERT INTO orgs VALUES (9, 1);
		CREATE TABLE jobs (id int, org int REFERENCES orgs); INSERT INTO jobs VALUES (1, NULL), (2, 9);
		CREATE FUNCTION is_owner(int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN current_user = 'app' AND session_user <> 'postgres'; END $$;
		ALTER TABLE plans ADD CHECK (is_owner(id));
		CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1);
		CREATE TABLE "My items" (id bigserial, org int) PARTITION BY LIST (org); CREATE TABLE items_default PARTITION OF "My items" DEFAULT; INSERT INTO "My items" (org) VALUES (9);
		CREATE TRIGGER own BEFORE UPDATE ON orgs FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
		CREATE MATERIALIZED VIEW plan_names AS SELECT name FROM plans; GRANT SELECT ON plans TO PUBLIC;
		CREATE FUNCTION refuse_superuser() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
			IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) AND current_database() ~ '_staging_' THEN RAISE 'runs as %', current_user; END IF;
			RETURN 1; END $$;
		CREATE TABLE events (org int, day int GENERATED ALWAYS AS (refuse_superuser()) STORED) PARTITION BY LIST ((org + refuse_superuser()));
		CREATE INDEX ON orgs ((id + refuse_superuser()))`)
	pgtest.Exec(t, database.AdminDSN, `CREATE SCHEMA billing; CREATE TABLE billing.rates (id serial PRIMARY KEY); INSERT INTO billing.rates DEFAULT VALUES;
		CREATE TABLE billing.invoices (org int, rate int REFERENCES billing.rates); ALTER TABLE billing.invoices OWNER TO app;
		GRANT USAGE ON SCHEMA billing TO app; GRANT SELECT ON billing.rates TO app`)
	conn, err := pg.Connect(t.Context(), database.AdminDSN)
	require.NoError(t, err)
	defer pg.Close(conn)
	schema := loadSchema(t, database.AdminDSN)
	require.NoError(t, fence.Install(t.Context(), conn, schema, "cell-2"))
	require.NoError(t, idrange.AssignIDRanges(t.Context(), &idrangetest.Store{}, "cell-2", map[domain.CellName]domain.DSN{"cell-2": database.AdminDSN}, schema))
	roleDSN, err := cellrole.Install(t.Context(), conn, database.AdminDSN, "")
	require.NoError(t, err)
	access := Access{AdminDSN: database.AdminDSN, RoleDSN: roleDSN}
	source := Source{DSN: roleDSN, Schema: schema, Config: &tenancy.Config{}}

	const tenant = "Jiva's Systems"
	name := getDatabaseName(database.Name, tenant)
	pgtest.Exec(t, database.AdminDSN, "CREATE DATABASE "+name+stagingInfix+"leftover")
	dsns := make([]domain.DSN, 3)
	var group errgroup.Group
	for index := range dsns {
		group.Go(func() (err error) {
			dsns[index], err = CreateDatabase(t.Context(), source, access, tenant)
			return err
		})
	}
	require.NoError(t, group.Wait())
	repeated, err := CreateDatabase(t.Context(), source, access, tenant)
	require.NoError(t, err)
	require.Equal(t, []domain.DSN{repeated, repeated, repeated}, dsns)
	require.EqualValues(t, 1, pgtest.QueryValue[int64](t, repeated, `SELECT count(*) FROM pg_database WHERE starts_with(datname, $1)`, name))
	require.Empty(t, tenancy.CompareSchemas(schema, loadSchema(t, repeated)))

	appDSN := pg.ReplaceDatabase(database.AppDSN, name)
	for sql, expected := range map[string]string{
		`SELECT string_agg(label, ',' ORDER BY id) FROM plans`: "FREE,GOLD",
		`SELECT nextval('plans_id_seq')`:                       "3",
		`SELECT string_agg(id::text, ',') FROM jobs`:           "1",
		`SELECT count(*) FROM billing.rates`:                   "1",
		`SELECT has_schema_privilege('billing', 'CREATE')`:     "false",
		`SELECT count(*) FROM plan_names`:                      "2",
		`SELECT count(*) FROM (SELECT FROM orgs UNION ALL SELECT FROM users UNION ALL SELECT FROM "My items") r`: "0",
		`SELECT string_agg(tgname, ',') FROM pg_trigger WHERE NOT tgisinternal`:                                  "own",
		`SELECT count(*) FROM (SELECT FROM pg_event_trigger UNION ALL SELECT FROM pg_publication) r`:             "0",
		`SELECT to_regnamespace('cellshift') IS NULL`:                                                            "true",
		`SELECT relowner::regrole FROM pg_class WHERE relname = 'orgs'`:                                          "app",
		`SELECT has_table_privilege('public', 'plans', 'SELECT')`:                                                "true",
		`SELECT has_database_privilege('public', current_database(), 'TEMPORARY')`:                               "false",
		`SELECT current_setting('search_path') || ' ' || current_setting('work_mem')`:                            `"Odd schema", public 5MB`,
	} {
		require.Equal(t, expected, pgtest.QueryValue[string](t, appDSN, "SELECT ("+sql+")::text"), sql)
	}

	pgtest.Exec(t, database.AdminDSN, "CREATE DATABASE "+getDatabaseName(database.Name, "7"))
	_, err = CreateDatabase(t.Context(), source, access, "7")
	require.ErrorContains(t, err, "was not created by Cellshift")
}

func TestDSNForms(t *testing.T) {
	t.Parallel()
	for _, dsn := range []domain.DSN{
		"postgres://admin:p%2Fw@127.0.0.1:1,127.0.0.1:2/app?sslmode=require&dbname=other",
		"postgresql://admin:p%2Fw@127.0.0.1:1,127.0.0.1:2?sslmode=require",
		"host=127.0.0.1,127.0.0.1 port=1,2 user=admin password='p/w' sslmode = 'require' dbname=app",
	} {
		environment, err := buildEnvironment(pg.ReplaceDatabase(dsn, "isolated"))
		require.NoError(t, err)
		require.Subset(t, environment, []string{"PGDATABASE=isolated", "PGPASSWORD=p/w", "PGPORT=1,2", "PGSSLMODE=require", "PGUSER=admin"})
	}
}
