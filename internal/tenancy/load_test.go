package tenancy_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/tenancy"
)

const rootDDL = "CREATE TABLE organizations (id bigint PRIMARY KEY, n integer);"

func TestLoadSchemaClassifiesTables(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, rootDDL+`
		CREATE EXTENSION citext; CREATE TABLE extension_member (); ALTER EXTENSION citext ADD TABLE extension_member;
		CREATE TABLE users (id bigint PRIMARY KEY); CREATE TABLE unlisted (id bigint PRIMARY KEY);
		CREATE TABLE projects (id bigint PRIMARY KEY, organization_id integer);
		CREATE TABLE comments (project_id bigint REFERENCES projects ON DELETE CASCADE, other_id bigint REFERENCES unlisted);
		CREATE TABLE deferred (project_id bigint REFERENCES projects DEFERRABLE);
		CREATE TABLE awaiting_parent (future_id bigint);
		CREATE TABLE events (n integer, organization_id bigint) PARTITION BY RANGE (n);
		CREATE TABLE events_all PARTITION OF events DEFAULT PARTITION BY RANGE (n);
		CREATE UNLOGGED TABLE events_leaf PARTITION OF events_all DEFAULT;
		INSERT INTO events SELECT n, 1 FROM generate_series(1, 1000) n; ANALYZE events;
		CREATE TABLE logs (n integer, org_id bigint); CREATE TABLE old_logs () INHERITS (logs);
		INSERT INTO logs VALUES (1, 7); INSERT INTO old_logs VALUES (2, 7);
		CREATE VIEW project_view AS TABLE projects; CREATE TEMPORARY TABLE scratch ();`)
	schema := database.loadSchema("default_columns: [organization_id]\n" + fileHeader + `
  users: shared
  projects: {remap: true}
  comments: {parent: {column: project_id, table: projects}}
  deferred: {parent: {column: project_id, table: projects}}
  logs: {column: org_id}
  future: {column: org_id}
  awaiting_parent: {parent: {column: future_id, table: future}}`)

	var tables []string
	for _, table := range schema.Tables {
		tables = append(tables, fmt.Sprint(table.Name.Name, " ", table.Kind))
	}
	require.Equal(t, []string{"projects owned", "comments owned", "deferred owned", "events owned", "logs owned", "old_logs owned", "organizations owned", "users owned"}, tables)
	require.True(t, getTable(t, schema, "users").IsAssigned)
	require.Equal(t, "[public.awaiting_parent public.unlisted]", fmt.Sprint(schema.Unclassified))
	require.Equal(t, "[public.future]", fmt.Sprint(schema.Missing))

	projects, comments, events := getTable(t, schema, "projects"), getTable(t, schema, "comments"), getTable(t, schema, "events")
	require.True(t, projects.Remap)
	require.Len(t, projects.Children, 2)
	require.True(t, comments.Parents[0].Enforced)
	require.False(t, getTable(t, schema, "deferred").Parents[0].Enforced)
	require.Len(t, comments.ForeignKeys, 1)
	require.Equal(t, tenancy.ActionCascade, comments.ForeignKeys[0].OnDelete)
	require.Equal(t, "[public.events_all public.events_leaf]", fmt.Sprint(events.Partitions))
	require.True(t, events.Unlogged)
	require.InDelta(t, 1000, events.GetEstimatedRows(), 1)
	database.requireOwnedRows(getTable(t, schema, "logs"), "7", "1")
	database.requireOwnedRows(getTable(t, schema, "old_logs"), "7", "2")
}

func TestLoadSchemaChoosesKeys(t *testing.T) {
	t.Parallel()
	schema := createDatabase(t, rootDDL+`
		CREATE TABLE deferred (a integer, org integer, b integer NOT NULL UNIQUE, PRIMARY KEY (org, a) DEFERRABLE);
		CREATE TABLE indexed (org integer, a integer UNIQUE, b text NOT NULL, c integer NOT NULL, UNIQUE (b, c), UNIQUE (b) INCLUDE (a));
		CREATE UNIQUE INDEX ON indexed (c) WHERE c > 0;
		CREATE TABLE multiset (body text NOT NULL, score float8 NOT NULL, at timestamptz NOT NULL, org integer NOT NULL, a integer NOT NULL, b integer);
		CREATE TABLE nullable (org integer);`).loadSchema("default_columns: org\n" + fileHeader)
	for name, expected := range map[string]string{
		"deferred": "[org a] true", "indexed": "[b] true", "multiset": "[org a b at body score] false", "nullable": "[org] false",
	} {
		table := getTable(t, schema, name)
		require.Equal(t, expected, fmt.Sprint(listColumnNames(table.Key), table.KeyIsUnique), name)
	}
}

