package infer_test

import (
	"regexp"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/tenancy/infer"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const rootDDL = `CREATE TABLE organizations (id bigint PRIMARY KEY);`

func createDatabase(t *testing.T, ddl string) *pgx.Conn {
	dsn := pgtest.NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, ddl)
	return pgtest.Connect(t, dsn)
}

var (
	rootName       = tenancy.TableName{Schema: "public", Name: "organizations"}
	commentPattern = regexp.MustCompile(`(?m)^#.*\n|(# [A-Z]+): .*`)
)

// inferFile returns the draft without its header and reasons, after checking that it loads.
func inferFile(t *testing.T, database *pgx.Conn, options infer.Options) string {
	draft, err := infer.CreateDraft(t.Context(), database, options)
	require.NoError(t, err)
	config, err := tenancy.Parse([]byte(draft.File))
	require.NoError(t, err, draft.File)
	schema, err := tenancy.LoadSchema(t.Context(), database, config)
	require.NoError(t, err, draft.File)
	require.Len(t, schema.Unclassified, draft.CountTables(infer.ConfidenceUnclassified))
	return commentPattern.ReplaceAllString(draft.File, "$1")
}

func TestInferDraftsRules(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, rootDDL+`
		CREATE TABLE schema_migrations (version text); CREATE TABLE plans (id integer PRIMARY KEY); INSERT INTO plans VALUES (1); CREATE TABLE "line
break" ();
		CREATE TABLE users (id bigint PRIMARY KEY, last_organization_id bigint REFERENCES organizations);
		CREATE TABLE avatars (id bigint PRIMARY KEY, organization_id bigint REFERENCES organizations);
		CREATE TABLE projects (id bigint PRIMARY KEY, slug text UNIQUE, organization_id bigint NOT NULL REFERENCES organizations, plan_id integer REFERENCES plans);
		CREATE TABLE aliases (slug text NOT NULL REFERENCES projects (slug));
		CREATE TABLE "Ticket" (id bigint PRIMARY KEY, "projectId" bigint NOT NULL);
		CREATE TABLE comments (id bigint PRIMARY KEY, parent_id bigint, ticket_id bigint REFERENCES "Ticket");
		CREATE TABLE uploads (model_type text, model_id text); INSERT INTO uploads VALUES ('Project', '1'), ('App::Ticket', '1'), ('Unknown', '1');
		CREATE TABLE settings (project_id bigint REFERENCES projects ON DELETE SET NULL);`)
	require.Equal(t, `version: 1
root: {table: public.organizations, key: id}
default_columns: [organization_id] # for tables that are added later
tables:
  "public.\"Ticket\"": {parent: {column: "\"projectId\"", table: public.projects}} # GUESSED
  public.aliases: {parent: {column: slug, table: public.projects, key: slug}}
  public.avatars: shared
  public.comments: # GUESSED
    any_of:
      - parent: {column: ticket_id, table: "public.\"Ticket\""}
      - parent: {column: parent_id, table: public.comments}
  # "public.\"line\nbreak\"": local # UNCLASSIFIED
  public.organizations: {column: id}
  public.plans: reference # GUESSED
  public.projects: {column: organization_id}
  public.schema_migrations: local
  public.settings: {parent: {column: project_id, table: public.projects}} # GUESSED
  public.uploads: # GUESSED
    any_of:
      - parent: {column: model_id, table: public.projects}
        when: {model_type: Project}
      - parent: {column: model_id, table: "public.\"Ticket\""}
        when: {model_type: "App::Ticket"}
  public.users: shared # GUESSED
references:
  - {from: public.uploads, column: model_id, to: UNRESOLVED} # name the table of this column, or none
`, inferFile(t, database, infer.Options{Root: rootName, Shared: []tenancy.TableName{{Schema: "public", Name: "avatars"}}}))
}

func TestInferDraftsRootTreeAndForeignKeyCycle(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, `
		CREATE TABLE organizations (id bigint PRIMARY KEY, parent_id bigint);
		CREATE TABLE teams (id bigint PRIMARY KEY, organization_id bigint REFERENCES organizations, leader_id bigint NOT NULL);
		CREATE TABLE members (id bigint PRIMARY KEY, team_id bigint NOT NULL REFERENCES teams);
		ALTER TABLE teams ADD FOREIGN KEY (leader_id) REFERENCES members DEFERRABLE`)
	require.Equal(t, `version: 1
root: {table: public.organizations, key: id}
tables:
  public.members: {parent: {column: team_id, table: public.teams}}
  public.organizations: # GUESSED
    any_of:
      - parent: {column: parent_id, table: public.organizations}
      - column: id
  public.teams: {parent: {column: organization_id, table: public.organizations}} # GUESSED
`, inferFile(t, database, infer.Options{Root: rootName}))

	_, err := infer.CreateDraft(t.Context(), database, infer.Options{Root: tenancy.TableName{Schema: "public", Name: "accounts"}})
	require.ErrorContains(t, err, "root table public.accounts does not exist")
}

