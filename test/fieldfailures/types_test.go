package fieldfailures

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
)

// typeSample has two values that differ as little as their type allows. Many pairs are equal under the type's = operator.
type typeSample struct{ typeName, value, otherValue string }

var typeSamples = []typeSample{
	{"bool", "t", "f"}, {"bytea", `\x00`, `\x0000`}, {`"char"`, "a", `\377`}, {"name", "a", "a "},
	{"int2", "-32768", "-32767"}, {"int4", "2147483647", "2147483646"}, {"int8", "9007199254740993", "9007199254740992"},
	{"float4", "1.0000001", "1"}, {"float8", "0.30000000000000004", "0.3"}, {"float8", "0", "-0"}, {"float8", "NaN", "Infinity"},
	{"numeric", "1.10", "1.1"}, {"numeric(5,-2)", "100", "200"}, {"money", "1000.01", "1000.02"},
	{"text", "NULL", ""}, {"text", "é", "e\u0301"}, {"varchar(5)", "a", "a "}, {"char(5)", "a", " a"}, {"bpchar", "a", "a "},
	{"date", "2001-02-03", "2001-03-02"}, {"date", "0044-03-15 BC", "0044-03-15"}, {"time", "24:00", "00:00"}, {"timetz", "12:00+01", "11:00+00"},
	{"timestamp", "2001-02-03 04:05:06.000001", "2001-02-03 04:05:06"}, {"timestamptz", "2001-10-28 00:30+00", "2001-10-28 01:30+00"},
	{"interval", "1 day", "24 hours"}, {"interval", "-1 day -1 hour", "-1 day +1 hour"},
	{"json", `{"a":1}`, `{"a": 1}`}, {"jsonb", "1.0", "1.00"}, {"jsonb", "null", `"null"`}, {"jsonpath", "$.a", "strict $.a"},
	{"xml", "text<a/>", "text<a></a>"}, {"uuid", "00000000-0000-0000-0000-00000000000a", "00000000-0000-0000-0000-00000000000b"},
	{"inet", "10.0.0.1", "10.0.0.1/31"}, {"cidr", "10.0.0.0/8", "10.0.0.0/9"},
	{"macaddr", "00:00:00:00:00:01", "00:00:00:00:00:02"}, {"macaddr8", "00:00:00:00:00:00:00:01", "00:00:00:00:00:00:00:02"},
	{"bit(3)", "101", "100"}, {"varbit", "1", "10"},
	{"point", "(1,1)", "(1,1.0000000001)"}, {"lseg", "[(0,0),(1,1)]", "[(1,1),(0,0)]"}, {"path", "[(0,0),(1,1)]", "((0,0),(1,1))"},
	{"box", "(2,1),(0,0)", "(1,2),(0,0)"}, {"polygon", "((0,0),(1,1),(1,0))", "((1,1),(1,0),(0,0))"}, {"line", "{1,1,1}", "{2,2,2}"}, {"circle", "<(0,0),1>", "<(1,0),1>"},
	{"tsvector", "a:1A", "a:1B"}, {"tsquery", "a <-> b", "a <2> b"}, {"pg_lsn", "0/1", "1/0"}, {"pg_snapshot", "1:3:2", "1:3:"}, {"txid_snapshot", "1:3:2", "1:3:"},
	{"tid", "(1,1)", "(1,2)"}, {"xid", "1", "2"}, {"xid8", "1", "2"}, {"cid", "1", "2"}, {"refcursor", "a", "b"}, {"aclitem", "app=r/app", "app=r*/app"},
	{"int2vector", "1 2", "1 3"},
	{"regclass", "projects", "notes"}, {"regtype", "mood", "address"}, {"regproc", "citext_eq", "citext_ne"}, {"regprocedure", "abs(int)", "abs(bigint)"},
	{"regoper", "||/", "|/"}, {"regoperator", "+(int,int)", "-(int,int)"}, {"regconfig", "english", "german"}, {"regdictionary", "simple", "english_stem"},
	{"regnamespace", "extensions", "public"}, {"regrole", "app", "pg_monitor"}, {"regcollation", `"C"`, `"POSIX"`},
	{"int4range", "[1,2)", "[1,3)"}, {"int8range", "empty", "(,)"}, {"numrange", "[1.0,2)", "[1,2)"},
	{"tsrange", "[2001-02-03,)", "[2001-02-03,infinity)"}, {"tstzrange", "[2001-02-03 00:00+00,)", "(2001-02-03 00:00+00,)"}, {"daterange", "[2001-02-03,)", "[2001-03-02,)"},
	{"int4multirange", "{[1,2)}", "{[1,2),[3,4)}"}, {"int8multirange", "{}", "{(,)}"}, {"nummultirange", "{[1.0,2)}", "{[1,2)}"},
	{"tsmultirange", "{[2001-02-03,)}", "{(2001-02-03,)}"}, {"tstzmultirange", "{[2001-02-03 00:00+00,)}", "{}"}, {"datemultirange", "{[2001-02-03,)}", "{[2001-03-02,)}"},
	{"int4[]", "[0:1]={1,NULL}", "{1,NULL}"}, {"text[]", "{NULL}", `{"NULL"}`}, {"int4[]", "{{1,2}}", "{{1},{2}}"},
	{"mood", "happy", "Happy"}, {"positive_amount", "1.0", "1.00"}, {"short_text", "a", "A"}, {"address", "(,,)", `("",,)`}, {"address", "(a,happy,2001-02-03)", "(a,happy,2001-03-02)"},
	{"float_range", "[0,1)", "[-0,1)"}, {"float_multirange", "{[0,1)}", "{[0,1]}"},
	{"citext", "a", "A"}, {"extensions.hstore", "a=>NULL", `a=>"NULL"`}, {"extensions.ltree", "a.b", "a.B"}, {"extensions.cube", "(1,2),(3,4)", "(3,4),(1,2)"}, {"extensions.isbn", "0-393-04002-X", "0-901690-54-6"},
}

