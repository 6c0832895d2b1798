package preflight

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	rolesDDL    = `CREATE TABLE roles (id int PRIMARY KEY, name text, seeded_at timestamptz DEFAULT clock_timestamp()); CREATE TABLE members (org int, role int REFERENCES roles)`
	lettersDDL  = `CREATE TABLE letters (id int PRIMARY KEY, org int);`
	profilesDDL = `CREATE TABLE profiles (id int PRIMARY KEY, org int, name text); CREATE TABLE seats (id int PRIMARY KEY, org int, profile int);`
	trailDDL    = lettersDDL + `CREATE TABLE trail (letter int, part int) PARTITION BY LIST (part); CREATE TABLE trail_2 PARTITION OF trail DEFAULT;
		CREATE TABLE trail_1 (part int, letter int REFERENCES letters); ALTER TABLE trail ATTACH PARTITION trail_1 FOR VALUES IN (1);`
	uploadsDDL  = lettersDDL + `CREATE TABLE stories (id int PRIMARY KEY, org int); CREATE TABLE uploads (model_type text, model_id int, body text)`
	uploadsRule = "uploads: {parent: {column: model_id, table: letters}, when: {model_type: Letter}}"
	seatsEntry  = "- {from: seats, column: profile, to: profiles}"
)

// referenceCheckScenario has at most one violation.
type referenceCheckScenario struct {
	scenario
	references, expected string
}

const visitorEntry = `- {from: uploads, column: model_id, to: none, when: {model_type: Visitor}}`

