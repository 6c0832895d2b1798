package preflight

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func listDeclaredEntries(problems []*cellshiftv1.Problem) (entries []string) {
	for _, found := range problems {
		for _, declaration := range found.GetDeclarations() {
			entries = append(entries, declaration.GetEntry())
		}
	}
	return entries
}

func TestOnlyUniqueKeysThatCanRepeatNeedADeclaration(t *testing.T) {
	t.Parallel()
	request := scenario{
		rules: "tickets: {parent: {column: project, table: projects}}, users: shared, accounts: global, jobs: local",
		ddl: `CREATE EXTENSION btree_gist; ALTER TABLE orgs ADD slug text UNIQUE;
			CREATE TABLE projects (id serial PRIMARY KEY, org int NOT NULL, path text, token uuid UNIQUE DEFAULT gen_random_uuid(), code text UNIQUE DEFAULT gen_random_uuid(),
				external uuid UNIQUE, position int UNIQUE DEFAULT nextval('projects_id_seq') % 10, UNIQUE (org, path));
			CREATE UNIQUE INDEX ON projects (lower(path));
			CREATE TABLE tickets (id uuid PRIMARY KEY, project int NOT NULL, number int, UNIQUE (project, number));
			CREATE TABLE templates (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, org int);
			CREATE TABLE accounts (id uuid PRIMARY KEY, email text UNIQUE);
			CREATE TABLE profiles (id uuid PRIMARY KEY REFERENCES accounts, org int, project int UNIQUE REFERENCES projects, template int UNIQUE REFERENCES templates,
				pinned int UNIQUE NULLS NOT DISTINCT REFERENCES projects);
			CREATE TABLE bookings (org int, room int, during int4range, EXCLUDE USING gist (room WITH =, during WITH &&), EXCLUDE USING gist (org WITH =, during WITH &&));
			CREATE TABLE events (org int, id int) PARTITION BY RANGE (id); CREATE TABLE events_all PARTITION OF events DEFAULT; CREATE UNIQUE INDEX ON events_all (id);
			CREATE TABLE users (id bigserial PRIMARY KEY, email text UNIQUE);
			CREATE SEQUENCE ring CYCLE; CREATE TABLE queues (org int, id int GENERATED ALWAYS AS IDENTITY (CYCLE) UNIQUE, number int UNIQUE DEFAULT nextval('ring'));
			CREATE TABLE jobs (name text PRIMARY KEY)`,
	}.createRequest(t)
	request.SourceSchema.UniquePerCell, request.SourceSchema.ServerLocalValues = nil, tenancy.Patterns{"sequence *"}
	require.ElementsMatch(t, []string{`- "public.orgs (slug)"`, `- "public.projects (external)"`, `- "public.projects (position)"`, `- "public.projects (lower(path))"`,
		`- "public.profiles (id)"`, `- "public.profiles (template)"`, `- "public.profiles (pinned)"`, `- "public.bookings (room, during)"`, `- "public.events (id)"`, `- "public.users (email)"`,
		`- "public.queues (id)"`, `- "public.queues (number)"`,
	}, listDeclaredEntries(runPlan(t, request).GetProblems()))

	request.SourceSchema.UniquePerCell = tenancy.Patterns{"public.pro*", "* (id)", "public.queues *", "public.orgs (slug)", "public.users (email)"}
	requireBlockers(t, runPlan(t, request), "bookings_room_during_excl on public.bookings (room, during)")
	request.IsRevert = true
	requireBlockers(t, runPlan(t, request))
}

func TestTablesWithSeveralOwnersNeedADeclaration(t *testing.T) {
	t.Parallel()
	dsn := pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t).AdminDSN
	listEntries := func(sql, declarations string) []string {
		pgtest.Exec(t, dsn, sql)
		config, err := tenancy.Parse([]byte("root: {table: orgs, key: id}\ndefault_columns: [org]\n" + declarations))
		require.NoError(t, err)
		conn := pgtest.Connect(t, dsn)
		schema, err := tenancy.LoadSchema(t.Context(), conn, config)
		require.NoError(t, err)
		problems, err := CheckOwners(t.Context(), conn, schema)
		require.NoError(t, err)
		return listDeclaredEntries(problems)
	}
	require.Empty(t, listEntries(`CREATE ROLE billing; CREATE TABLE orgs (id int PRIMARY KEY); CREATE TABLE events (org int) PARTITION BY RANGE (org);
		ALTER TABLE orgs OWNER TO app; ALTER TABLE events OWNER TO app`, ""))
	require.Equal(t, []string{"- app"}, listEntries("CREATE TABLE events_all PARTITION OF events DEFAULT", ""), "a superuser owns the partition")
	require.Equal(t, []string{"- app", "- billing"}, listEntries("ALTER TABLE events_all OWNER TO billing", ""))
	require.Empty(t, listEntries("SELECT", "trusted_owners: [app, billing]"))
}

