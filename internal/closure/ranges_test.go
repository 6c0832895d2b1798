package closure_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/closure"
)

const rangesFile = `
root: {table: orgs, key: id}
default_columns: [org]
tables: {notes: {parent: {column: project, table: projects}}}`

// rangesSQL gives tenant 1 about 5 chunks of notes and 8 of events. Every 1,000th row is tenant 2's or has
// no tenant, and references tenant 1's rows. Each reference selects another way to divide its search.
const rangesSQL = `
	CREATE TABLE orgs (id int PRIMARY KEY); INSERT INTO orgs VALUES (1), (2);
	CREATE TABLE projects (id int PRIMARY KEY, org int); INSERT INTO projects VALUES (1, 1), (2, 2), (3, 1);
	CREATE TABLE members (id int PRIMARY KEY, org int); INSERT INTO members VALUES (1, 1), (2, 2), (3, 1);
	CREATE TABLE notes (id int PRIMARY KEY, project int, author int, body text);
	INSERT INTO notes SELECT n, CASE n % 2000 WHEN 0 THEN 2 WHEN 1000 THEN NULL ELSE 1 + n % 2 * 2 END, 1 + n % 2 * 2, repeat('x', 1900) FROM generate_series(1, 40000) n;
	CREATE TABLE events (id int PRIMARY KEY, org int, note int, frequent_note int, unindexed_note int, body text);
	INSERT INTO events SELECT n, CASE WHEN n % 1000 = 0 THEN 2 ELSE 1 END, note, 1, note, repeat('x', 1900)
		FROM generate_series(1, 64000) n, LATERAL (SELECT n / 2 | 1 AS note) referenced;
	CREATE TABLE keyless_marks (org int, note int); INSERT INTO keyless_marks VALUES (1, 1), (2, 1), (2, 20001), (2, 39999), (2, 2000);
	ALTER TABLE notes ADD FOREIGN KEY (author) REFERENCES members;
	ALTER TABLE events ADD FOREIGN KEY (note) REFERENCES notes, ADD FOREIGN KEY (frequent_note) REFERENCES notes, ADD FOREIGN KEY (unindexed_note) REFERENCES notes;
	ALTER TABLE keyless_marks ADD FOREIGN KEY (note) REFERENCES notes;
	CREATE INDEX ON notes (author); CREATE INDEX ON events (note); CREATE INDEX ON events (frequent_note); ANALYZE`

func TestScanInRangesCountsEachReferrerOnce(t *testing.T) {
	t.Parallel()
	cell := createCell(t, "source", rangesFile, rangesSQL)
	checker := &closure.Checker{Tenant: "1", Source: cell, Target: cell, Limiter: func(_ context.Context, read func() error) error { return read() }}
	expected := []string{
		"(frequent_note) to public.notes: the tenant's rows are referenced by 64 rows of other tenants",
		"public.events (note) to public.notes: the tenant's rows are referenced by 64 rows of other tenants",
		"(unindexed_note) to public.notes: the tenant's rows are referenced by 64 rows of other tenants",
		"public.keyless_marks (note) to public.notes: the tenant's rows are referenced by 3 rows of other tenants",
		"(author) to public.members: the tenant's rows are referenced by 20 rows of other tenants",
		"(author) to public.members: the tenant's rows are referenced by 20 rows with no tenant",
	}
	beforeCutover, err := checker.CheckTenant(t.Context())
	require.NoError(t, err)
	beforePurge, err := closure.Referrers{Tenant: "1", Cell: cell}.CheckTenant(t.Context(), checker.Limiter)
	require.NoError(t, err)
	for _, violations := range [][]closure.Violation{beforeCutover, beforePurge} {
		require.Len(t, violations, len(expected))
		for index, violation := range violations {
			require.Contains(t, violation.Description, expected[index])
		}
	}

	checker.IsSampled = true
	sampled, err := checker.CheckTenant(t.Context())
	require.NoError(t, err)
	require.Contains(t, closure.Summarize(sampled), "(frequent_note) to public.notes")
	require.NotContains(t, closure.Summarize(sampled), "64 rows")
}