var referenceCheckScenarios = map[string]referenceCheckScenario{
	"reference rows in another order": {scenario{ddl: rolesDDL, rules: "roles: reference",
		sourceSQL: `INSERT INTO roles VALUES (1, 'viewer', NULL), (2, 'admin', NULL); INSERT INTO members VALUES (1, 1), (2, 2)`,
		targetSQL: `INSERT INTO roles VALUES (1, 'admin', NULL), (2, 'viewer', NULL)`}, "", "references 1 row with another name on cell cell-2, such as (id)=(1)"},
	"reference rows seeded at another time": {scenario{ddl: rolesDDL + `; INSERT INTO roles VALUES (1, 'viewer')`, rules: "roles: reference",
		sourceSQL: `INSERT INTO members VALUES (1, 1)`}, "", "with another seeded_at"},
	"unreferenced rows differ": {scenario{ddl: rolesDDL + `; INSERT INTO roles VALUES (1, 'viewer', NULL), (2, 'admin', now())`, rules: "roles: reference",
		sourceSQL: `INSERT INTO members VALUES (1, 1), (1, NULL), (2, 2)`}, "", ""},
	"local row is missing": {scenario{ddl: rolesDDL, rules: "roles: local",
		sourceSQL: `INSERT INTO roles VALUES (1); INSERT INTO members VALUES (1, 1)`}, "", "references 1 row missing on cell cell-2"},
	"immutable rows differ": {scenario{ddl: rolesDDL, rules: "roles: {kind: shared, immutable: true, copy: referenced}",
		sourceSQL: `INSERT INTO roles VALUES (1, 'viewer', NULL), (2, 'absent', NULL); INSERT INTO members VALUES (1, 1), (1, 2)`,
		targetSQL: `INSERT INTO roles VALUES (1, 'admin', NULL)`}, "", "references 1 row with another name"},
	"copied shared row references a neighbour": {scenario{rules: "roles: {kind: shared, immutable: true, copy: referenced}",
		ddl:       lettersDDL + `CREATE TABLE roles (id int PRIMARY KEY, base int REFERENCES roles, letter int REFERENCES letters); CREATE TABLE members (org int, role int REFERENCES roles)`,
		sourceSQL: `INSERT INTO letters VALUES (5, 2); INSERT INTO roles VALUES (1, 2, NULL), (2, 3, NULL), (3, 1, 5); INSERT INTO members VALUES (1, 1)`}, "", "such as (id)=(5) of tenant 2"},
	"all rows of an immutable table and its children": {scenario{ddl: rolesDDL + `; CREATE TABLE grants (id int PRIMARY KEY, role int REFERENCES roles)`,
		rules: "roles: {kind: shared, immutable: true}, grants: {kind: shared, immutable: true}"}, "", ""},
	"immutable table references tenants' rows": {scenario{rules: "roles: {kind: shared, immutable: true}",
		ddl: lettersDDL + `CREATE TABLE roles (id int PRIMARY KEY, letter int REFERENCES letters); CREATE TABLE members (org int, role int REFERENCES roles)`}, "", "a move copies all rows of immutable table public.roles"},
	"referenced copy without a foreign key": {scenario{rules: "roles: {kind: shared, immutable: true, copy: referenced}", ddl: `CREATE TABLE roles (id int PRIMARY KEY)`}, "", "needs a foreign key"},
	"unreferenced shared row": {scenario{ddl: rolesDDL, rules: "roles: shared", sourceSQL: `INSERT INTO roles VALUES (1), (2), (3); INSERT INTO members VALUES (1, 1), (2, 2)`},
		"", "such as the one with the key (3)"},
	"unreferenced shared row that may stay": {scenario{ddl: rolesDDL, rules: "roles: shared, public.roles: {unreferenced: stay}", sourceSQL: `INSERT INTO roles VALUES (1)`}, "", ""},
	"shared rows tied to a neighbour's": {scenario{rules: "roles: shared, grants: shared, icons: shared", ddl: rolesDDL + `; CREATE TABLE icons (id int PRIMARY KEY);
		ALTER TABLE roles ADD icon int REFERENCES icons; CREATE TABLE grants (id int PRIMARY KEY, role int REFERENCES roles)`,
		sourceSQL: `INSERT INTO icons VALUES (1); INSERT INTO roles (id, icon) VALUES (1, 1); INSERT INTO grants VALUES (1, 1); INSERT INTO members VALUES (2, 1)`}, "", ""},
	"shared rows tied only to each other": {scenario{rules: "roles: shared, grants: shared", ddl: rolesDDL + `; CREATE TABLE grants (id int PRIMARY KEY, role int REFERENCES roles)`,
		sourceSQL: `INSERT INTO roles VALUES (1); INSERT INTO grants VALUES (1, 1)`}, "", "shared table public.roles has rows that nothing references"},
	"stored synchronized rule": {scenario{ddl: rolesDDL, rules: "roles: {kind: shared, synchronized: true}"}, "", "which `global` has replaced"},
	"immutable children of an immutable row": {scenario{ddl: rolesDDL + `; CREATE TABLE grants (id int PRIMARY KEY, role int REFERENCES roles, base int REFERENCES grants)`,
		rules: "roles: {kind: shared, immutable: true, copy: referenced}, grants: {kind: shared, immutable: true, copy: referenced}"}, "", "rows of public.roles without their children in public.grants"},
	"shared children of an immutable row": {scenario{ddl: rolesDDL + `; CREATE TABLE grants (id int PRIMARY KEY, role int REFERENCES roles)`,
		rules: "roles: {kind: shared, immutable: true, copy: referenced}, grants: shared"}, "", "rows of public.roles without their children in public.grants"},
	"referenced children of an immutable row": {scenario{rules: "roles: {kind: shared, immutable: true, copy: referenced}, grants: {kind: shared, immutable: true, copy: referenced}",
		ddl: rolesDDL + `; CREATE TABLE grants (id int PRIMARY KEY, role int REFERENCES roles ON DELETE CASCADE); CREATE TABLE uses (org int, used int REFERENCES grants)`},
		"", "rows of public.roles without their children in public.grants"},
	"shared children of a global row": {scenario{ddl: rolesDDL + `; CREATE TABLE grants (id int PRIMARY KEY, role int REFERENCES roles)`,
		rules: "roles: global, grants: shared"}, "", "rows of public.roles without their children in public.grants"},
	"immutable row references another": {scenario{rules: "roles: {kind: shared, immutable: true, copy: referenced}, grants: {kind: shared, immutable: true, copy: referenced}",
		ddl: rolesDDL + `; CREATE TABLE grants (id int PRIMARY KEY, role int REFERENCES roles); CREATE TABLE uses (org int, used int REFERENCES grants)`}, "", "without their children in public.grants"},
	"immutable row references one that no tenant references": {scenario{rules: "roles: {kind: shared, immutable: true, copy: referenced}, grants: {kind: shared, immutable: true, copy: referenced}",
		ddl: `CREATE TABLE roles (id int PRIMARY KEY); CREATE TABLE grants (id int PRIMARY KEY, role int REFERENCES roles); CREATE TABLE uses (org int, used int REFERENCES grants)`}, "", ""},
	"new polymorphic type": {scenario{rules: uploadsRule, ddl: uploadsDDL,
		sourceSQL: `INSERT INTO stories VALUES (1, 1); INSERT INTO uploads VALUES ('Blog::Story', 1), ('Visitor', 1), (NULL, 1)`}, visitorEntry, `model_type = "Blog::Story"`},
	"polymorphic type that names no table": {scenario{rules: uploadsRule, ddl: uploadsDDL,
		sourceSQL: `INSERT INTO letters VALUES (1, 1); INSERT INTO uploads VALUES ('Letter', 1), ('Visitor', 1), (NULL, 1)`}, "", `model_type = "Visitor"`},
	"new polymorphic type in the middle of a large table": {scenario{rules: uploadsRule, ddl: uploadsDDL + `; ALTER TABLE uploads SET (fillfactor = 10, autovacuum_enabled = off)`,
		sourceSQL: `INSERT INTO stories VALUES (1, 1); INSERT INTO letters VALUES (1, 1); INSERT INTO uploads SELECT CASE g WHEN 2500 THEN 'Story' ELSE 'Letter' END, 1, repeat('x', 700) FROM generate_series(1, 5000) g`}, "", `model_type = "Story"`},
	"new polymorphic type in an index": {scenario{rules: uploadsRule, ddl: uploadsDDL + `; ALTER TABLE uploads ALTER model_type TYPE varchar COLLATE "C"; CREATE INDEX ON uploads (model_type, model_id)`,
		sourceSQL: `INSERT INTO stories VALUES (1, 1); INSERT INTO letters VALUES (1, 1); INSERT INTO uploads VALUES ('Letter', 1), ('Story', 1), ('Visitor', 1), (NULL, 1)`}, visitorEntry, `model_type = "Story"`},
	"new polymorphic type in a padded column": {scenario{rules: uploadsRule, ddl: uploadsDDL + `; ALTER TABLE uploads ALTER model_type TYPE char(9)`,
		sourceSQL: `INSERT INTO stories VALUES (1, 1); INSERT INTO letters VALUES (1, 1); INSERT INTO uploads VALUES ('Letter', 1), ('Story', 1)`}, "", `model_type = "Story"`},
	"built-in row is equal": {scenario{ddl: profilesDDL + `INSERT INTO profiles VALUES (1, NULL, 'built-in')`, sourceSQL: `INSERT INTO seats VALUES (1, 1, 1)`}, seatsEntry, ""},
	"built-in row is missing": {scenario{ddl: profilesDDL, sourceSQL: `INSERT INTO profiles VALUES (1, NULL, 'built-in'); INSERT INTO seats VALUES (1, 1, 1)`},
		seatsEntry, "references 1 row missing on cell cell-2"},
	"reference to a neighbour": {scenario{ddl: profilesDDL, sourceSQL: `INSERT INTO profiles VALUES (1, 2), (2, 1); INSERT INTO seats VALUES (1, 1, 1), (2, 1, 2)`},
		seatsEntry, "references 1 row of other tenants, which the move leaves on cell cell-1, such as (id)=(1) of tenant 2"},
	"reference from a neighbour": {scenario{ddl: profilesDDL, sourceSQL: `INSERT INTO profiles VALUES (1, 1); INSERT INTO seats VALUES (7, 2, 1), (8, 1, 1)`},
		seatsEntry, "referenced by 1 row of other tenants, which a purge leaves on cell cell-1, such as (id, profile)=(7, 1) of tenant 2"},
	"dangling on both cells": {scenario{ddl: profilesDDL, sourceSQL: `INSERT INTO seats VALUES (1, 1, 4)`}, seatsEntry, ""},
	"dangling key names a stranger's row": {scenario{ddl: profilesDDL, sourceSQL: `INSERT INTO seats VALUES (1, 1, 4)`, targetSQL: `INSERT INTO profiles VALUES (4, 9)`},
		seatsEntry, "whose keys name unrelated rows on cell cell-2"},
	"polymorphic text key": {scenario{ddl: lettersDDL + `CREATE TABLE "Pins" (org int, "Type" text, target text)`,
		sourceSQL: `INSERT INTO letters VALUES (1, 2), (2, 2); INSERT INTO "Pins" VALUES (1, 'null', '1'), (1, 'Other', '2'), (1, 'null', 'x')`},
		`- {from: '"Pins"', column: target, to: letters, when: {'"Type"': ['null', null]}}`, "references 1 row of other tenants"},
	"composite key": {scenario{ddl: `CREATE TABLE rates (region text, day date, rate numeric, UNIQUE (day, region)); CREATE TABLE fees (org int, region text, day date)`, rules: "rates: reference",
		sourceSQL: `INSERT INTO rates VALUES ('e"u', '2020-01-01', 1), ('us', '2020-01-01', 1); INSERT INTO fees SELECT 1, region, day FROM rates`,
		targetSQL: `INSERT INTO rates VALUES ('e"u', '2020-01-01', 2), ('us', '2020-01-01', 1)`},
		"- {from: fees, column: [region, day], to: rates, key: [region, day]}", `with another rate on cell cell-2, such as (region, day)=(e"u, 2020-01-01)`},
	"undeclared reference to a shared table": {scenario{ddl: `CREATE TABLE archives (id uuid PRIMARY KEY); CREATE TABLE builds (org int, archive_id uuid)`, rules: "archives: shared"},
		"", "column archive_id of table public.builds is named after shared table public.archives"},
	"citext key in another case": {scenario{ddl: `CREATE EXTENSION citext; CREATE TABLE tags (name citext PRIMARY KEY, org int); CREATE TABLE uses (org int, tag citext REFERENCES tags)`,
		sourceSQL: `INSERT INTO tags VALUES ('Bug', 1); INSERT INTO uses VALUES (1, 'BUG'), (2, 'bug')`}, "", "referenced by 1 row of other tenants"},
	"child with a NULL owner": {scenario{ddl: lettersDDL + `CREATE TABLE lines (id int PRIMARY KEY, org int, letter int REFERENCES letters)`,
		sourceSQL: `INSERT INTO letters VALUES (1, 1); INSERT INTO lines VALUES (1, 1, 1), (2, NULL, 1), (3, NULL, 1)`}, "", "referenced by 2 rows with no tenant"},
	"local child": {scenario{ddl: lettersDDL + `CREATE TABLE trail (letter int REFERENCES letters)`, rules: "trail: local",
		sourceSQL: `INSERT INTO letters VALUES (1, 1); INSERT INTO trail VALUES (1)`}, "", "referenced by 1 row with no tenant"},
	"foreign key of every partition": {scenario{ddl: trailDDL + `ALTER TABLE trail_2 ADD FOREIGN KEY (letter) REFERENCES letters`, rules: "trail: local",
		sourceSQL: `INSERT INTO letters VALUES (1, 1); INSERT INTO trail VALUES (1, 2)`}, "", "referenced by 1 row with no tenant"},
	"foreign key of one partition": {scenario{ddl: trailDDL, rules: "trail: local"}, "", "exists on only some partitions"},
	"parent rule contradicts a foreign key": {scenario{ddl: lettersDDL + `CREATE TABLE binders (id int PRIMARY KEY, org int); CREATE TABLE stamps (letter int REFERENCES letters)`,
		rules: "stamps: {parent: {column: letter, table: binders}}"}, "", "reads column letter as public.binders.id, which contradicts foreign key stamps_letter_fkey"},
	"column rule contradicts a foreign key": {scenario{ddl: lettersDDL + `CREATE TABLE stamps (letter int REFERENCES letters)`,
		rules: "stamps: {column: letter}"}, "", "reads column letter as public.orgs.id"},
	"rule skips a one-to-one table": {scenario{rules: "details: {parent: {column: letter, table: letters}}, stamps: {parent: {column: letter, table: letters}}",
		ddl: lettersDDL + `CREATE TABLE details (letter int PRIMARY KEY); CREATE TABLE stamps (letter int REFERENCES details);
			CREATE TABLE settings (org int PRIMARY KEY); CREATE TABLE options (org int REFERENCES settings)`}, "", ""},
}

