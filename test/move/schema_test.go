package move_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const (
	randomTableCount = 10
	seededRowCount   = 700
)

type keyShape int

const (
	keyInteger keyShape = iota
	keyText
	keyUUID
	// The following shapes cannot be parents.
	keyComposite
	keyPartitioned
	keyNone
	keyShapeCount
)

// randomTable is owned through the first of these that yields a tenant: the table itself
// (isTree), parent, and its org column (hasColumn).
type randomTable struct {
	name              string
	shape             keyShape
	parent            *randomTable
	isTree, hasColumn bool
	// foreignKey follows the parent column's type, and is empty for an undeclared reference.
	foreignKey string
	unique     string
}

type randomSchema struct{ tables []*randomTable }

func choose[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func generateSchema(random *rand.Rand) *randomSchema {
	schema := &randomSchema{}
	var parents []*randomTable
	for index := range randomTableCount {
		table := &randomTable{
			name: fmt.Sprintf(`"T %d"`, index), shape: keyShape(random.IntN(int(keyShapeCount))), hasColumn: true,
			unique: choose(random, "", "UNIQUE", "UNIQUE", "UNIQUE DEFERRABLE"),
		}
		if index < 2 {
			table.shape %= keyComposite
		}
		if table.shape >= keyPartitioned {
			table.unique = ""
		}
		if len(parents) > 0 && random.IntN(4) > 0 {
			table.parent, table.hasColumn = choose(random, parents...), random.IntN(3) == 0
			if !table.hasColumn {
				table.foreignKey = choose(random, "", "REFERENCES %s ON DELETE CASCADE ON UPDATE CASCADE", "REFERENCES %s ON DELETE SET NULL", "REFERENCES %s DEFERRABLE INITIALLY DEFERRED")
			}
		}
		if table.shape < keyComposite {
			table.isTree = random.IntN(4) == 0
			parents = append(parents, table)
		}
		schema.tables = append(schema.tables, table)
	}
	return schema
}

func (table *randomTable) getKeyType() string {
	if table == nil || table.shape != keyText && table.shape != keyUUID {
		return "bigint"
	}
	return map[keyShape]string{keyText: "text", keyUUID: "uuid"}[table.shape]
}

// getKeySQL converts a number to the table's key type.
func (table *randomTable) getKeySQL(number string) string {
	return fmt.Sprintf(map[string]string{"bigint": "(%s)::bigint", "text": `E'k\\''", {' || (%s)`, "uuid": "md5((%s)::text)::uuid"}[table.getKeyType()], number)
}

func (schema *randomSchema) getDDL() string {
	ddl := "CREATE TABLE organizations (id int PRIMARY KEY); CREATE TYPE mood AS ENUM ('a', 'b');\n"
	for index, table := range schema.tables {
		reference, key, partitions := "", ", PRIMARY KEY (id))", ""
		if table.foreignKey != "" {
			reference = fmt.Sprintf(table.foreignKey, table.parent.name)
		}
		switch table.shape {
		case keyComposite:
			key = ", PRIMARY KEY (part, id))"
		case keyPartitioned:
			key = ", PRIMARY KEY (id, part)) PARTITION BY LIST (part)"
			partitions = fmt.Sprintf("CREATE TABLE p%d_0 PARTITION OF %s FOR VALUES IN (0); CREATE TABLE p%[1]d_1 PARTITION OF %[2]s DEFAULT;", index, table.name)
		case keyNone:
			key = ")"
		default:
		}
		ddl += fmt.Sprintf(`CREATE TABLE %s (id %s NOT NULL, part int NOT NULL, org int, parent %s %s, up %[2]s, slug bigint %[5]s, amount numeric, moods %s, body text,
			doubled numeric GENERATED ALWAYS AS (amount * 2) STORED%s; %s CREATE INDEX ON %[1]s (parent);`+"\n",
			table.name, table.getKeyType(), table.parent.getKeyType(), reference, table.unique, []string{"mood[]", "text[]"}[index%2], key, partitions)
	}
	return ddl
}

// getTenancyFile lets the parents of an any_of dangle, because the writers point them at any tenant's rows.
func (schema *randomSchema) getTenancyFile() string {
	file, references := "root: {table: organizations, key: id}\ntables:\n", "references:\n"
	for _, table := range schema.tables {
		var rules []string
		ruleColumn := "org"
		addParent := func(column string, parent *randomTable) {
			ruleColumn = column
			rules = append(rules, fmt.Sprintf("{parent: {column: %s, table: '%s'}}", column, parent.name))
			if table.isTree || table.hasColumn {
				references += fmt.Sprintf("  - {from: '%s', column: %s, to: '%s', dangling: true}\n", table.name, column, parent.name)
			}
		}
		if table.isTree {
			addParent("up", table)
		}
		if table.parent != nil {
			addParent("parent", table.parent)
		}
		if table.hasColumn {
			rules = append(rules, "{column: org}")
		}
		references += fmt.Sprintf("  - {from: '%s', column: %s, to: none}\n", table.name, ruleColumn)
		file += fmt.Sprintf("  '%s': {any_of: [%s]}\n", table.name, strings.Join(rules, ", "))
	}
	return file + references
}

// getSeedSQL fills a cell for two tenants, with numbers above base.
func (schema *randomSchema) getSeedSQL(base, firstTenant, secondTenant int) string {
	script := fmt.Sprintf("INSERT INTO organizations VALUES (%d), (%d);", firstTenant, secondTenant)
	for _, table := range schema.tables {
		script += fmt.Sprintf(`INSERT INTO %s SELECT %s, n %% 2, CASE WHEN n %% 3 > 0 THEN %d ELSE %d END, %s, CASE WHEN n %% 4 = 0 THEN %s END, %d + n, n / 8.0, '{a,NULL}', repeat('x', 200)
			FROM generate_series(1, %d) n; ANALYZE %[1]s;`,
			table.name, table.getKeySQL(fmt.Sprintf("%d + n", base)), firstTenant, secondTenant,
			table.parent.getKeySQL(fmt.Sprintf("%d + 1 + n * 7 %% %d", base, seededRowCount)), table.getKeySQL(fmt.Sprintf("%d + n / 2", base)), base, seededRowCount)
	}
	return script
}

// generateStatement prefers low numbers, so that transactions meet on the same rows and subtrees.
// In a tree, a row's parent has a lower number, since a cycle has no well-defined owner.
func (schema *randomSchema) generateStatement(random *rand.Rand) string {
	drawNumber := func() int { return 1 + random.IntN(choose(random, 12, seededRowCount+200)) }
	number := func() string { return fmt.Sprint(drawNumber()) }
	rowNumber := drawNumber()
	table := choose(random, schema.tables...)
	row, other := table.getKeySQL(fmt.Sprint(rowNumber)), table.getKeySQL(number())
	update := func(assignment string) string {
		return fmt.Sprintf("UPDATE %s SET %s WHERE id = %s", table.name, assignment, row)
	}
	insert := fmt.Sprintf("INSERT INTO %s (id, part, org, parent, slug) VALUES (%s, %d, %d, %s, %d)", table.name, row, random.IntN(2), 1+random.IntN(2), table.parent.getKeySQL(number()), 1000+random.IntN(1_000_000))
	return choose(random, insert, insert,
		fmt.Sprintf("DELETE FROM %s WHERE id = %s", table.name, row),
		update("amount = amount + 0.10"),
		update("body = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 300) n)"),
		update("up = NULL, id = "+other),
		update("part = 1 - part"),
		update("org = "+choose(random, "1", "2", "NULL")),
		update("parent = "+table.parent.getKeySQL(number())),
		update("up = "+choose(random, "NULL", table.getKeySQL(fmt.Sprint(random.IntN(rowNumber))))),
		// Two rows exchange their unique values.
		fmt.Sprintf(`CREATE TEMPORARY TABLE IF NOT EXISTS swapped (id text, slug bigint); DELETE FROM swapped;
			INSERT INTO swapped SELECT id::text, slug FROM %s WHERE id IN (%s, %s); UPDATE %[1]s SET slug = NULL WHERE id IN (%[2]s, %[3]s);
			UPDATE %[1]s t SET slug = (SELECT min(slug) FROM swapped WHERE swapped.id <> t.id::text) WHERE id IN (%[2]s, %[3]s)`, table.name, row, other),
	)
}

// storedRow is a row as the oracle sees it.
type storedRow struct {
	table                     *randomTable
	text, id, org, parent, up string
}

func (schema *randomSchema) readRows(t *testing.T, dsn domain.DSN) (stored []storedRow) {
	t.Helper()
	conn := pgtest.Connect(t, dsn)
	for _, table := range schema.tables {
		rows, _ := conn.Query(t.Context(), "SELECT t::text, id::text, concat(org), concat(parent), concat(up) FROM "+table.name+" t")
		row := storedRow{table: table}
		_, err := pgx.ForEachRow(rows, []any{&row.text, &row.id, &row.org, &row.parent, &row.up}, func() error {
			stored = append(stored, row)
			return nil
		})
		require.NoError(t, err)
	}
	return stored
}

// selectOwned is the oracle: it applies the rules in Go, without any code of the product.
func (schema *randomSchema) selectOwned(rows []storedRow, owner string) []storedRow {
	byKey := map[string]storedRow{}
	for _, row := range rows {
		byKey[row.table.name+row.id] = row
	}
	var resolve func(row storedRow) string
	resolve = func(row storedRow) string {
		if row.table == nil {
			return ""
		}
		resolved := ""
		if row.table.isTree {
			resolved = resolve(byKey[row.table.name+row.up])
		}
		if resolved == "" && row.table.parent != nil {
			resolved = resolve(byKey[row.table.parent.name+row.parent])
		}
		if resolved == "" && row.table.hasColumn {
			resolved = row.org
		}
		return resolved
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row storedRow) bool { return resolve(row) != owner })
}
