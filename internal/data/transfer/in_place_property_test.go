package transfer

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/movertest"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of the random histories")
	seedCount = flag.Uint64("seeds", 2, "number of random histories")
)

// randomColumn has the values that a history assigns. Most lists have values that differ although they are equal by their type's operator.
type randomColumn struct {
	name, definition string
	values           []string
	// imageSQL is the exact form of a column whose text is not.
	imageSQL string
}

type randomTable struct {
	name string
	// keys has the values of keyNames that rows can have.
	keyNames []string
	keys     [][]string
	columns  []randomColumn
	// constraints and suffix complete the CREATE TABLE.
	constraints, suffix string
}

const randomTypesSQL = `CREATE EXTENSION citext; CREATE DOMAIN amount AS numeric NOT NULL DEFAULT 0 CHECK (VALUE >= 0);
	CREATE TYPE state AS ENUM ('open', 'closed'); CREATE TYPE pair AS (number numeric, label text); INSERT INTO org VALUES (1), (2);`

func listRandomTables() []randomTable {
	getLargeText := func(seed int) string {
		return fmt.Sprintf("(SELECT string_agg(md5((n * %d)::text), '') FROM generate_series(1, 200) n)", seed)
	}
	var numberKeys, regionKeys [][]string
	for id := range 8 {
		numberKeys = append(numberKeys, []string{fmt.Sprint(id)})
		regionKeys = append(regionKeys, []string{fmt.Sprint(id / 2), []string{"east", "west"}[id%2]})
	}
	id := randomColumn{name: "id", definition: "int NOT NULL"}
	owner := randomColumn{name: "org_id", definition: "bigint NOT NULL DEFAULT 1", values: []string{"1", "1", "1", "1", "2"}}
	counter := randomColumn{name: "counter", definition: "int", values: []string{"NULL", "0", "1", "2"}}
	position := randomColumn{name: "position", definition: "int", values: []string{"NULL", "1", "2", "3", "4", "5", "6", "7", "8"}}
	body := randomColumn{name: "body", definition: "text", values: []string{"NULL", "''", `E'a\tb\\N'`, "'v'", "'d'", "'é'", "repeat('x', 2048)", "repeat('x', 2049)", getLargeText(1), getLargeText(2)}}
	return []randomTable{
		{name: "binary_values", keyNames: []string{"id"}, keys: numberKeys, constraints: ", PRIMARY KEY (id), UNIQUE (position)", columns: []randomColumn{
			id, owner, counter, position, body,
			{name: "scaled", definition: "numeric", values: []string{"NULL", "1", "1.0", "1.00", "'NaN'"}},
			{name: "price", definition: "amount", values: []string{"0", "0.0", "2.50"}},
			{name: "folded", definition: "citext", values: []string{"NULL", "'a'", "'A'"}},
			{name: "document", definition: "json", values: []string{"NULL", "'null'", `'{"a":1}'`, `'{"a": 1}'`}},
			{name: "parsed", definition: "jsonb", values: []string{"NULL", "'1.0'", "'1.00'", "to_jsonb(" + getLargeText(3) + ")"}},
			{name: "ratio", definition: "float8", values: []string{"NULL", "0", "'-0'", "'NaN'", "-('NaN'::float8)"}, imageSQL: "float8send(ratio)"},
			{name: "duration", definition: "interval", values: []string{"'1 day'", "'24 hours'"}},
			{name: "padded", definition: `bpchar COLLATE "C"`, values: []string{"'a'", "'a '"}},
			{name: "numbers", definition: "int[]", values: []string{"NULL", "'{}'", "'{1,NULL}'", "'[0:1]={1,NULL}'"}},
			{name: "search", definition: "tsquery", values: []string{"'a & (b & c)'", "'(a & b) & c'"}, imageSQL: "tsquerysend(search)"},
			{name: "bytes", definition: "bytea", values: []string{"NULL", "''", `'\x00ff80e9'`, "textsend(" + getLargeText(4) + ")"}},
			{name: "status", definition: "state", values: []string{"NULL", "'open'", "'closed'"}},
			{name: `"Moment @1"`, definition: "timestamptz", values: []string{"NULL", "'infinity'", "'2020-01-01 00:00:00.000001+02'"}},
			{name: "serial_number", definition: "int GENERATED ALWAYS AS IDENTITY", values: []string{"DEFAULT"}},
			{name: "doubled", definition: "numeric GENERATED ALWAYS AS (scaled * 2) STORED"},
			{name: "body_copy", definition: "text GENERATED ALWAYS AS (reverse(body)) STORED"},
		}},
		{name: "text_values", keyNames: []string{"id"}, keys: [][]string{{"a"}, {"A"}, {"b"}, {"B"}, {"c"}}, constraints: ", PRIMARY KEY (id)", suffix: "; CREATE INDEX ON text_values ((counter + 1))", columns: []randomColumn{
			{name: "id", definition: "citext NOT NULL"}, owner, counter, body,
			{name: "pair", definition: "pair", values: []string{"NULL", "'(,)'", "'(1.0,a)'", "'(1.00,a)'", `'(1.0,"")'`}},
			{name: "statuses", definition: "state[]", values: []string{"NULL", "'{open}'", "'{closed,open}'"}},
			{name: "cost", definition: "money", values: []string{"NULL", "1.5::numeric"}},
			{name: "is_set", definition: "boolean", values: []string{"NULL", "true", "false"}},
		}},
		{name: "partitioned", keyNames: []string{"id", "region"}, keys: regionKeys, constraints: ", PRIMARY KEY (id, region)",
			columns: []randomColumn{id, {name: "region", definition: "text NOT NULL"}, owner, counter, position, body},
			suffix: ` PARTITION BY LIST (region); CREATE TABLE "East" PARTITION OF partitioned FOR VALUES IN ('east');
				CREATE TABLE west (body text, position int, counter int, org_id bigint NOT NULL, region text NOT NULL, id int NOT NULL, UNIQUE (position));
				ALTER TABLE partitioned ATTACH PARTITION west FOR VALUES IN ('west')`},
		{name: "deferred_positions", keyNames: []string{"id"}, keys: numberKeys, constraints: ", PRIMARY KEY (id), UNIQUE (position) DEFERRABLE",
			columns: []randomColumn{id, owner, counter, position, body}},
		{name: "expressions", keyNames: []string{"id"}, keys: numberKeys, constraints: ", PRIMARY KEY (id), UNIQUE (negated)",
			columns: []randomColumn{
				id, owner, counter, position,
				{name: "negated", definition: "int GENERATED ALWAYS AS (-position) STORED"},
				{name: "name", definition: "text", values: []string{"'a'", "'A'", "'b'", "'c'", "'d'"}},
				{name: `"Is Active"`, definition: "boolean", values: []string{"true", "false"}},
			},
			suffix: `; CREATE UNIQUE INDEX ON expressions (lower(name)) WHERE "Is Active"`},
		{name: "children", keyNames: []string{"id"}, keys: numberKeys, constraints: ", PRIMARY KEY (id)",
			columns: []randomColumn{id, {name: "parent_id", definition: "int DEFAULT 0", values: []string{"0", "1", "2", "3"}}, counter, body}},
	}
}