// unsampledTypes cannot be written by a client, or are refused by preflight (oid, oidvector).
var unsampledTypes = []string{"oid", "oidvector", "gtsvector", "pg_node_tree", "pg_ndistinct", "pg_dependencies", "pg_mcv_list", "pg_brin_bloom_summary", "pg_brin_minmax_multi_summary"}

// unusualSettings change the text form of many types for one writer.
const unusualSettings = `SET DateStyle = 'SQL, DMY'; SET IntervalStyle = sql_standard; SET TimeZone = 'Europe/London';
	SET extra_float_digits = -5; SET bytea_output = escape; SET search_path = extensions, public;`

// newTypesApplication has, for each sample, a table values_N and, if the type can be a primary key, a table keys_N.
func newTypesApplication() application {
	app := application{
		adminSchema: `CREATE SCHEMA extensions AUTHORIZATION app; CREATE EXTENSION citext; CREATE EXTENSION hstore SCHEMA extensions;
			CREATE EXTENSION ltree SCHEMA extensions; CREATE EXTENSION cube SCHEMA extensions; CREATE EXTENSION isn SCHEMA extensions`,
		schema: `CREATE TYPE mood AS ENUM ('happy', 'Happy'); CREATE DOMAIN positive_amount AS numeric CHECK (VALUE > 0); CREATE DOMAIN short_text AS varchar(3);
			CREATE TYPE address AS (street text, mood mood, since date); CREATE TYPE float_range AS RANGE (subtype = float8);`,
		rules: `server_local_values: ["column *"]` + "\n",
	}
	for index, sample := range typeSamples {
		app.schema += fmt.Sprintf(`CREATE TABLE values_%d (id int PRIMARY KEY, organization_id bigint NOT NULL, value %s, elements %[2]s[]);
			DO $$ BEGIN CREATE TABLE keys_%[1]d (id %[2]s PRIMARY KEY, organization_id bigint NOT NULL, revision int DEFAULT 0); EXCEPTION WHEN undefined_object THEN END $$;`,
			index, sample.typeName)
		if sample.typeName == "tsquery" { // Preflight refuses it as a key.
			app.schema += fmt.Sprintf("DROP TABLE keys_%d;", index)
		}
	}
	app.sourceRows = formatSampleSQL(`INSERT INTO values_{index} SELECT g, 1, {value}, ARRAY[{value}] FROM generate_series(1, 4) g;
		DO $$ BEGIN INSERT INTO keys_{index} VALUES ({value}, 1); EXCEPTION WHEN undefined_table THEN END $$;`)
	return app
}

// formatSampleSQL repeats template for each sample, with {index}, {value} and {other} replaced.
func formatSampleSQL(template string) string {
	var sql strings.Builder
	for index, sample := range typeSamples {
		sql.WriteString(strings.NewReplacer("{index}", fmt.Sprint(index), "{value}", pg.QuoteLiteral(sample.value)+"::"+sample.typeName,
			"{other}", pg.QuoteLiteral(sample.otherValue)+"::"+sample.typeName).Replace(template))
	}
	return sql.String()
}

func (f *fixture) moveEveryType() {
	f.startReadyMove()
	f.execSQL(source, unusualSettings+formatSampleSQL(`UPDATE values_{index} SET value = {other}, elements = ARRAY[{other}] WHERE id = 4;
		DO $$ BEGIN UPDATE keys_{index} SET id = {other}, revision = 1; EXCEPTION WHEN undefined_table THEN END $$;`))
	f.finishMove()
	f.requireEqualTenantRows()
}

