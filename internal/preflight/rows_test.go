package preflight

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const (
	itemsDDL     = `CREATE TABLE items (id int PRIMARY KEY, org int NOT NULL, amount int);`
	manyItemsSQL = `INSERT INTO items SELECT g, 1, 5001 - g FROM generate_series(1, 5001) g; INSERT INTO items VALUES (0, 2, -1);`
	isValidDDL   = `CREATE FUNCTION is_valid(int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 > 0; END';`
	partitionDDL = `CREATE TABLE items (id int PRIMARY KEY, org int NOT NULL, amount int) PARTITION BY RANGE (id);
		CREATE TABLE low_items PARTITION OF items FOR VALUES FROM (0) TO (10);`
	highPartitionDDL = `CREATE TABLE high_items PARTITION OF items FOR VALUES FROM (10) TO (20);`
)

func TestRowsThatTheTargetWouldRefuseOrChange(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		scenario
		expected []string
	}{
		"unvalidated check": {scenario{ddl: itemsDDL, sourceSQL: manyItemsSQL, targetSQL: `ALTER TABLE items ADD CONSTRAINT positive CHECK (amount > 0) NOT VALID`},
			[]string{"row (id) = (5001) of table public.items violates constraint positive"}},
		"check that calls a function": {scenario{ddl: itemsDDL + isValidDDL, sourceSQL: manyItemsSQL, targetSQL: `ALTER TABLE items ADD CONSTRAINT positive CHECK (is_valid(amount))`},
			[]string{"row (id) = (5001) of table public.items violates constraint positive"}},
		"check that only a neighbour violates": {scenario{ddl: itemsDDL, sourceSQL: manyItemsSQL, targetSQL: `ALTER TABLE items ADD CHECK (amount >= 0) NOT VALID`}, nil},
		"check of one partition": {scenario{ddl: partitionDDL + highPartitionDDL, sourceSQL: `INSERT INTO items VALUES (1, 1, 0), (11, 1, 0)`,
			targetSQL: `ALTER TABLE high_items ADD CONSTRAINT positive CHECK (amount > 0)`}, []string{"row (id) = (11) of table public.items violates constraint positive"}},
		"missing partition": {scenario{ddl: partitionDDL, sourceSQL: highPartitionDDL + `INSERT INTO items VALUES (1, 1), (11, 1)`},
			[]string{"row (id) = (11) of table public.items: write to target: ERROR: no partition"}},
		"domain": {scenario{ddl: `CREATE DOMAIN amount AS int; CREATE TABLE items (id int PRIMARY KEY, org int NOT NULL, amount amount)`,
			sourceSQL: `INSERT INTO items VALUES (1, 1, 1), (2, 1, 0)`, targetSQL: `ALTER DOMAIN amount ADD CHECK (VALUE > 0)`}, []string{"row (id) = (2) of table public.items"}},
		"generated column": {scenario{ddl: itemsDDL + isValidDDL + `ALTER TABLE items ADD is_valid bool GENERATED ALWAYS AS (is_valid(amount)) STORED`,
			sourceSQL: `INSERT INTO items VALUES (1, 1, 1), (2, 1, 0)`, targetSQL: `CREATE OR REPLACE FUNCTION is_valid(int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN true; END'`},
			[]string{"row (id) = (2) of table public.items: verification failed"}},
		"collision on a function's index": {scenario{ddl: itemsDDL + isValidDDL + `CREATE UNIQUE INDEX by_validity ON items (is_valid(amount))`,
			sourceSQL: `INSERT INTO items VALUES (1, 1, 1)`, targetSQL: `INSERT INTO items VALUES (900, 9, 2)`}, []string{"constraint by_validity"}},
		"unlogged table":     {scenario{ddl: itemsDDL, targetSQL: `ALTER TABLE items SET UNLOGGED`}, []string{"UNLOGGED on the target only"}},
		"unlogged partition": {scenario{ddl: partitionDDL, targetSQL: `ALTER TABLE low_items SET UNLOGGED`}, []string{"UNLOGGED on the target only"}},
		"forced row security with a function": {scenario{ddl: itemsDDL + isValidDDL,
			targetSQL: `ALTER TABLE items OWNER TO app, ADD CHECK (is_valid(amount)), ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`, sourceSQL: `INSERT INTO items VALUES (1, 1, 1)`}, nil},
		"restricted check": {scenario{ddl: itemsDDL + isValidDDL + `ALTER TABLE items OWNER TO app, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`,
			sourceSQL: `INSERT INTO items VALUES (1, 1, 1)`, targetSQL: `ALTER TABLE items ADD CHECK (NOT is_valid(amount)) NOT VALID`}, []string{"row (id) = (1) of table public.items violates"}},
		"restricted collision": {scenario{ddl: itemsDDL + isValidDDL + `CREATE UNIQUE INDEX by_validity ON items (is_valid(amount), nullif(amount, amount)) NULLS NOT DISTINCT;
			ALTER TABLE items OWNER TO app, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`,
			sourceSQL: `INSERT INTO items VALUES (1, 1, 1)`, targetSQL: `INSERT INTO items VALUES (900, 9, 2)`}, []string{"constraint by_validity"}},
		"forced row security without one": {scenario{ddl: itemsDDL + `ALTER TABLE items OWNER TO app, ADD CHECK (amount > 0), ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`,
			sourceSQL: `INSERT INTO items VALUES (1, 1, 1)`}, nil},
		"index that needs search_path": {scenario{ddl: itemsDDL + isValidDDL + `CREATE FUNCTION wrap(int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT public.is_valid($1)'; CREATE INDEX ON items (wrap(amount))`,
			targetSQL: `CREATE OR REPLACE FUNCTION wrap(int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT is_valid($1)'`}, []string{"calls public.wrap(integer)"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			request := testCase.createRequest(t)
			request.Thorough = true
			request.SourceSchema.AllowedDifferences = []string{"*"} // The rows are checked even if the operator allows the difference.
			requireBlockers(t, runPlan(t, request), testCase.expected...)
			require.Zero(t, pgtest.QueryValue[int](t, request.Target, "SELECT count(*) FROM items WHERE org = 1"), "the sample is rolled back")
		})
	}
}

func TestUnvalidatedNotNullIsNoRowKey(t *testing.T) {
	t.Parallel()
	if pgtest.QueryValue[int](t, pgtest.NewDatabase(t).AdminDSN, "SELECT current_setting('server_version_num')::int") < 180000 {
		t.Skip("NOT NULL ... NOT VALID needs PostgreSQL 18")
	}
	const constraintSQL = `ALTER TABLE items ADD CONSTRAINT has_id NOT NULL id NOT VALID`
	request := scenario{ddl: `CREATE TABLE items (id int UNIQUE, org int NOT NULL)`,
		sourceSQL: `INSERT INTO items VALUES (1, 1), (NULL, 1);` + constraintSQL, targetSQL: constraintSQL}.createRequest(t)
	for _, table := range request.SourceSchema.Tables {
		require.Equal(t, table.Name.Name == "orgs", table.KeyIsUnique, table.Name)
	}
	requireBlockers(t, runPlan(t, request), "of table public.items violates constraint has_id")
}
