package refcheck_test

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/domain"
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
	checker := &refcheck.Checker{Tenant: "1", Source: cell, Target: cell, Limiter: func(_ context.Context, read func() error) error { return read() }}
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
	beforePurge, err := refcheck.Referrers{Tenant: "1", Cell: cell}.CheckTenant(t.Context(), checker.Limiter)
	require.NoError(t, err)
	for _, violations := range [][]refcheck.Violation{beforeCutover, beforePurge} {
		require.Len(t, violations, len(expected))
		for index, violation := range violations {
			require.Contains(t, violation.Description, expected[index])
		}
	}

	checker.IsSampled = true
	sampled, err := checker.CheckTenant(t.Context())
	require.NoError(t, err)
	require.NotContains(t, refcheck.Summarize(sampled), "64 rows")
}

const oracleFile = `
root: {table: orgs, key: id}
default_columns: [org]
tables:
  notes: {parent: {column: project, table: projects}}
  jobs: local
references:
  - {from: events, column: note_text, to: notes}
  - {from: jobs, column: note, to: notes}`

// oracleSQL gives tenant 1 most rows, tenant 2 a twentieth, all at the end of each table, and tenant 3 a few. One reference
// in 500 names a random row. Its argument is the seed.
const oracleSQL = `
	SELECT setseed(%g);
	CREATE FUNCTION select_org(n int, total int) RETURNS int LANGUAGE sql RETURN CASE WHEN n %% 997 = 0 THEN 3 WHEN n > total * 0.95 THEN 2 ELSE 1 END;
	CREATE FUNCTION select_row(n int, total int) RETURNS int LANGUAGE sql RETURN CASE WHEN random() < 0.002 OR n = 997 THEN 1 + floor(random() * total) ELSE n END;
	CREATE TABLE orgs (id int PRIMARY KEY); INSERT INTO orgs VALUES (1), (2), (3);
	CREATE TABLE projects (id int PRIMARY KEY, org int); INSERT INTO projects VALUES (1, 1), (2, 2), (3, 3);
	CREATE TABLE tags (id uuid PRIMARY KEY, org int); INSERT INTO tags SELECT md5(n::text)::uuid, select_org(n, 20000) FROM generate_series(1, 20000) n;
	CREATE TABLE notes (id int PRIMARY KEY, project int, tag uuid REFERENCES tags, previous int);
	INSERT INTO notes SELECT n, select_org(n, 20000), md5(select_row(n, 20000)::text)::uuid, select_row(n, 20000) FROM generate_series(1, 20000) n;
	CREATE TABLE events (id int PRIMARY KEY, org int, note bigint REFERENCES notes, unindexed_note int REFERENCES notes, note_text text);
	INSERT INTO events SELECT n, select_org(n, 20000), select_row(n, 20000), select_row(n, 20000), select_row(n, 20000) FROM generate_series(1, 20000) n;
	CREATE TABLE jobs (id int PRIMARY KEY, note int); INSERT INTO jobs SELECT n, 1 + floor(random() * 20000) FROM generate_series(1, 3000) n;
	ALTER TABLE notes ADD FOREIGN KEY (previous) REFERENCES notes;
	CREATE INDEX ON notes (tag); CREATE INDEX ON notes (previous); CREATE INDEX ON events (note); ANALYZE`

// oracleEdgesSQL has each reference's name, the key that it names, and the owners of both rows.
const oracleEdgesSQL = `
	SELECT 'notes (tag)', tag::text, project, org FROM notes JOIN tags ON tags.id = tag
	UNION ALL SELECT 'notes (previous)', p.id::text, c.project, p.project FROM notes c JOIN notes p ON p.id = c.previous
	UNION ALL SELECT 'events (note)', note::text, org, project FROM events JOIN notes ON notes.id = note
	UNION ALL SELECT 'events (unindexed_note)', unindexed_note::text, org, project FROM events JOIN notes ON notes.id = unindexed_note
	UNION ALL SELECT 'events (note_text)', note_text, org, project FROM events JOIN notes ON notes.id = note_text::int
	UNION ALL SELECT 'jobs (note)', note::text, NULL, project FROM jobs JOIN notes ON notes.id = note`

// Small chunks make the three tenants use every kind of search, and divide the ranges that have too many rows of others.
func TestScanFindsWhatAJoinOfWholeTablesFinds(t *testing.T) {
	t.Parallel()
	target := createCell(t, "target", oracleFile, strings.ReplaceAll(fmt.Sprintf(oracleSQL, 0.0), "generate_series(1,", "generate_series(50000,"))
	for _, seed := range []float64{0.1, 0.2} {
		source := createCell(t, "source", oracleFile, fmt.Sprintf(oracleSQL, seed))
		for _, tenant := range []domain.TenantKey{"1", "2", "3"} {
			var expected []string
			require.NoError(t, source.Pool.Use(t.Context(), func(conn *pgx.Conn) (err error) {
				if _, err := conn.Exec(t.Context(), "BEGIN; SET LOCAL search_path = public"); err != nil {
					return err
				}
				rows, _ := conn.Query(t.Context(), `WITH edges(name, key, child_owner, parent_owner) AS (`+oracleEdgesSQL+`)
					SELECT name || ' is referenced by ' || count(*) FROM edges WHERE parent_owner = $1::text::int AND child_owner IS DISTINCT FROM parent_owner GROUP BY name
					UNION SELECT name || ' references' FROM edges WHERE child_owner = $1::text::int AND child_owner <> parent_owner`, tenant)
				expected, err = pgx.CollectRows(rows, pgx.RowTo[string])
				_, rollbackErr := conn.Exec(t.Context(), "ROLLBACK")
				return cmp.Or(err, rollbackErr)
			}))
			checker := &refcheck.Checker{Tenant: tenant, Source: source, Target: target, ChunkBytes: 32 << 10, Limiter: func(_ context.Context, read func() error) error { return read() }}
			violations, err := checker.CheckTenant(t.Context())
			require.NoError(t, err)
			var actual []string
			for _, violation := range violations {
				name := violation.Reference.Child.Name.Name + " (" + violation.Reference.Columns[0].Name + ")"
				if _, count, isIncoming := strings.Cut(violation.Description, "are referenced by "); isIncoming {
					actual = append(actual, name+" is referenced by "+strings.Fields(count)[0])
				} else {
					actual = append(actual, name+" references")
				}
			}
			require.NotEmpty(t, expected)
			require.ElementsMatch(t, expected, actual, "seed %g, tenant %s", seed, tenant)

			// The sample has all rows of a small tenant.
			checker.IsSampled = true
			sampled, err := checker.CheckTenant(t.Context())
			require.NoError(t, err)
			for _, violation := range violations {
				if tenant == "3" || tenant == "2" && strings.Contains(violation.Description, "the tenant references") {
					require.Contains(t, refcheck.Summarize(sampled), violation.Reference.String())
				}
			}
		}
	}
}
