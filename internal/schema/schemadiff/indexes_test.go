package schemadiff_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/schema/schemadiff"
)

func TestTargetNeedsAValidEqualOfEachIndex(t *testing.T) {
	t.Parallel()
	const tablesSQL = `CREATE TABLE orgs (id int PRIMARY KEY); CREATE TABLE sessions (id int); CREATE TABLE notes (org int, title text, size int);
		CREATE TABLE events (org int) PARTITION BY RANGE (org); CREATE TABLE events_all PARTITION OF events DEFAULT;`
	sourceDSN, targetDSN := createDatabase(t, ""), createDatabase(t, "")
	pgtest.Exec(t, sourceDSN, tablesSQL+`CREATE INDEX by_title ON notes (title); CREATE INDEX by_title_again ON notes (title); CREATE INDEX ON sessions (id);
		CREATE INDEX large ON notes (org) WHERE size > 9 AND title <> ''; CREATE INDEX by_org ON events (org)`)
	pgtest.Exec(t, targetDSN, tablesSQL)
	source, target, cache := openCell(t, "cell-1", sourceDSN), openCell(t, "cell-2", targetDSN), &schemadiff.Cache{}
	const title, titleAgain, large, partitioned = "table public.notes: index by_title", "table public.notes: index by_title_again", "table public.notes: index large", "table public.events: index by_org"
	for _, step := range []struct {
		targetSQL string
		expected  []string
	}{
		{`CREATE INDEX by_title ON notes (title text_pattern_ops); CREATE INDEX ON notes (title DESC); CREATE INDEX ON notes USING hash (title);
			CREATE INDEX ON notes (org); CREATE INDEX ON notes (org) WHERE size > 9; CREATE INDEX by_org ON ONLY events (org)`, []string{partitioned, title, titleAgain, large}},
		{`CREATE INDEX child ON events_all (org)`, []string{partitioned, title, titleAgain, large}},
		{`ALTER INDEX by_org ATTACH PARTITION child`, []string{title, titleAgain, large}},
		{`CREATE INDEX ON notes (org) WHERE ` + catalog.DeferredIndexMarker + ` AND (size > 9 AND title <> '')`, []string{title, titleAgain}},
		{`CREATE INDEX other_name ON notes (title); UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'other_name'::regclass`, []string{title, titleAgain}},
		{`UPDATE pg_index SET indisvalid = true WHERE indexrelid = 'other_name'::regclass`, nil},
		{`DROP INDEX other_name; CREATE INDEX ON notes (title) WHERE ` + catalog.DeferredIndexMarker, nil},
	} {
		pgtest.Exec(t, targetDSN, step.targetSQL)
		result, err := cache.Compare(t.Context(), source.Cell, target.Cell)
		require.NoError(t, err)
		require.Equal(t, step.expected, listNames(result), step.targetSQL)
	}
}
