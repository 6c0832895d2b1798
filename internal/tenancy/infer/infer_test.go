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
		CREATE TABLE schema_migrations (version text); CREATE TABLE plans (id integer PRIMARY KEY); CREATE TABLE "line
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
  # public.settings: local # UNCLASSIFIED
  public.uploads: # GUESSED
    any_of:
      - parent: {column: model_id, table: public.projects}
        when: {model_type: Project}
      - parent: {column: model_id, table: "public.\"Ticket\""}
        when: {model_type: "App::Ticket"}
  public.users: shared # GUESSED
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