func TestEveryTypeIsMovedAsAValueAndAsAKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newTypesApplication())
	require.ElementsMatch(t, unsampledTypes, f.queryStrings(source, `SELECT typname::text FROM pg_type t
		WHERE typnamespace = 'pg_catalog'::regnamespace AND typtype IN ('b', 'r', 'm') AND NOT starts_with(typname, '_')
		AND NOT EXISTS (SELECT FROM pg_attribute WHERE atttypid = t.oid AND attname = 'value' AND attrelid >= 16384 AND attrelid::regclass::text LIKE 'values%')`))
	f.moveEveryType()
}

func TestMoveFromTheOldestToTheNewestMajorVersion(t *testing.T) {
	t.Parallel()
	var directories []string
	installations := pginstall.ListInstallations()
	for _, version := range []int{15, 18} {
		index := slices.IndexFunc(installations, func(installation pginstall.Installation) bool { return installation.MajorVersion == version })
		if index < 0 {
			require.NotEqual(t, "true", os.Getenv("CI"), "PostgreSQL %d is not installed", version)
			t.Skipf("PostgreSQL %d is not installed", version)
		}
		directories = append(directories, installations[index].BinDirectory)
	}
	f := newFixture(t, newTypesApplication(), func(options *local.Options) { options.BinDirectories = directories })
	const versionSQL = "SELECT current_setting('server_version_num')::int / 10000"
	f.requireRows(source, versionSQL, "(15)")
	f.requireRows(target, versionSQL, "(18)")
	f.moveEveryType()
	f.execThroughRouter(incrementSQL)
	f.requireRows(target, firstCounter, "(1)")
}

// requireFailedVerification requires that `move verify` reports mismatchCount keys, and that the tenant has not moved.
func (f *fixture) requireFailedVerification(mismatchCount int) {
	f.t.Helper()
	result := f.Run("move", "verify", string(f.tenant))
	require.Equal(f.t, 1, result.ExitCode, result.Stdout)
	verification := f.GetMove(f.tenant).GetProgress().GetVerification()
	require.EqualValues(f.t, mismatchCount, verification.GetMismatchCount(), "%s%s", result.Stdout, result.Stderr)
	require.Equal(f.t, "cell-1", f.GetRoute(f.tenant).GetCell())
}

func TestVerifierFindsOneChangedValueOfEveryType(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newTypesApplication())
	f.startReadyMove()
	// Each table is one chunk, so each pass has exactly one changed value per checksum.
	for _, change := range []string{"value = {other} WHERE id = 1", "elements = ARRAY[{other}] WHERE id = 2", "value = NULL WHERE id = 3"} {
		f.corruptTarget(formatSampleSQL("UPDATE values_{index} SET " + change + ";"))
		f.requireFailedVerification(len(typeSamples))
		f.requireEqualTenantRows()
	}
}

// Source: https://github.com/Shopify/ghostferry/pull/137
func TestVerifierFindsEveryKindOfDifference(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: `CREATE TABLE log_lines (organization_id bigint NOT NULL, first text, second text);
			CREATE TABLE names (id int PRIMARY KEY, organization_id bigint NOT NULL, first text, second text)`,
		sourceRows: "INSERT INTO notes VALUES (1, 1), (2, 2); INSERT INTO log_lines VALUES (1, 'ab', 'c'), (1, 'ab', 'c'); INSERT INTO names VALUES (1, 1, 'ab', 'c')",
	})
	f.startReadyMove()
	for _, corruption := range []struct {
		name, sql     string
		mismatchCount int
	}{
		{"null-as-text", "UPDATE projects SET body = 'NULL' WHERE id = 1", 1},
		{"null-as-empty", "UPDATE projects SET body = '' WHERE id = 1", 1},
		{"swapped-rows", "UPDATE notes SET project_id = 3 - project_id", 2},
		{"swapped-columns", "UPDATE projects SET body = path, path = NULL WHERE id = 1", 1},
		{"shifted-column-boundary", "UPDATE names SET first = 'a', second = 'bc'", 1},
		{"shifted-column-boundary-in-a-key", "UPDATE log_lines SET first = 'a', second = 'bc'", 2},
		{"extra-row", "INSERT INTO projects VALUES (50, 1)", 1},
		{"two-extra-duplicates", "INSERT INTO log_lines TABLE log_lines", 1},
		{"missing-row", "DELETE FROM notes WHERE id = 1", 1},
	} {
		t.Run(corruption.name, func(t *testing.T) {
			f := f.forTest(t)
			f.corruptTarget(corruption.sql)
			f.requireFailedVerification(corruption.mismatchCount)
			f.requireEqualTenantRows()
		})
	}
	f.corruptTarget("INSERT INTO notes VALUES (50, 777)")
	f.requireFailedVerification(1)
	f.requestCutover()
	f.waitForReason("orphan")
	f.corruptTarget("DELETE FROM notes WHERE id = 50")
	f.finishMoveWithRepairs()
	f.requireEqualTenantRows()
}
