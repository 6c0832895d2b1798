package tenancy_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/cellshift/cellshift/internal/tenancy"
)

const fileHeader = "root: {table: organizations, key: id}\ntables:\n"

func TestParseReportsLineAndCause(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ file, expected string }{
		{"", "line 1: the file is empty"},
		{"- a", "line 1: the file must be a mapping"},
		{"tables: {}", "line 1: the file has no root"},
		{"root: {table: a}", "line 1: root has no key"},
		{"version: 2\n" + fileHeader, `line 1: unsupported version "2"`},
		{fileHeader + "tabels: {}", `line 3: unknown key "tabels" in the file`},
		{fileHeader + "tables: {}", `line 3: duplicate key "tables"`},
		{fileHeader + "---\n" + fileHeader, `line 4: duplicate key "table" in root`},
		{fileHeader + "  a: local\n---\ntables: {a: shared}", "line 5: duplicate rule for table public.a: the first is on line 3"},
		{fileHeader + "  a: local\n---\ntables: [a]", `line 5: duplicate key "tables"`},
		{fileHeader + "---\n- a", "line 4: the file must be a mapping"},
		{fileHeader + "\ta: local", "line 3: the line is indented with a tab"},
		{"```yaml\n" + fileHeader, "line 1: the line is a Markdown code fence"},
		{fileHeader + "  a:\u00a0local\n  b: local", "line 3: the line has a no-break space"},
		{fileHeader + "  a: local\n  b: [local", "invalid YAML: line"},
		{fileHeader + "  a: local # caf\xe9\n", "save the file as UTF-8"},
		{fileHeader + "  a: local\n  Public.A: shared", "line 4: duplicate rule for table public.a: the first is on line 3"},
		{fileHeader + "  a.b.c: local", `line 3: "a.b.c" is not a table name`},
		{fileHeader + "  a: ignored", `line 3: invalid rule "ignored" for table public.a`},
		{fileHeader + "  a:", `line 3: invalid rule "" for table public.a`},
		{fileHeader + "  a: {}", "line 3: the rule of public.a must have exactly one of column and parent"},
		{fileHeader + "  a:\n    colum: x", `line 4: unknown key "colum"`},
		{fileHeader + "  a: {column: [x, y]}", "line 3: expected the name of one column"},
		{fileHeader + "  a: {column: org id}", `line 3: "org id" is not a column name`},
		{fileHeader + "  a: {column: x, remap: always}", `line 3: invalid remap "always"`},
		{fileHeader + "  a: {parent: {column: x}}", "line 3: parent has no table"},
		{fileHeader + "  a: {any_of: []}", "line 3: any_of must be a list"},
		{fileHeader + "  a: {column: x, any_of: [{column: y}]}", "line 3: the rule of public.a has column, parent or when beside any_of"},
		{fileHeader + "  a:\n    any_of:\n      - column: x\n      - when: {y: 1}", "line 6: an item of any_of must have exactly one"},
		{fileHeader + "  a: {column: x, when: {y: {z: 1}}}", "line 3: when: y must have a value"},
		{fileHeader + "  a: {column: x, when: {y: 1, Y: 2}}", "line 3: duplicate column Y in when"},
		{fileHeader + "  organizations: local", "line 3: root table public.organizations cannot be local"},
		{fileHeader + "  a: local\n  b: {parent: {column: x, table: a}}", "line 4: parent table public.a is local (line 3)"},
		{fileHeader + "  a: {kind: owned}", `line 3: invalid kind "owned"`},
		{fileHeader + "  a: {kind: shared, column: x}", "line 3: the rule of public.a has column, parent, any_of or when beside kind"},
		{fileHeader + "  a: {kind: local, remap: true}", "which need `kind: shared`"},
		{fileHeader + "  a: {immutable: true}", "without `kind: shared`"},
		{fileHeader + "  a: {kind: shared, immutable: true, synchronized: true}", "expected at most one"},
		{fileHeader + "  a: {kind: shared, synchronized: true}", "line 3: `global` has replaced synchronized: write `public.a: global`"},
		{fileHeader + "  a: global", "line 3: a global table needs a home"},
		{fileHeader + "  a: global\n  b: {parent: {column: x, table: a}}\nglobal_home: cell-1", "line 4: parent table public.a is global (line 3)"},
		{fileHeader + "  a: {copy: referenced}", "has copy or unreferenced without `kind: shared`"},
		{fileHeader + "  a: {kind: shared, copy: referenced}", "has copy, which needs `kind: shared, immutable: true`"},
		{fileHeader + "  a: {kind: shared, immutable: true, copy: some}", "expected all or referenced"},
		{fileHeader + "  a: {kind: shared, immutable: true, unreferenced: stay}", "has unreferenced, which needs `kind: shared` without immutable"},
		{fileHeader + "  a: {kind: shared, unreferenced: move}", "expected stay"},
		{fileHeader + "  a: {kind: shared, immutable: true, remap: true}", "has remap beside immutable or synchronized"},
		{fileHeader + "references: {a: b}", "line 3: references must be a list"},
		{fileHeader + "references:\n  - {from: a, column: x}", "line 4: an item of references has no to"},
		{fileHeader + "references:\n  - {from: a, column: [], to: b}", "line 4: column must name one or more columns"},
		{fileHeader + "references:\n  - {from: a, column: [x, X], to: b}", "line 4: duplicate column X in column"},
		{fileHeader + "references:\n  - {from: a, column: [x, y], to: b, key: z}", "line 4: column has 2 names and key has 1"},
		{fileHeader + "references:\n  - {from: a, column: x, to: none, dangling: true}", "line 4: `to: none` takes only from, column and when"},
		{fileHeader + "references:\n  - {from: a, column: x, to: b, dangling: true, compare: [y]}", "line 4: compare has no effect beside `dangling: true`"},
		{fileHeader + "#" + strings.Repeat("x", tenancy.MaxFileBytes), "larger than the limit of 1048576 bytes"},
		{fileHeader + "  a: &rule {any_of: [*rule]}", "aliases expand to more than"},
		{fileHeader + "references:\n  - {from: a, to: b, column: [" + strings.Repeat("x,", 100_000) + "]}", "column names 100000 columns"},
		{fileHeader + strings.Repeat("  a: local\n", 151), "and 50 more mistakes"},
	} {
		_, err := tenancy.ParseNewFile([]byte(test.file))
		require.ErrorContains(t, err, test.expected, test.file)
	}
}

