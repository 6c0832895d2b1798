package fence_test

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var updatesGoldenFiles = flag.Bool("update", false, "rewrite the files in testdata/golden")

const (
	goldenTables = `
CREATE TABLE plain_column (id bigint PRIMARY KEY, org_id bigint);
CREATE TABLE enforced_column (id bigint PRIMARY KEY, org_id bigint REFERENCES org);
CREATE DOMAIN org_key AS bigint; CREATE TABLE converted_column ("100%" date PRIMARY KEY, org_id org_key);
CREATE TABLE enforced_parent (id uuid PRIMARY KEY, note_id bigint REFERENCES note);
CREATE TABLE unenforced_parent (id int PRIMARY KEY, project_id int);
CREATE TABLE with_children (id int PRIMARY KEY, org_id bigint REFERENCES org); CREATE TABLE child (parent_id int);
CREATE TABLE alternatives (id int PRIMARY KEY, kind text, subject text, org_id bigint);
CREATE TABLE tree (id int PRIMARY KEY, parent_id int REFERENCES tree, org_id bigint);
CREATE TABLE assigned (id int PRIMARY KEY); CREATE TABLE assigned_child (id int PRIMARY KEY, parent_id int REFERENCES assigned);
CREATE TABLE immutable (id int PRIMARY KEY); CREATE TABLE synchronized (id int PRIMARY KEY);
CREATE TABLE declared_reference (id int PRIMARY KEY, org_id bigint, note_id bigint); CREATE TABLE local_reference (note_id bigint);
CREATE TABLE remapped (id int PRIMARY KEY, org_id bigint);
CREATE TABLE renamed (id int PRIMARY KEY, parent_id int); CREATE TABLE renamed_parent (id int PRIMARY KEY, org_id bigint);`
	goldenRules = `
  enforced_parent: {parent: {column: note_id, table: note}}
  unenforced_parent: {parent: {column: project_id, table: project}}
  child: {parent: {column: parent_id, table: with_children}}
  alternatives: {any_of: [{parent: {column: subject, table: plain_column}, when: {kind: Plain}}, {column: org_id, when: {kind: Organization}}]}
  tree: {any_of: [{parent: {column: parent_id, table: tree}}, {column: org_id}]}
  assigned: shared
  assigned_child: {parent: {column: parent_id, table: assigned}}
  immutable: {kind: shared, immutable: true}
  synchronized: {kind: shared, synchronized: true}
  local_reference: local
  remapped: {remap: true}
  renamed: {parent: {column: parent_id, table: renamed_parent}}
references: [{from: declared_reference, column: note_id, to: note}, {from: local_reference, column: note_id, to: note}]`
	goldenMigration = `ALTER TABLE renamed RENAME parent_id TO owner_id; ALTER TABLE renamed_parent RENAME TO new_parent;
		CREATE TABLE new_table (id int PRIMARY KEY, org_id bigint)`

	// sourcesSQL selects a table's trigger function, and then the generated functions that it calls.
	sourcesSQL = `SELECT format(E'-- %s(%s) RETURNS %s%s\n%s\n', callee.proname, pg_get_function_arguments(callee.oid), callee.prorettype::regtype,
		' SET ' || array_to_string(callee.proconfig, ' SET '), callee.prosrc)
		FROM pg_proc AS caller, unnest(('cellshift.' || caller.proname) || cellshift.list_called_functions(caller.prosrc)) WITH ORDINALITY AS called(name, call_index)
		JOIN pg_proc AS callee ON callee.oid = to_regproc(name) WHERE caller.proname = 'fence_' || $1::text::regclass::oid ORDER BY call_index`
)

// digestPattern matches the hashes in names and comments. Some of them depend on OIDs.
var digestPattern = regexp.MustCompile(`(_|Definition )([0-9a-f]{24}|[0-9a-f]{16})\b`)

// deadCodePattern matches a constant condition, and the remains of a template that the table's definition lacks.
var deadCodePattern = regexp.MustCompile(`(?m)\b(IF|WHEN|NOT|AND|OR) \(?(true|false|NULL)\b|:= \(?(NULL|ARRAY\[\])|-- if `)

func TestGeneratedFunctionsEqualGoldenFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, goldenTables, goldenRules)
	f.execute(f.app, goldenMigration)
	for _, table := range []string{
		"org", "plain_column", "enforced_column", "converted_column", "enforced_parent", "unenforced_parent", "with_children", "alternatives", "tree",
		"assigned", "assigned_child", "immutable", "synchronized", "declared_reference", "local_reference", "remapped", "renamed", "new_table",
	} {
		rows, _ := f.admin.Query(f.ctx, sourcesSQL, table) // CollectRows reports the error.
		sources, err := pgx.CollectRows(rows, pgx.RowTo[string])
		require.NoError(t, err)
		require.NotEmpty(t, sources, table)
		actual := digestPattern.ReplaceAllString(strings.Join(sources, "\n"), "${1}HASH")
		actual = regexp.MustCompile(`(\D)`+f.queryText(f.admin, "'"+table+"'::regclass::oid")+`\b`).ReplaceAllString(actual, "${1}OID")
		for line := range strings.Lines(strings.NewReplacer("IS NOT NULL", "", "IS NOT TRUE", "").Replace(actual)) {
			assert.NotRegexp(t, deadCodePattern, line, table)
		}
		path := filepath.Join("testdata", "golden", table+".sql")
		if *updatesGoldenFiles {
			require.NoError(t, os.WriteFile(path, []byte(actual), 0o644))
		}
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, string(expected), actual, "after an intended change, run: go test ./internal/cell/fence -run Golden -update")
	}
}
