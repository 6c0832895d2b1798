package tenancy_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const supportDDL = `
	CREATE SCHEMA cellshift;
	CREATE TABLE cellshift.detached_parent (tenant text NOT NULL, relation text NOT NULL, parent_column text NOT NULL, key text NOT NULL);
	CREATE TABLE cellshift.ownership (tenant text, state text);
	CREATE INDEX ON cellshift.detached_parent (relation, key);`

type testDatabase struct {
	t    *testing.T
	conn *pgx.Conn
}

func createDatabase(t *testing.T, ddl string) testDatabase {
	t.Helper()
	conn, err := pg.Connect(t.Context(), pgtest.NewDatabase(t).AdminDSN)
	require.NoError(t, err)
	t.Cleanup(func() { pg.Close(conn) })
	database := testDatabase{t: t, conn: conn}
	database.execute(supportDDL + "SET search_path = public;" + ddl)
	return database
}

func (database testDatabase) execute(sql string) {
	database.t.Helper()
	_, err := database.conn.Exec(database.t.Context(), sql)
	require.NoError(database.t, err, sql)
}

func (database testDatabase) tryLoadSchema(file string) (*tenancy.Schema, error) {
	database.t.Helper()
	config, err := tenancy.Parse([]byte(file))
	require.NoError(database.t, err, file)
	return tenancy.LoadSchema(database.t.Context(), database.conn, config)
}

// loadSchema also installs the functions, and then empties search_path, which generated SQL must not need.
func (database testDatabase) loadSchema(file string) *tenancy.Schema {
	database.t.Helper()
	schema, err := database.tryLoadSchema(file)
	require.NoError(database.t, err, file)
	database.execute("SET search_path = ''")
	for _, statement := range schema.GetFunctionDDL() {
		database.execute(statement)
	}
	return schema
}

func (database testDatabase) queryStrings(sql string) []string {
	database.t.Helper()
	rows, _ := database.conn.Query(database.t.Context(), sql, pgx.QueryExecModeExec)
	values, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(database.t, err, sql)
	return values
}

// listRows returns the column n, which numbers the rows of every test table, where predicate holds for alias t.
func (database testDatabase) listRows(table *tenancy.Table, predicate string) []string {
	database.t.Helper()
	return database.queryStrings(fmt.Sprintf("SELECT t.n::text FROM %s t WHERE %s ORDER BY t.n", table.GetRelation(), predicate))
}

// requireOwnedRows checks that all four forms of ownership select the expected rows.
func (database testDatabase) requireOwnedRows(table *tenancy.Table, tenant domain.TenantKey, expected ...string) {
	database.t.Helper()
	for _, predicate := range []string{
		table.GetOwnerExpression("t") + " = " + pg.QuoteLiteral(tenant),
		table.GetOwnedPredicate("t", tenant),
		table.GetOwnedRangePredicate("t", tenant, func(alias string) string { return alias + ".n >= 0" }),
		table.GetImportedPredicate("t", tenant),
	} {
		require.ElementsMatch(database.t, expected, database.listRows(table, predicate), "table %s, tenant %q: %s", table.Name, tenant, predicate)
	}
}

func getTable(t *testing.T, schema *tenancy.Schema, name string) *tenancy.Table {
	t.Helper()
	parsed, err := tenancy.ParseTableName(name)
	require.NoError(t, err)
	table := schema.GetTable(parsed)
	require.NotNil(t, table, name)
	return table
}

func listColumnNames(columns []tenancy.Column) []string {
	names := []string{}
	for _, column := range columns {
		names = append(names, column.Name)
	}
	return names
}
