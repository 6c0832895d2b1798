package tenancy_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

func TestSequenceRulesMatchNames(t *testing.T) {
	t.Parallel()
	rules := createDatabase(t, "CREATE TABLE org (id int PRIMARY KEY)").loadSchema(`root: {table: org, key: id}
sequences:
  Number_{tenant}: tenant
  '"Org {tenant}"."No."': tenant
  number_7: local
  id_*: key
  id_job_*: local`).Sequences
	for name, expected := range map[tenancy.TableName]tenancy.SequenceKind{
		{Schema: "public", Name: "number_42"}: tenancy.SequenceTenant, {Schema: "Org 42", Name: "No."}: tenancy.SequenceTenant, {Schema: "public", Name: "number_7"}: tenancy.SequenceLocal,
		{Schema: "public", Name: "id_job_1"}: tenancy.SequenceKey, {Schema: "other", Name: "id_1"}: "", {Schema: "public", Name: "number_042"}: "", {Schema: "public", Name: "number_x"}: "", {Schema: "Org 42", Name: "Nox"}: "",
	} {
		require.Equal(t, expected, rules.GetKind(name), name)
	}
	require.Equal(t, "[public.number_42 \"Org 42\".\"No.\"]", fmt.Sprint(rules.ListTenantNames("42")))
	require.Len(t, rules.ListTenantNames("7"), 1)

	const prefix, key = "invoice_number_of_organization_", "0a1b2c3d-0000-4000-8000-123456789abc"
	rules = createDatabase(t, "CREATE TABLE org (id uuid PRIMARY KEY)").loadSchema("root: {table: org, key: id}\nsequences:\n  " + prefix + "{tenant}: tenant").Sequences
	require.Equal(t, []string{(prefix + key)[:63], (prefix + strings.ReplaceAll(key, "-", "_"))[:63], prefix + strings.ReplaceAll(key, "-", "")},
		sliceutil.Map(rules.ListTenantNames(key), func(name tenancy.TableName) string { return name.Name }))
}

func TestSequenceMistakesNameTheirLine(t *testing.T) {
	t.Parallel()
	for entries, expected := range map[string]string{
		"  - ids":                  "line 3: sequences must be a mapping",
		"  ids: shared":            `line 3: invalid rule "shared" for sequence ids`,
		"  ids:":                   `line 3: invalid rule "" for sequence ids`,
		"  a.b.c: key":             `line 3: "a.b.c" is not a sequence name`,
		"  number_{id}: tenant":    `line 3: "number_{id}" is not a sequence name`,
		"  number_*: tenant":       "line 3: sequence number_* is a tenant's, so its name needs {tenant}",
		"  ids: key\n  IDS: local": "line 4: duplicate rule for sequence IDS",
	} {
		_, err := tenancy.Parse([]byte("root: {table: org, key: id}\nsequences:\n" + entries))
		require.ErrorContains(t, err, expected)
	}
}

func TestCommentsOfAStoredDraftAreOpenQuestions(t *testing.T) {
	t.Parallel()
	const ddl = `CREATE TABLE org (id int PRIMARY KEY); CREATE TABLE "Value" (field_id int); CREATE TABLE job (worker_id int);
		CREATE TABLE issue (org_id int, "priorityId" int, stripe_id text, subject_type text, subject_id int)`
	const draft = `root: {table: public.org, key: id}
tables:
  "public.\"Value\"": reference # GUESSED: it references only lookup tables
  public.issue: {column: org_id}
  public.job: local
references:
  # - {from: public.issue, column: "\"priorityId\"", to: TABLE} # UNRESOLVED: name the table of this integer column, or none
  # - {from: public.issue, column: subject_id, to: TABLE} # UNRESOLVED: name the table of this integer column, or none
  - {from: public.issue, column: subject_id, to: public.org, when: {subject_type: Org}}
  # - {from: public.issue, column: stripe_id, to: TABLE} # UNRESOLVED: name the table of this text column, or none
  - {from: public.issue, column: stripe_id, to: none}
  # - {from: public.issue, column: dropped_id, to: TABLE} # UNRESOLVED: name the table of this text column, or none
  # - {from: public.job, column: worker_id, to: TABLE} # UNRESOLVED: name the table of this integer column, or none
`
	fromWindows, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(draft, "\n", "\r\n"))
	require.NoError(t, err)
	for _, file := range []string{draft, fromWindows, strings.ReplaceAll(draft, "\n", "\r")} {
		require.Equal(t, []string{
			`line 7 of the tenancy file leaves column "priorityId" of table public.issue unresolved`,
			"line 8 of the tenancy file leaves column subject_id of table public.issue unresolved",
			"line 3 of the tenancy file guesses `reference` for table public.\"Value\", whose rows no move would copy or compare",
		}, sliceutil.Map(createDatabase(t, ddl).loadSchema(file).OpenQuestions, func(question tenancy.OpenQuestion) string { return question.Description }))
	}
}