func TestLoadSchemaDescribesTypesAndIndexes(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, rootDDL+`
		CREATE EXTENSION citext; CREATE EXTENSION btree_gist;
		CREATE TYPE mood AS ENUM ('good'); CREATE TYPE pair AS (a mood); CREATE DOMAIN code AS varchar(3); CREATE DOMAIN moods AS mood[];
		CREATE FUNCTION fold(text) RETURNS text IMMUTABLE RETURN lower($1);
		CREATE TABLE items (org bigint, a mood, b mood[], c pair, d code, e moods, f regclass, g numeric(5,2)[], h tstzrange, i aclitem, "J" citext, k text COLLATE "C");
		CREATE UNIQUE INDEX expression ON items ("J", fold(d), k COLLATE "POSIX") NULLS NOT DISTINCT WHERE a = 'good';
		ALTER TABLE items ADD CONSTRAINT overlap EXCLUDE USING gist (org WITH =, h WITH &&) DEFERRABLE;
		BEGIN`)
	const file = fileHeader + "  items: {column: org}"
	schema, err := database.tryLoadSchema(file)
	require.NoError(t, err)
	require.Equal(t, []string{"public"}, database.queryStrings("SHOW search_path"), "the caller's transaction keeps its search_path")

	items := getTable(t, schema, "items")
	var columns []string
	for _, column := range items.Columns {
		columns = append(columns, fmt.Sprint(column.Type, column.Collation, " ", column.PortableBinary))
	}
	require.Equal(t, []string{"bigint true", "public.mood true", "public.mood[] false", "public.pair false", "public.code true", "public.moods false",
		"regclass false", "numeric(5,2)[] true", "tstzrange true", "aclitem false", "public.citext true", `text"pg_catalog"."C" true`}, columns)
	require.Equal(t, []tenancy.UniqueIndex{{
		Name: "expression", Expressions: []string{`"J"`, "public.fold((d)::text)", `k COLLATE "POSIX"`}, Predicate: "(a = 'good'::public.mood)",
		NullsNotDistinct: true, Operators: []string{"OPERATOR(public.=)", "OPERATOR(pg_catalog.=)", "OPERATOR(pg_catalog.=)"},
	}, {
		Name: "overlap", Expressions: []string{"org", "h"}, Deferrable: true, Exclusion: true, Operators: []string{"OPERATOR(pg_catalog.=)", "OPERATOR(pg_catalog.&&)"},
	}}, items.UniqueIndexes)
}

func TestLoadSchemaReportsLineAndCause(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, rootDDL+`
		CREATE TYPE kind AS ENUM ('a');
		CREATE TABLE items (id bigint, "OrgID" bigint, token uuid, kind kind, at date);
		CREATE TABLE events (id bigint) PARTITION BY RANGE (id); CREATE TABLE events_all PARTITION OF events DEFAULT;
		CREATE TABLE base (id bigint PRIMARY KEY); CREATE TABLE derived () INHERITS (base);`)
	for rule, expected := range map[string]string{
		"items: {column: org}":                                        "table public.items has no column org",
		"items: {column: OrgID}":                                      `table public.items has no column orgid: unquoted names fold to lower case, so write '"OrgID"'`,
		"items: {column: token}":                                      "column token of table public.items has type uuid, which cannot hold a tenant key of type bigint",
		"items: {remap: true}":                                        "table public.items has none of default_columns",
		"items: {column: id, when: {kind: b}}":                        `when: invalid value "b" for column kind of table public.items: expected one of ["a"]`,
		"items: {column: id, when: {id: x}}":                          `when: invalid value "x" for column id`,
		"items: {column: id, when: {at: 1}}":                          `when: invalid value "1" for column at`,
		"items: {parent: {column: id, table: projcts}}":               "parent table public.projcts does not exist",
		"items: {parent: {column: id, table: events}}":                "parent table public.events has no rule",
		"items: {parent: {column: id, table: items}}":                 "parent table public.items has no single-column primary key",
		"items: {parent: {column: id, table: organizations, key: n}}": "column n of parent table public.organizations has no unique index",
		"items: {parent: {column: at, table: organizations}}":         "column at of table public.items has type date, which cannot reference",
		"items: {parent: {column: id, table: base}}":                  "parent table public.base has inheritance children",
		"events_all: local":                                           "table public.events_all is a partition",
	} {
		_, err := database.tryLoadSchema(fileHeader + "  " + rule)
		require.ErrorContains(t, err, "line 3: "+expected)
	}
	_, err := database.tryLoadSchema("\nroot: {table: items, key: at}")
	require.ErrorContains(t, err, "line 2: root key at has type date")
}

func TestCompareSchemas(t *testing.T) {
	t.Parallel()
	const file = "default_columns: [org]\n" + fileHeader + "  cache: local"
	source := createDatabase(t, rootDDL+`
		CREATE TYPE mood AS ENUM ('a', 'b'); CREATE TYPE pair AS (m mood); CREATE TABLE cache (); CREATE TABLE old (org bigint);
		CREATE TABLE same (org bigint NOT NULL, a text NOT NULL, CONSTRAINT first UNIQUE (a)); CREATE INDEX ON same (org);
		CREATE TABLE changed (org bigint PRIMARY KEY, a integer, b integer, c pair[], d integer, e integer UNIQUE)`).loadSchema(file)
	target := createDatabase(t, rootDDL+`
		CREATE TYPE mood AS ENUM ('a'); CREATE TYPE pair AS (m mood); CREATE TABLE added (org bigint);
		CREATE TABLE same (a text NOT NULL, org bigint NOT NULL, CONSTRAINT second UNIQUE (a));
		CREATE TABLE changed (org bigint PRIMARY KEY, a bigint, b integer GENERATED ALWAYS AS (1) STORED, c pair[], e integer NOT NULL, f integer)`).loadSchema(file)
	require.Empty(t, tenancy.CompareSchemas(source, source))
	var differences []string
	for _, difference := range tenancy.CompareSchemas(source, target) {
		differences = append(differences, difference.String())
	}
	require.Equal(t, []string{
		"public.changed: column a is integer on the source and bigint on the target",
		"public.changed: column b is integer on the source and integer GENERATED on the target",
		`public.changed: column c is public.pair[] (m public.mood enum ["a" "b"]) on the source and public.pair[] (m public.mood enum ["a"]) on the target`,
		"public.changed: column d is missing on the target",
		"public.changed: column e is NOT NULL on the target only",
		"public.changed: column f is missing on the source",
		"public.changed: constraint changed_e_key, UNIQUE (e), is missing on the target",
		"public.old: table is missing on the target",
		"public.added: table is missing on the source",
	}, differences)
}
