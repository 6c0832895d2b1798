package cleanup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestReferrersAreDeletedBeforeReferencedRowsAndChildrenBeforeParents(t *testing.T) {
	t.Parallel()
	dsn := pgtest.NewDatabase(t).AppDSN
	pgtest.Exec(t, dsn, `CREATE TABLE orgs (id int PRIMARY KEY);
		CREATE TABLE members (id int PRIMARY KEY, org int NOT NULL REFERENCES orgs);
		CREATE TABLE projects (id int PRIMARY KEY, org int NOT NULL REFERENCES orgs, creator int REFERENCES members);
		CREATE TABLE issues (id int PRIMARY KEY, project int NOT NULL REFERENCES projects, author int REFERENCES members);
		CREATE TABLE notes (id int PRIMARY KEY, org int NOT NULL REFERENCES orgs, issue int REFERENCES issues, previous int REFERENCES notes);
		CREATE TABLE drafts (id int PRIMARY KEY, org int NOT NULL, review int);
		CREATE TABLE reviews (id int PRIMARY KEY, org int NOT NULL, draft int REFERENCES drafts);
		ALTER TABLE drafts ADD FOREIGN KEY (review) REFERENCES reviews`)
	config, err := tenancy.Parse([]byte("root: {table: orgs, key: id}\ndefault_columns: [org]\ntables: {issues: {parent: {column: project, table: projects}}}"))
	require.NoError(t, err)
	schema, err := tenancy.LoadSchema(t.Context(), pgtest.Connect(t, dsn), config)
	require.NoError(t, err)

	depths := map[string]int{}
	for depth, level := range (Purge{Schema: schema, WasServed: true}).getLevels() {
		for _, table := range level {
			require.NotContains(t, depths, table.Name.Name)
			depths[table.Name.Name] = depth
		}
	}
	require.Len(t, depths, 7, "a cycle of references omits no table")
	require.Subset(t, depths, map[string]int{"orgs": 0, "members": 0, "projects": 0, "issues": 1, "notes": 2})
}
