package throttle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestStatementIsPacedByThePagesThatItLoads(t *testing.T) {
	t.Parallel()
	const pageCount, bufferCount = 3000, 128
	dsn := pgtest.NewServer(t, pgtest.Options{Settings: map[string]string{"shared_buffers": "1MB"}}).NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, `CREATE TABLE items (id int, body text) PARTITION BY RANGE (id);
		CREATE TABLE first_items PARTITION OF items FOR VALUES FROM (0) TO (1500) WITH (fillfactor = 10);
		CREATE TABLE other_items PARTITION OF items DEFAULT WITH (fillfactor = 10);
		INSERT INTO items SELECT id, repeat('x', 500) FROM generate_series(1, 3000) id`)
	tableOID := pgtest.QueryValue[uint32](t, dsn, "SELECT 'items'::regclass::oid")
	require.Equal(t, "true", New(&cellshiftv1.Limits{Unthrottled: true}, newFixedLimiter()).GetPacingSQL(tableOID, "t"))

	pacingSQL := New(nil, newFixedLimiter()).GetPacingSQL(tableOID, "t")
	for _, statement := range []string{
		"SELECT count(*) FILTER (WHERE " + pacingSQL + ") FROM items t",
		"WITH deleted AS (DELETE FROM items t RETURNING " + pacingSQL + ") SELECT count(*) FROM deleted",
	} {
		start := time.Now()
		require.Equal(t, pageCount, pgtest.QueryValue[int](t, dsn, statement))
		require.Greater(t, time.Since(start), (pageCount-bufferCount)*time.Second/statementPagesPerSecond*3/4)
	}
}