func TestInferDraftsReferencesAndChildrenOfSharedTables(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, rootDDL+`
		CREATE TABLE users (user_id bigint PRIMARY KEY);
		CREATE TABLE archives (id uuid PRIMARY KEY, created_at timestamptz);
		CREATE TABLE labels (id bigint PRIMARY KEY, organization_id bigint NOT NULL REFERENCES organizations);
		CREATE TABLE builds (id bigint PRIMARY KEY, organization_id bigint NOT NULL REFERENCES organizations,
			archive_id uuid, label_id bigint, stripe_id text, subject_type text, subject_id bigint);
		INSERT INTO organizations VALUES (1); INSERT INTO builds (id, organization_id, subject_type) VALUES (1, 1, 'Label');
		CREATE TABLE types (id int PRIMARY KEY); CREATE TABLE permissions (id int PRIMARY KEY, type_id int REFERENCES types);
		CREATE TABLE type_aliases (type_id int REFERENCES types); INSERT INTO types VALUES (1); INSERT INTO permissions VALUES (1, 1);
		CREATE TABLE grants (id bigint PRIMARY KEY, permission_id int NOT NULL REFERENCES permissions, user_id bigint NOT NULL REFERENCES users);
		CREATE TABLE grant_uses (grant_id bigint NOT NULL);
		CREATE TABLE alerts (organization_id bigint REFERENCES organizations, user_id bigint NOT NULL REFERENCES users);
		CREATE TABLE jobs (id bigint PRIMARY KEY, worker_id bigint); CREATE TABLE sessions (key text PRIMARY KEY)`)
	require.Equal(t, `version: 1
root: {table: public.organizations, key: id}
default_columns: [organization_id] # for tables that are added later
tables:
  public.alerts: # GUESSED
    any_of:
      - column: organization_id
      - parent: {column: user_id, table: public.users}
  public.archives: shared # GUESSED
  public.builds: {column: organization_id}
  public.grant_uses: {parent: {column: grant_id, table: public.grants}} # GUESSED
  public.grants: {parent: {column: user_id, table: public.users}} # GUESSED
  # public.jobs: {parent: {column: worker_id, table: TABLE}} # UNCLASSIFIED
  public.labels: {column: organization_id}
  public.organizations: {column: id}
  public.permissions: reference # GUESSED
  # public.sessions: local # UNCLASSIFIED
  # public.type_aliases: reference # UNCLASSIFIED
  public.types: reference # GUESSED
  public.users: shared # GUESSED
references:
  - {from: public.builds, column: archive_id, to: public.archives} # GUESSED
  - {from: public.builds, column: label_id, to: public.labels} # GUESSED
  - {from: public.builds, column: subject_id, to: public.labels, when: {subject_type: Label}} # GUESSED
  - {from: public.builds, column: stripe_id, to: UNRESOLVED} # name the table of this column, or none
  - {from: public.jobs, column: worker_id, to: UNRESOLVED} # name the table of this column, or none
`, inferFile(t, database, infer.Options{Root: rootName}))
}

func TestInferReportsSchemasAndDatabasesOfTenants(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, `
		CREATE TABLE organizations (id bigint PRIMARY KEY, name text, schema_name text, db_name text);
		INSERT INTO organizations VALUES (1, 'Acme Inc', 'acme', NULL), (2, 'billing', NULL, NULL), (3, 'Initech', NULL, 'initech_data');
		CREATE SCHEMA acme; CREATE TABLE acme.users (id int PRIMARY KEY); CREATE TABLE acme.schema_migrations (version text);
		CREATE SCHEMA tenant_3; CREATE TABLE tenant_3.notes (id int PRIMARY KEY);
		CREATE SCHEMA billing; CREATE TABLE billing.rates (id int PRIMARY KEY)`)
	_, err := database.Exec(t.Context(), `CREATE DATABASE initech_data`)
	require.NoError(t, err)
	draft, err := infer.CreateDraft(t.Context(), database, infer.Options{Root: rootName})
	require.NoError(t, err)
	require.Equal(t, []string{
		`a database per tenant is not supported, and such a tenant cannot move: found 1, including ["initech_data"]`,
		`a schema per tenant is not supported, and such a tenant cannot move: found 2, including ["acme" "tenant_3"]`,
	}, draft.Warnings)
	require.Contains(t, draft.File, "# UNSUPPORTED: a schema per tenant")
	require.Contains(t, draft.File, "# billing.rates: local")
	require.NotContains(t, draft.File, "acme.")
}