func TestPlanDeclaresAnOwnerThatWasAddedLater(t *testing.T) {
	t.Parallel()
	request := scenario{ddl: "CREATE TABLE items (org int); ALTER TABLE items OWNER TO app"}.createRequest(t)
	request.SourceSchema.TrustedOwners, request.TargetSchema.TrustedOwners = nil, nil
	plan := runPlan(t, request)
	requireBlockers(t, plan, "the tables have the owners app, ")
	require.Regexp(t, `\ntrusted_owners:\n.*\n  - app\n$`, FormatDeclarations(plan.GetProblems()))
	request.IsRevert = true
	requireBlockers(t, runPlan(t, request))
}

func TestSecondCellWithChosenKeysNeedsADeclaration(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, pgtest.NewDatabase(t).AdminDSN)
	for ddl, expectedEntries := range map[string][]string{
		"(id int PRIMARY KEY)": nil,
		"(id serial PRIMARY KEY); INSERT INTO orgs DEFAULT VALUES":                                   nil,
		"(id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY); INSERT INTO orgs DEFAULT VALUES":         nil,
		"(id text PRIMARY KEY); INSERT INTO orgs VALUES (gen_random_uuid())":                         nil,
		"(id text PRIMARY KEY); INSERT INTO orgs VALUES (gen_random_uuid()::text), ('acme')":         {`- "cell-1"`},
		"(id int PRIMARY KEY); INSERT INTO orgs VALUES (7)":                                          {`- "cell-1"`},
		"(id serial PRIMARY KEY); INSERT INTO orgs VALUES (DEFAULT), (7)":                            {`- "cell-1"`},
		"(id serial PRIMARY KEY); INSERT INTO orgs DEFAULT VALUES; ALTER SEQUENCE orgs_id_seq CYCLE": {`- "cell-1"`},
	} {
		_, err := conn.Exec(t.Context(), "DROP TABLE IF EXISTS orgs; CREATE TABLE orgs "+ddl)
		require.NoError(t, err)
		listEntries := func(firstName domain.CellName, declaration string) []string {
			config, err := tenancy.Parse([]byte("root: {table: orgs, key: id}\n" + declaration))
			require.NoError(t, err)
			schema, err := tenancy.LoadSchema(t.Context(), conn, config)
			require.NoError(t, err)
			problems, err := CheckSignUpCells(t.Context(), conn, "cell-2", firstName, schema)
			require.NoError(t, err)
			return listDeclaredEntries(problems)
		}
		require.Equal(t, expectedEntries, listEntries("cell-1", ""), ddl)
		require.Empty(t, slices.Concat(listEntries("", ""), listEntries("cell-2", ""), listEntries("cell-1", "sign_up_cells: [cell-1]")), ddl)
	}
}

// Debian packages pg_cron only for its own PostgreSQL.
func TestCronJobsAreReadFromTheDatabaseOfTheExtension(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/usr/lib/postgresql/15/lib/pg_cron.so"); err != nil {
		t.Skip("needs the package postgresql-15-cron")
	}
	server := pgtest.NewServer(t, pgtest.Options{BinDirectory: "/usr/lib/postgresql/15/bin", Settings: map[string]string{"shared_preload_libraries": "pg_cron", "cron.use_background_workers": "on"}})
	database := server.NewDatabase(t)
	cronDSN := pg.ReplaceDatabase(database.AdminDSN, "postgres")
	listJobs := func(dsn domain.DSN) ([]cronJob, error) {
		return listCronJobs(t.Context(), pgtest.Connect(t, dsn), "cell-1")
	}
	jobs, err := listJobs(database.AdminDSN)
	require.NoError(t, err)
	require.Empty(t, jobs)

	pgtest.Exec(t, cronDSN, `CREATE EXTENSION pg_cron; SELECT cron.schedule('other_database', '0 0 1 1 *', 'SELECT 1'),
		cron.schedule_in_database('reminders', '0 0 1 1 *', 'SELECT 2', '`+database.Name+`'), cron.schedule_in_database('inactive', '0 0 1 1 *', 'SELECT 3', '`+database.Name+`', active => false)`)
	jobs, err = listJobs(database.AdminDSN)
	require.NoError(t, err)
	require.Len(t, jobs, 1)
	require.Equal(t, "reminders", jobs[0].Name)

	pgtest.Exec(t, cronDSN, "GRANT pg_read_all_stats TO app; GRANT USAGE ON SCHEMA cron TO app")
	_, err = listJobs(database.AppDSN)
	require.ErrorIs(t, err, errCronJobsHidden, "row security hides the jobs of other roles")
}
