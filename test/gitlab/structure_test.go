package gitlab_test

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// GitLab creates these partitions at run time.
const partitionDDL = `DO $$ DECLARE name text; BEGIN
	FOR name IN SELECT partrelid::regclass FROM pg_partitioned_table WHERE partstrat <> 'h' LOOP
		EXECUTE format('CREATE TABLE gitlab_partitions_dynamic.%1$s_default PARTITION OF %1$s DEFAULT', name);
	END LOOP; END $$`

// writerColumnsDDL adds the columns that the writer names, and that no rule reads.
const writerColumnsDDL = `ALTER TABLE namespaces ADD name text, ADD path text UNIQUE, ADD type text;
	ALTER TABLE projects ADD name text, ADD path text, ADD project_namespace_id bigint REFERENCES namespaces ON DELETE CASCADE;
	CREATE INDEX ON projects (project_namespace_id); ALTER TABLE issues ADD title text`

// loadStructure returns GitLab's own schema if the environment names it, and otherwise the one that rules imply.
func loadStructure(t *testing.T, rules map[string]*table) string {
	path := os.Getenv("CELLSHIFT_GITLAB_STRUCTURE")
	if path == "" {
		return deriveStructure(rules)
	}
	structure, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(structure) + partitionDDL
}

// deriveStructure gives each table a key, a timestamp and the columns of its rule. A link has no
// foreign key if it is polymorphic, is that of the namespace tree, or leads out of the CI tables.
func deriveStructure(rules map[string]*table) string {
	var tables, constraints strings.Builder
	for _, name := range slices.Sorted(maps.Keys(rules)) {
		columns := map[string]string{"id": "bigserial PRIMARY KEY", "updated_at": "timestamptz NOT NULL"}
		if slices.Contains([]string{namespacesTable, "public.projects", "public.issues", "public.notes"}, name) {
			columns["updated_at"] += " DEFAULT now()"
		}
		for _, alternative := range rules[name].rules {
			link := alternative.Parent
			for column := range alternative.When {
				columns[column] = "text"
			}
			if link.Table == "" || link.Column != "id" && columns[link.Column] != "" {
				continue
			}
			columns[link.Column] = "bigint"
			if link.Column == "id" {
				columns[link.Column] += " PRIMARY KEY"
			} else if len(rules[name].rules) == 1 {
				columns[link.Column] += " NOT NULL"
			}
			fmt.Fprintf(&constraints, "CREATE INDEX ON %s (%s);\n", name, link.Column)
			if alternative.When == nil && name != namespacesTable && (!strings.HasPrefix(name, "public.ci_") || strings.HasPrefix(link.Table, "public.ci_")) {
				fmt.Fprintf(&constraints, "ALTER TABLE %s ADD FOREIGN KEY (%s) REFERENCES %s ON DELETE CASCADE;\n", name, link.Column, link.Table)
			}
		}
		var definitions []string
		for _, column := range slices.Sorted(maps.Keys(columns)) {
			definitions = append(definitions, column+" "+columns[column])
		}
		fmt.Fprintf(&tables, "CREATE TABLE %s (%s);\n", name, strings.Join(definitions, ", "))
	}
	return tables.String() + constraints.String() + writerColumnsDDL
}