var suggestedLinePattern = regexp.MustCompile("(tables|references): `((?:[^`]|`, `)+)`")

// TestClosureViolations also requires that each line which a remedy prints makes the checks pass.
func TestClosureViolations(t *testing.T) {
	t.Parallel()
	for name, test := range referenceCheckScenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			request := test.createRequest(t)
			request.applyFile(t, test.rules, test.references)
			plan := runPlan(t, request)
			if test.expected == "" {
				requireBlockers(t, plan)
				return
			}
			requireBlockers(t, plan, test.expected)
			remedy := plan.Problems[len(plan.Problems)-1].Remedy
			lines := suggestedLinePattern.FindAllStringSubmatch(remedy, -1)
			require.NotEmpty(t, lines, remedy)
			for _, line := range lines {
				if line[1] == "references" {
					request.applyFile(t, test.rules, strings.Join([]string{test.references, line[2]}, "\n"))
				} else {
					request.applyFile(t, replaceRules(t, test.rules, strings.ReplaceAll(line[2], "`", "")), test.references)
				}
				requireBlockers(t, runPlan(t, request))
			}
		})
	}
}

// replaceRules returns the entries of rules and of replacements. The latter take precedence.
func replaceRules(t *testing.T, rules, replacements string) string {
	rulesByTable := map[string]any{}
	for _, entries := range []string{rules, replacements} {
		require.NoError(t, yaml.Unmarshal([]byte("{"+strings.ReplaceAll(entries, "public.", "")+"}"), &rulesByTable))
	}
	merged, err := json.Marshal(rulesByTable)
	require.NoError(t, err)
	return string(merged[1 : len(merged)-1])
}

