package schemadiff_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/schema/schemadiff"
)

// BenchmarkCompare has 400 tables, each with a check whose text differs between the cells.
func BenchmarkCompare(b *testing.B) {
	var cells []schemadiff.Cell
	for index, check := range []string{`state IN ('a', 'b')`, `state::text = ANY (ARRAY['a'::varchar::text, 'b'::varchar::text])`} {
		dsn := createDatabase(b, "")
		pgtest.Exec(b, dsn, `CREATE TABLE orgs (id int PRIMARY KEY)`)
		for number := range 400 {
			pgtest.Exec(b, dsn, fmt.Sprintf(`CREATE TABLE table_%d (id serial PRIMARY KEY, org int NOT NULL REFERENCES orgs, state varchar(8) CHECK (%s),
				a text, b text, c text, d text, e int DEFAULT 0, f int NOT NULL, created_at timestamptz DEFAULT now()); GRANT ALL ON table_%[1]d TO reader`, number, check))
		}
		cells = append(cells, openCell(b, domain.CellName(fmt.Sprint("cell-", index+1)), dsn).Cell)
	}
	compareCells := func(b *testing.B, cache *schemadiff.Cache) {
		result, err := cache.Compare(b.Context(), cells[0], cells[1])
		require.NoError(b, err)
		require.Empty(b, result.Differences)
	}
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			compareCells(b, &schemadiff.Cache{})
		}
	})
	b.Run("unchanged", func(b *testing.B) {
		cache := &schemadiff.Cache{}
		for compareCells(b, cache); b.Loop(); {
			compareCells(b, cache)
		}
	})
	b.Run("pause", func(b *testing.B) {
		for b.Loop() {
			_, err := schemadiff.CellVersion{}.IsOutdated(b.Context(), cells[0].Pool)
			require.NoError(b, err)
		}
	})
}
