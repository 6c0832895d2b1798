package links

import (
	"cmp"
	"fmt"
	"strings"
)

const levelCount = 4

type (
	tenantID int
	rowKey   int64
)

// family is a hierarchy of levelCount levels. The rows of level 0 name a tenant, and the others a parent.
type family struct {
	name string
	// isTree is true if one table has all levels.
	isTree bool
	// hasFallback is true if a row with a parent can also name a tenant, which owns it while its parent has none.
	hasFallback bool
	// foreignKeyOptions is empty if the links have no foreign key.
	foreignKeyOptions string
}

const cascade = "ON DELETE CASCADE ON UPDATE CASCADE"

var families = []family{
	{name: "cascading_chain", foreignKeyOptions: cascade},
	{name: "deferred_chain", foreignKeyOptions: "DEFERRABLE INITIALLY DEFERRED"},
	{name: "plain_chain"},
	{name: "cascading_tree", isTree: true, foreignKeyOptions: cascade},
	{name: "plain_tree", isTree: true},
	{name: "plain_fallback", hasFallback: true},
	{name: "cascading_fallback", hasFallback: true, foreignKeyOptions: cascade},
	{name: "nullifying_fallback", hasFallback: true, foreignKeyOptions: "ON DELETE SET NULL ON UPDATE SET NULL"},
}

func (f family) getTable(level int) string {
	if f.isTree {
		return f.name
	}
	return fmt.Sprint(f.name, "_", level)
}

func (f family) listTables() []string {
	if f.isTree {
		return []string{f.name}
	}
	var tables []string
	for level := range levelCount {
		tables = append(tables, f.getTable(level))
	}
	return tables
}

// formatDefinitions returns the schema and the tenancy file. Every table of a family has the columns of row.
func formatDefinitions() (schema, tenancyFile string) {
	statements := []string{"CREATE TABLE organizations (id int PRIMARY KEY, heartbeat int NOT NULL DEFAULT 0)"}
	rules := []string{"root: {table: public.organizations, key: id}", "tables:"}
	references := []string{"references:"}
	for _, f := range families {
		for level, table := range f.listTables() {
			statements = append(statements, fmt.Sprintf("CREATE TABLE %s (id bigint PRIMARY KEY, tenant int, parent bigint, version int NOT NULL DEFAULT 0)", table))
			var alternatives []string
			addLink := func(column, parentTable, rule string) {
				alternatives = append(alternatives, rule)
				statements = append(statements, fmt.Sprintf("CREATE INDEX ON %s (%s)", table, column))
				if f.foreignKeyOptions != "" {
					statements = append(statements, fmt.Sprintf("ALTER TABLE %s ADD FOREIGN KEY (%s) REFERENCES %s %s", table, column, parentTable, f.foreignKeyOptions))
				}
			}
			if level == 0 {
				addLink("tenant", "organizations", "{column: tenant}")
			}
			if level > 0 || f.isTree {
				addLink("parent", f.getTable(level-1), fmt.Sprintf("{parent: {column: parent, table: public.%s}}", f.getTable(level-1)))
				if f.foreignKeyOptions == "" { // The histories leave orphans.
					references = append(references, fmt.Sprintf("  - {from: public.%s, column: parent, to: public.%s, dangling: true}", table, f.getTable(level-1)))
				}
			}
			if level > 0 && f.hasFallback {
				alternatives = append(alternatives, "{column: tenant}")
			}
			rule := alternatives[0]
			if len(alternatives) > 1 {
				rule = "{any_of: [" + strings.Join(alternatives, ", ") + "]}"
			}
			rules = append(rules, fmt.Sprintf("  public.%s: %s", table, rule))
		}
	}
	return strings.Join(statements, ";\n"), strings.Join(append(rules, references...), "\n") + "\n"
}

// row has zero for NULL.
type row struct {
	Key     rowKey
	Tenant  tenantID
	Parent  rowKey
	Version int
}

// rowSet has the rows of all families. No two have the same key.
type rowSet map[rowKey]row

// findOwner is the tenancy rule, independent of the product's SQL. It returns 0 for a row below an absent parent.
func (rows rowSet) findOwner(key rowKey) tenantID {
	if key == 0 {
		return 0
	}
	return cmp.Or(rows.findOwner(rows[key].Parent), rows[key].Tenant)
}