func (request *testRequest) applyFile(t *testing.T, rules, references string) {
	config, err := tenancy.Parse([]byte("root: {table: orgs, key: id}\ndefault_columns: [org]\nunguarded_roles: [app]\nglobal_home: cell-1\ntables: {" + rules + "}\nreferences:\n" + references))
	require.NoError(t, err)
	request.SourceSchema, request.TargetSchema = installFence(t, config, request.SourceName, request.Source), installFence(t, config, request.TargetName, request.Target)
}

func TestRemapRequiresDeclaredReferences(t *testing.T) {
	t.Parallel()
	const rules = "labels: {remap: true}, plans: reference"
	request := scenario{rules: rules,
		ddl: `CREATE TABLE labels (label_id int PRIMARY KEY, org int); CREATE TABLE plans (id int PRIMARY KEY);
			CREATE TABLE pins (org int, "labelId" int, label_ids int[], invoice_id bigint, plan_id int, request_id uuid, valid boolean)`,
		sourceSQL: `INSERT INTO labels VALUES (1, 1), (2, NULL); INSERT INTO pins VALUES (1, 1)`, targetSQL: `INSERT INTO labels VALUES (1, 9), (2, NULL)`,
	}.createRequest(t)
	request.OnCollision = cellshiftv1.CollisionPolicy_COLLISION_POLICY_REMAP
	plan := runPlan(t, request)
	requireBlockers(t, plan, "column labelId", "column label_ids", "column invoice_id")
	references := ""
	for _, found := range plan.Problems {
		if found.Blocking {
			references += suggestedLinePattern.FindStringSubmatch(found.Remedy)[2] + "\n"
		}
	}
	require.Contains(t, references, "to: public.labels")
	request.applyFile(t, rules, references)
	requireBlockers(t, runPlan(t, request))

	// The reference is shifted, and the built-in row, which does not move, is not.
	pgtest.Exec(t, request.Source, `INSERT INTO pins VALUES (1, 2)`)
	requireBlockers(t, runPlan(t, request), "references 1 row missing on cell cell-2, such as (label_id)=(2)")
}