const randomTenancyEntries = "tables: {children: {parent: {column: parent_id, table: binary_values}}}"

// getRandomSchemaSQL has the columns in reverse order, and other OIDs of types, if isReversed.
func getRandomSchemaSQL(tables []randomTable, isReversed bool) string {
	script := randomTypesSQL
	for _, table := range tables {
		definitions := sliceutil.Map(table.columns, func(column randomColumn) string { return column.name + " " + column.definition })
		if isReversed {
			slices.Reverse(definitions)
		}
		script += fmt.Sprintf("CREATE TABLE %s (%s%s)%s;", table.name, strings.Join(definitions, ", "), table.constraints, table.suffix)
	}
	return script
}

func (table randomTable) getImageSQL(predicate string) string {
	return fmt.Sprintf("SELECT %s FROM public.%s t WHERE %s", strings.Join(sliceutil.Map(table.columns, func(column randomColumn) string {
		if column.imageSQL != "" {
			return column.imageSQL
		}
		return column.name
	}), ", "), table.name, predicate)
}

// drawWrite returns statements that change at most the rows with two keys of table.
func (table randomTable) drawWrite(random *rand.Rand) (script string, keys [][]string) {
	first, second := table.keys[random.IntN(len(table.keys))], table.keys[random.IntN(len(table.keys))]
	formatKey := func(key []string) string { return strings.Join(sliceutil.Map(key, pg.QuoteLiteral[string]), ", ") }
	keyNames := strings.Join(table.keyNames, ", ")
	getUpdate := func(key []string, assignments string) string {
		return fmt.Sprintf("UPDATE %s SET %s WHERE (%s) = (%s);", table.name, assignments, keyNames, formatKey(key))
	}
	drawAssignments := func(count int) string {
		values := map[string]string{}
		for len(values) == 0 || count > 0 {
			if column := table.columns[random.IntN(len(table.columns))]; column.values != nil {
				values[column.name], count = column.values[random.IntN(len(column.values))], count-1
			}
		}
		return strings.Join(sliceutil.Map(slices.Sorted(maps.Keys(values)), func(name string) string { return name + " = " + values[name] }), ", ")
	}
	deleteSQL := fmt.Sprintf("DELETE FROM %s WHERE (%s) = (%s);", table.name, keyNames, formatKey(first))
	insertSQL := fmt.Sprintf("INSERT INTO %s (%s) VALUES (%s);", table.name, keyNames, formatKey(first)) + getUpdate(first, drawAssignments(len(table.columns)))
	hasPosition := slices.ContainsFunc(table.columns, func(column randomColumn) bool { return column.name == "position" })
	switch percentile := random.IntN(100); {
	case percentile < 5:
		script = deleteSQL
	case percentile < 20:
		script = insertSQL
	case percentile < 25:
		script = deleteSQL + insertSQL
	case percentile < 30:
		script = getUpdate(first, fmt.Sprintf("(%s) = ROW(%s)", keyNames, formatKey(second)))
	case percentile < 38 && hasPosition:
		rows := fmt.Sprintf("%s WHERE (%s) IN ((%s), (%s))", table.name, keyNames, formatKey(first), formatKey(second))
		script = "SELECT set_config('test.position_sum', coalesce(sum(position), 0)::text, true) FROM " + rows + ";" +
			getUpdate(first, "position = -position") + getUpdate(second, "position = current_setting('test.position_sum')::int - position") +
			getUpdate(first, "position = current_setting('test.position_sum')::int + position")
	default:
		script = getUpdate(first, drawAssignments(1+random.IntN(3)))
	}
	return script, [][]string{first, second}
}

