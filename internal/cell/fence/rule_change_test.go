package fence_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestCompareRulesFollowsMigrations(t *testing.T) {
	t.Parallel()
	const labelRule = "  public.label: {any_of: [{column: a, when: {kind: x}}, {column: b}]}\n"
	const renameSQL = "ALTER TABLE note RENAME project_id TO parent_id;"
	reassignsLabel := fence.RuleChange{ReassignedTable: "public.label"}
	for name, test := range map[string]struct {
		migration string
		// replacements has pairs of an old and a new text of the tenancy file.
		replacements []string
		expected     fence.RuleChange
	}{
		"unchanged":                  {},
		"appended alternative":       {replacements: []string{"{column: b}", "{column: b}, {column: c}"}},
		"changed condition":          {replacements: []string{"kind: x", "kind: y"}, expected: reassignsLabel},
		"renamed column":             {migration: renameSQL, replacements: []string{"project_id", "parent_id"}},
		"renamed condition column":   {migration: "ALTER TABLE label RENAME kind TO type", replacements: []string{"kind: x", "type: x"}},
		"renamed parent and its key": {migration: "ALTER TABLE project RENAME id TO number; ALTER TABLE project RENAME TO repository", replacements: []string{"public.project", "public.repository"}},
		"renamed root key":           {migration: "ALTER TABLE org RENAME id TO number", replacements: []string{"key: id", "key: number"}},
		"dropped column":             {migration: "ALTER TABLE label DROP a", replacements: []string{"{column: a, when: {kind: x}}, ", ""}},
		"dropped parent":             {migration: "DROP TABLE note", replacements: []string{"{parent: {column: note_id, table: public.note}}", "local"}},
		"change after a rename":      {renameSQL, []string{"project_id", "parent_id", "{column: b}", "{column: c}"}, reassignsLabel},
		"change after a drop":        {"ALTER TABLE label DROP a", []string{"{column: a, when: {kind: x}}, {column: b}", "{column: c}"}, reassignsLabel},
		"change of a renamed default column": {"ALTER TABLE project RENAME org_id TO owner_id", []string{"tables:", "tables:\n  public.project: {column: n}"},
			fence.RuleChange{ReassignedTable: "public.project"}},
		"root after a rename": {renameSQL + "ALTER TABLE org ADD number bigint NOT NULL UNIQUE GENERATED ALWAYS AS IDENTITY", []string{"project_id", "parent_id", "key: id", "key: number"},
			fence.RuleChange{ChangesRoot: true, ReassignedTable: "public.org"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "CREATE TABLE label (id int PRIMARY KEY, kind text, a bigint, b bigint, c bigint)", labelRule)
			f.execute(f.app, test.migration)
			var err error
			f.config, err = tenancy.Parse([]byte(strings.NewReplacer(test.replacements...).Replace(defaultTenancy + labelRule)))
			require.NoError(t, err)
			change, err := fence.CompareRules(f.ctx, f.admin, f.loadSchema())
			require.NoError(t, err)
			if name == "appended alternative" {
				require.Len(t, change.Extensions, 1)
				require.Equal(t, 2, change.Extensions[0].PreviousCount)
				change.Extensions = nil
			}
			require.Equal(t, test.expected, change)
		})
	}
}

func TestCompareRulesReportsFormatVersion2AsUnknown(t *testing.T) {
	t.Parallel()
	f := newFormat2Fixture(t)
	change, err := fence.CompareRules(f.ctx, f.admin, f.loadSchema())
	require.NoError(t, err)
	require.Equal(t, fence.RuleChange{IsUnknown: true}, change)
}
