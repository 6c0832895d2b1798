package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestRowHashDistinguishesValuesColumnsAndRows(t *testing.T) {
	t.Parallel()
	// PostgreSQL's own hashes are equal for 1 and 2^32, also in microseconds, and for 1.0 and 1.00.
	dsn, table := createItems(t, `CREATE DOMAIN flag AS boolean;
		CREATE TABLE items AS SELECT 1 AS org, * FROM
			unnest('{NULL,0,1,-1,4294967296}'::bigint[]) a, unnest('{NULL,0,1,-1}'::smallint[]) b,
			unnest('{NULL,"",x,"x "}'::text[]) c, unnest('{NULL,"",x}'::varchar[]) d, unnest('{NULL,t,f}'::flag[]) e,
			unnest('{NULL,infinity,2000-01-01 00:00:00.000001Z,2000-01-01 01:11:34.967296Z}'::timestamptz[]) f,
			unnest('{NULL,infinity,2000-01-01}'::timestamp[]) g, unnest(ARRAY[NULL, repeat('0', 32)]::uuid[]) h,
			unnest('{NULL,1.0,1.00}'::numeric[]) i`)

	for _, hash := range []string{getRowHashSQL(table, table.Source), getTextHashSQL(table, table.Source)} {
		require.Zero(t, pgtest.QueryValue[int](t, dsn, "SELECT count(*) - count(DISTINCT "+hash+") FROM items t"))
		getSum := func(pairs string) string {
			return pgtest.QueryValue[string](t, dsn, "SELECT sum("+hash+")::text FROM items t WHERE (a, b) IN ("+pairs+")")
		}
		require.NotEqual(t, getSum("(0, 0), (1, 1)"), getSum("(0, 1), (1, 0)"))
	}
}

// The text of a bytea is twice as long as the value, and a text is limited to 1 GB.
func TestRowHashNeedsNoTextOfABytea(t *testing.T) {
	t.Parallel()
	dsn, table := createItems(t, `CREATE TABLE items AS SELECT 1 AS org, * FROM unnest('{NULL,"",x,y}'::bytea[]) a, unnest('{NULL,"",x}'::bytea[]) b`)
	for _, hash := range []string{getRowHashSQL(table, table.Source), getTextHashSQL(table, table.Source)} {
		require.Zero(t, pgtest.QueryValue[int](t, dsn, "SELECT count(*) - count(DISTINCT "+hash+") FROM items t"))
		conn := pgtest.Connect(t, dsn)
		var sums [2]string
		for index, format := range []string{"hex", "escape"} {
			require.NoError(t, conn.QueryRow(t.Context(), "SELECT set_config('bytea_output', $1, false)", format).Scan(nil))
			require.NoError(t, conn.QueryRow(t.Context(), "SELECT sum("+hash+")::text FROM items t").Scan(&sums[index]))
		}
		require.Equal(t, sums[0], sums[1])
	}
}

// createItems runs script, which creates the table items.
func createItems(t *testing.T, script string) (domain.DSN, *transfer.Table) {
	t.Helper()
	dsn := pgtest.NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, "CREATE TABLE orgs (id int PRIMARY KEY);"+script)
	config, err := tenancy.Parse([]byte("root: {table: orgs, key: id}\ndefault_columns: [org]"))
	require.NoError(t, err)
	schema, err := tenancy.LoadSchema(t.Context(), pgtest.Connect(t, dsn), config)
	require.NoError(t, err)
	return dsn, transfer.NewCatalog(schema, schema, "1").GetTable(schema.GetTable(tenancy.TableName{Schema: "public", Name: "items"}).OID)
}

func TestMain(m *testing.M) { pgtest.Main(m) }