func TestUpdatesInPlaceHaveTheResultOfDeleteAndCopy(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			checkRandomHistory(t, seed)
		})
	}
}

// newEncodedDatabase returns an empty database whose sessions transcode their parameters and results.
func newEncodedDatabase(t *testing.T) pgtest.Database {
	t.Helper()
	database := pgtest.NewDatabase(t)
	maintenanceDSN := domain.DSN(strings.Replace(string(database.AdminDSN), "/"+database.Name+"?", "/postgres?", 1))
	pgtest.Exec(t, maintenanceDSN, "DROP DATABASE "+database.Name)
	pgtest.Exec(t, maintenanceDSN, "CREATE DATABASE "+database.Name+" OWNER app TEMPLATE template0 ENCODING 'EUC_JP' LOCALE 'C'")
	database.AppDSN += "&client_encoding=UTF8"
	return database
}

func checkRandomHistory(t *testing.T, seed uint64) {
	const roundCount, maxWriteCount = 40, 50
	ctx, random, tables := t.Context(), rand.New(rand.NewPCG(seed, 0)), listRandomTables()
	define := func(isReversed bool) movertest.Definition {
		definition := movertest.Definition{Script: getRandomSchemaSQL(tables, isReversed), TenancyEntries: randomTenancyEntries}
		if seed%2 == 0 {
			definition.Database = newEncodedDatabase(t)
		} else {
			definition.Database = pgtest.NewDatabase(t)
		}
		return definition
	}
	source := define(false).NewSource(t)
	require.NoError(t, fence.Register(ctx, source.Conn, []fence.Status{{Tenant: "2", State: fence.StateActive, Epoch: 1}}))
	updating, replacing := newReplication(t, source, define(true).NewTarget(t)), newReplication(t, source, define(true).NewTarget(t))
	updating.forceUpdates()
	replacing.forbidUpdates()
	writer := pgtest.Connect(t, source.AppDSN)
	for round := range roundCount {
		// The test has no listing of descendants, so every round has all children, of which most are unchanged.
		keys := updating.listKeys("children")
		for range 1 + random.IntN(maxWriteCount) {
			table := tables[random.IntN(len(tables))]
			script, written := table.drawWrite(random)
			if _, err := writer.Exec(ctx, script); !pg.HasCode(err, pgerrcode.UniqueViolation) {
				require.NoError(t, err, script)
			}
			for _, key := range written {
				keys[table.name] = append(keys[table.name], changelog.NewKey(key...))
			}
		}
		require.NoError(t, updating.applyRound(keys), "round %d", round)
		require.NoError(t, replacing.applyRound(keys), "round %d", round)
		for _, table := range tables {
			expected := queryRows(t, source, table.getImageSQL(updating.getTable(table.name).Source.GetOwnedPredicate(Alias, movertest.Lease.Tenant)))
			require.Equal(t, expected, queryRows(t, replacing.target, table.getImageSQL("true")), "replaced rows of %s after round %d", table.name, round)
			require.Equal(t, expected, queryRows(t, updating.target, table.getImageSQL("true")), "updated rows of %s after round %d", table.name, round)
		}
		const edgesSQL = "SELECT DISTINCT relation, parent_column, key FROM cellshift.removed_edge WHERE NOT is_tentative"
		require.Equal(t, queryRows(t, replacing.target, edgesSQL), queryRows(t, updating.target, edgesSQL), "removed edges after round %d", round)
	}
	for _, table := range tables {
		require.False(t, updating.getTable(table.name).hasReportedUpdateFailure.Load(), "an update of %s has failed", table.name)
		require.Positive(t, updating.getWriteCounts(table.name).Updated, table.name)
		require.Zero(t, replacing.getWriteCounts(table.name).Updated, table.name)
	}
}
