package transfer

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// The statistics are deterministic, because ANALYZE reads every row of tables this small.
func TestCollisionCheckDoesNotCompareEveryPairOfRows(t *testing.T) {
	dsn := pgtest.NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, `CREATE TABLE orgs (id int PRIMARY KEY); CREATE TABLE items (id int PRIMARY KEY, org int NOT NULL);
		INSERT INTO items SELECT id, CASE WHEN id > 100 THEN 1 ELSE 2 END FROM generate_series(1, 20000) id;
		CREATE TABLE staging AS SELECT * FROM items WHERE org = 1; ANALYZE items, staging`)
	config, err := tenancy.Parse([]byte("root: {table: orgs, key: id}\ndefault_columns: [org]"))
	require.NoError(t, err)
	conn := pgtest.Connect(t, dsn)
	schema, err := tenancy.LoadSchema(t.Context(), conn, config)
	require.NoError(t, err)
	table := NewCatalog(schema, schema, "1").GetTable(schema.GetTable(tenancy.TableName{Schema: "public", Name: "items"}).OID)
	index := table.Target.UniqueIndexes[0]
	require.NoError(t, table.checkCollision(t.Context(), conn, index, conflictSet{fromSQL: table.Target.getFromSQL(getConflictPredicate(index, "staging")), valueSQL: "ROW(" + index.Expressions[0] + ")::text"}))

	checkSQL := pgtest.QueryValue[string](t, dsn, "SELECT query FROM pg_stat_activity WHERE pid = $1", conn.PgConn().PID())
	rows, _ := conn.Query(t.Context(), "EXPLAIN "+checkSQL)
	lines, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(t, err)
	plan := strings.Join(lines, "\n")
	require.Contains(t, plan, "staging")
	require.NotContains(t, plan, "Join Filter")
}
