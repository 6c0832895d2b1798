package infer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