func TestParseReportsEveryMistake(t *testing.T) {
	t.Parallel()
	_, err := tenancy.Parse([]byte(fileHeader + "  a: lokal\n  b: local\n  c: {colum: x}"))
	var first *tenancy.RuleError
	require.ErrorAs(t, err, &first)
	require.Equal(t, 3, first.Line)
	require.ErrorContains(t, err, "\nline 5: unknown key")
}

func TestParseAcceptsEncodings(t *testing.T) {
	t.Parallel()
	const file = fileHeader + "  café: &rule {column: org_id, remap: true}\n  b: *rule\n"
	expected, err := tenancy.Parse([]byte(file))
	require.NoError(t, err)
	require.Equal(t, 2, expected.GetRuleCount())
	utf16File, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(file)
	require.NoError(t, err)
	for _, variant := range []string{"\ufeff" + file, strings.ReplaceAll(file, "\n", "\r\n"), utf16File, file + "---\n"} {
		actual, err := tenancy.Parse([]byte(variant))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestParseTableName(t *testing.T) {
	t.Parallel()
	for text, expected := range map[string]string{
		"Orders":                 "public.orders",
		`Sales."Order ""A"".1"`:  `sales."Order ""A"".1"`,
		`"user".order`:           `"user"."order"`,
		"É":                      `public."É"`,
		strings.Repeat("a", 100): "public." + strings.Repeat("a", 63),
	} {
		name, err := tenancy.ParseTableName(text)
		require.NoError(t, err)
		require.Equal(t, expected, name.String())
	}
}
