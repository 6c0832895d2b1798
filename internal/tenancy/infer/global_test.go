package infer_test

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/tenancy/infer"
)

func TestInferProposesGlobalForRowsOfSeveralTenants(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, `CREATE TABLE organizations (id int PRIMARY KEY, parent_id int REFERENCES organizations);
		CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE roles (id int PRIMARY KEY);
		CREATE TABLE grants (user_id int NOT NULL REFERENCES users, role_id int NOT NULL REFERENCES roles, PRIMARY KEY (user_id, role_id));
		CREATE TABLE projects (id int PRIMARY KEY, organization_id int NOT NULL REFERENCES organizations);
		CREATE TABLE comments (project_id int NOT NULL REFERENCES projects, author_id int REFERENCES users);
		CREATE TABLE snippets (project_id int REFERENCES projects, author_id int NOT NULL REFERENCES users);
		INSERT INTO organizations VALUES (1, NULL), (2, 1), (3, NULL); INSERT INTO projects VALUES (1, 1), (2, 2), (3, 3);
		INSERT INTO users VALUES (1), (2); INSERT INTO comments VALUES (1, 1), (2, 1), (3, 2)`)
	options := infer.Options{Root: rootName, GlobalHome: "legacy"}
	require.NotContains(t, inferFile(t, database, options), "global", "organizations 1 and 2 are one tenant")

	_, err := database.Exec(t.Context(), "INSERT INTO snippets VALUES (3, 1)")
	require.NoError(t, err)
	file := inferFile(t, database, options)
	for _, line := range []string{"global_home: legacy", "public.users: global", "public.grants: global", "public.roles: global",
		"public.snippets: {parent: {column: project_id, table: public.projects}}"} {
		require.Contains(t, file, line)
	}
}

const accountsDDL = rootDDL + `CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE tokens (id int PRIMARY KEY, user_id int NOT NULL REFERENCES users);
	CREATE TABLE kinds (id int PRIMARY KEY); CREATE TABLE kind_names (kind_id int REFERENCES kinds); INSERT INTO kinds VALUES (1); INSERT INTO kind_names VALUES (1);
	CREATE TABLE tickets (id int PRIMARY KEY, organization_id bigint NOT NULL REFERENCES organizations, kind_id int REFERENCES kinds);
	CREATE TABLE remarks (subject_type text, subject_id int, user_id int NOT NULL REFERENCES users);
	INSERT INTO organizations VALUES (1), (2); INSERT INTO tickets VALUES (1, 1), (2, 2); INSERT INTO users VALUES (1); INSERT INTO remarks VALUES ('Ticket', 1, 1);`

func TestInferProposesGlobalLookupTablesAfterAPolymorphicReference(t *testing.T) {
	t.Parallel()
	file := inferFile(t, createDatabase(t, accountsDDL+"INSERT INTO remarks VALUES ('Ticket', 2, 1); CREATE TABLE codes (user_id int REFERENCES users)"), infer.Options{Root: rootName})
	for _, line := range []string{"public.users: global", "public.kinds: global", "public.kind_names: reference", "# public.codes: local # UNCLASSIFIED"} {
		require.Contains(t, file, line)
	}
}

func TestGlobalRemedyAppliesToADraft(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, accountsDDL)
	loadSchema := func(file []byte) *tenancy.Schema {
		config, err := tenancy.Parse(file)
		require.NoError(t, err, "%s", file)
		schema, err := tenancy.LoadSchema(t.Context(), database, config)
		require.NoError(t, err, "%s", file)
		return schema
	}
	draft, usersName := []byte(inferFile(t, database, infer.Options{Root: rootName})), tenancy.TableName{Schema: "public", Name: "users"}
	var file map[string]any
	require.NoError(t, yaml.Unmarshal(draft, &file))
	file["global_home"] = "cell-1"
	entries := regexp.MustCompile("`(public.*?)`").FindAllStringSubmatch(loadSchema(draft).GetTable(usersName).FormatGlobalRemedy(), -1)
	require.Len(t, entries, 3)
	for _, entry := range entries {
		require.NoError(t, yaml.Unmarshal([]byte(entry[1]), file["tables"]))
	}
	corrected, err := yaml.Marshal(file)
	require.NoError(t, err)
	require.Equal(t, tenancy.KindGlobal, loadSchema(corrected).GetTable(usersName).Kind)
}
