package gitlab_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

// table is what the row generator knows about a table: its catalog entry and its rule.
type table struct {
	Name        string
	Columns     []column
	ForeignKeys []foreignKey

	kind     string // owned, shared, reference or local
	rules    []rule
	isParent bool // deleting one of its rows can remove a row that a rule names
}

type column struct {
	Name, Type                      string
	NotNull, HasDefault, IsSequence bool
}

type foreignKey struct{ Column, Table, Key string }

type rule struct {
	Kind   string
	Parent foreignKey
	When   map[string]string
	AnyOf  []rule `yaml:"any_of"`
}

const catalogQuery = `
	SELECT json_build_object('Name', 'public.' || c.relname,
		'Columns', (SELECT json_agg(json_build_object('Name', attname, 'Type', atttypid::regtype, 'NotNull', attnotnull, 'HasDefault', atthasdef,
				'IsSequence', pg_get_serial_sequence(c.oid::regclass::text, attname) IS NOT NULL) ORDER BY attnum)
			FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''),
		'ForeignKeys', (SELECT json_agg(json_build_object('Table', 'public.' || f.confrelid::regclass,
				'Column', (SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum = f.conkey[1]),
				'Key', (SELECT attname FROM pg_attribute WHERE attrelid = f.confrelid AND attnum = f.confkey[1])) ORDER BY conname)
			FROM pg_constraint f WHERE f.conrelid = c.oid AND f.contype = 'f'))
	FROM pg_class c WHERE c.relkind IN ('r', 'p') AND c.relnamespace = 'public'::regnamespace AND NOT c.relispartition ORDER BY c.relname`

// parseRules returns the kind and the rules of each table of tenancyFile.
func parseRules(t *testing.T, tenancyFile []byte) map[string]*table {
	var file struct{ Tables map[string]yaml.Node }
	require.NoError(t, yaml.Unmarshal(tenancyFile, &file))
	tables := map[string]*table{}
	for name, node := range file.Tables {
		current := &table{kind: node.Value}
		tables[name] = current
		if node.Kind != yaml.MappingNode {
			continue
		}
		var decoded rule
		require.NoError(t, node.Decode(&decoded))
		current.kind = decoded.Kind
		if current.kind != "" {
			continue
		}
		current.kind, current.rules = "owned", decoded.AnyOf
		if current.rules == nil {
			current.rules = []rule{decoded}
		}
		for index := range current.rules {
			current.rules[index].Parent.Key = "id"
		}
	}
	return tables
}

func loadTables(t *testing.T, conn *pgx.Conn, rules map[string]*table) []*table {
	t.Helper()
	rows, _ := conn.Query(t.Context(), catalogQuery)
	tables, err := pgx.CollectRows(rows, pgx.RowTo[*table])
	require.NoError(t, err)
	require.Len(t, rules, len(tables), "the example has one rule for each table")

	parentNames := map[string]bool{}
	for _, current := range tables {
		require.Contains(t, rules, current.Name)
		current.kind, current.rules = rules[current.Name].kind, rules[current.Name].rules
		for _, alternative := range current.rules {
			parentNames[alternative.Parent.Table] = true
		}
	}
	// A delete can also cascade to a parent, as from ci_stages to ci_builds.
	for previousCount := 0; previousCount < len(parentNames); {
		previousCount = len(parentNames)
		for _, current := range tables {
			current.isParent = parentNames[current.Name]
			for _, key := range current.ForeignKeys {
				if current.isParent {
					parentNames[key.Table] = true
				}
			}
		}
	}
	return tables
}

// readRows returns the text of every row of the owned tables, by table.
func readRows(t *testing.T, conn *pgx.Conn, tables []*table) map[string][]string {
	t.Helper()
	contents := map[string][]string{}
	for _, current := range tables {
		if current.kind == "owned" {
			rows, _ := conn.Query(t.Context(), "SELECT whole_row::text FROM "+current.Name+" whole_row")
			texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
			require.NoError(t, err)
			contents[current.Name] = texts
		}
	}
	return contents
}

// listBrokenForeignKeys names the foreign keys that some row violates.
func listBrokenForeignKeys(t *testing.T, conn *pgx.Conn, tables []*table) []string {
	t.Helper()
	var broken []string
	for _, current := range tables {
		for _, key := range current.ForeignKeys {
			query := strings.NewReplacer("CHILD", current.Name, "PARENT", key.Table, "COLUMN", key.Column, "KEY", key.Key).Replace(
				`SELECT EXISTS (SELECT FROM CHILD c WHERE c."COLUMN" IS NOT NULL AND NOT EXISTS (SELECT FROM PARENT p WHERE p."KEY" = c."COLUMN"))`)
			var isBroken bool
			require.NoError(t, conn.QueryRow(t.Context(), query).Scan(&isBroken))
			if isBroken {
				broken = append(broken, current.Name+"."+key.Column)
			}
		}
	}
	return broken
}
