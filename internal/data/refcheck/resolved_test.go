package refcheck_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// manyKeysSQL lets the tenant reference 100,001 rows of blobs, which exceeds both limits of the resolved keys.
const manyKeysSQL = `CREATE TABLE orgs (id int PRIMARY KEY); INSERT INTO orgs VALUES (1);
	CREATE TABLE blobs AS SELECT generate_series(1, 100001) AS id; ALTER TABLE blobs ADD PRIMARY KEY (id);
	CREATE TABLE regions (id int PRIMARY KEY, tax_rate int); INSERT INTO regions VALUES (1, 10);
	CREATE TABLE files AS SELECT id, 1 AS org, id AS blob, CASE id WHEN 100001 THEN 1 END AS region FROM blobs;
	ALTER TABLE files ADD PRIMARY KEY (id), ADD FOREIGN KEY (blob) REFERENCES blobs, ADD FOREIGN KEY (region) REFERENCES regions; ANALYZE`

func newManyKeysChecker(t *testing.T, blobRule string) *refcheck.Checker {
	tenancyFile := fmt.Sprintf("root: {table: orgs, key: id}\ndefault_columns: [org]\ntables: {blobs: %s, regions: local}", blobRule)
	return &refcheck.Checker{Tenant: "1", Source: createCell(t, "source", tenancyFile, manyKeysSQL), Target: createCell(t, "target", tenancyFile, manyKeysSQL),
		Limiter: func(_ context.Context, read func() error) error { return read() }}
}

func TestFullCacheKeepsTheComparisonOfALocalRow(t *testing.T) {
	t.Parallel()
	for name, blobRule := range map[string]string{"reference": "reference", "immutable": "{kind: shared, immutable: true}"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checker := newManyKeysChecker(t, blobRule)
			violations, err := checker.CheckTenant(t.Context())
			require.NoError(t, err)
			require.Empty(t, violations)
			require.NoError(t, checker.Source.Pool.Use(t.Context(), func(conn *pgx.Conn) error {
				return conn.PgConn().Exec(t.Context(), "BEGIN READ WRITE; UPDATE public.regions SET tax_rate = 20; COMMIT").Close()
			}))
			hasChanged, err := checker.HasChangedRows(t.Context(), func(table *tenancy.Table) bool { return table.Kind == tenancy.KindLocal })
			require.NoError(t, err)
			require.True(t, hasChanged)
		})
	}
}

func TestMoreLocalRowsThanAPauseComparesAreRefused(t *testing.T) {
	t.Parallel()
	violations, err := newManyKeysChecker(t, "local").CheckTenant(t.Context())
	require.NoError(t, err)
	require.Contains(t, refcheck.Summarize(violations), "more than the 100000 local or built-in rows")
	require.Contains(t, refcheck.Summarize(violations), "mark public.blobs `reference`")
}
