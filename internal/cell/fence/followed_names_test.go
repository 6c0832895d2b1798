package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestOutdatedFileFollowsColumnsAndLabels(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TYPE kind AS ENUM ('NOTE', 'PROJECT', 'OTHER');
		CREATE TABLE upload (id int PRIMARY KEY, kind kind, model bigint, legacy_id bigint, stripe_id text); INSERT INTO upload VALUES (1, 'NOTE', 100)`, `
  upload: {any_of: [{parent: {column: model, table: note}, when: {kind: NOTE}}, {parent: {column: model, table: project}, when: {kind: PROJECT}}, {column: legacy_id}]}
references: [{from: upload, column: stripe_id, to: none}]`)
	f.moveAway()
	initialQuestionCount := len(f.loadSchema().OpenQuestions)
	for _, step := range []struct {
		migration                       string
		alternativeCount, questionCount int
	}{
		{"ALTER TYPE kind RENAME VALUE 'NOTE' TO 'MEMO'; ALTER TABLE upload RENAME model TO model_id; ALTER TABLE project RENAME org_id TO team_id", 3, 0},
		{"ALTER TABLE upload RENAME kind TO model_type; ALTER TABLE upload DROP stripe_id, DROP legacy_id", 2, 2},
		{`CREATE TYPE next AS ENUM ('MEMO', 'OTHER'); ALTER TABLE upload ALTER model_type TYPE next USING model_type::text::next;
			DROP TYPE kind; ALTER TYPE next RENAME TO kind`, 1, 3},
	} {
		f.execute(f.app, step.migration)
		schema := f.loadSchema()
		require.Empty(t, schema.Unclassified)
		require.Len(t, schema.OpenQuestions, initialQuestionCount+step.questionCount, step.migration)
		require.Len(t, schema.GetOwnerRule(schema.GetTable(tenancy.TableName{Schema: "public", Name: "upload"})).Alternatives, step.alternativeCount)
		change, err := fence.CompareRules(f.ctx, f.admin, schema)
		require.NoError(t, err)
		require.Empty(t, change.ReassignedTable, step.migration)
		f.install()
		f.requireRefused(fence.StateSealed, "DELETE FROM upload", "INSERT INTO upload VALUES (2, 'MEMO', 100)")
		f.execute(f.app, "BEGIN; INSERT INTO upload VALUES (2, 'MEMO', 200); ROLLBACK")
	}
}

func TestReplacedOwnerColumnMustKeepItsRows(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE label (id int PRIMARY KEY, org_id int, wide_id bigint, empty_id bigint); INSERT INTO label VALUES (1, 1, 1), (2, NULL, NULL);
		CREATE TABLE person (id int PRIMARY KEY, same_id bigint, other_id bigint); INSERT INTO person VALUES (7, 7, 8)`, "  person: shared")
	f.execute(f.admin, `INSERT INTO cellshift.row_assignment VALUES ('"public"."person"', '{7}', '1')`)
	f.moveAway()
	for _, migration := range []string{
		"ALTER TABLE label RENAME org_id TO old_id; ALTER TABLE label ADD org_id bigint",
		"ALTER TABLE label DROP org_id; ALTER TABLE label RENAME empty_id TO org_id",
		"ALTER TABLE person DROP id",
		"ALTER TABLE person RENAME id TO old_id; ALTER TABLE person RENAME other_id TO id",
	} {
		require.ErrorContains(t, f.try(f.app, migration), "SQLSTATE 40002", migration)
	}
	f.execute(f.app, `ALTER TABLE label RENAME org_id TO old_id; ALTER TABLE label RENAME wide_id TO org_id; ALTER TABLE label DROP old_id;
		ALTER TABLE person RENAME id TO old_id; ALTER TABLE person RENAME same_id TO id; ALTER TABLE person DROP old_id`)
	f.requireRefused(fence.StateSealed, "DELETE FROM label WHERE id = 1", "DELETE FROM person")
}

func TestNewChildTableIsFencedFromItsFirstRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", `
  remark: {any_of: [{parent: {column: subject, table: note}, when: {kind: ['100%', Note]}}, {column: team}]}
  reaction: {parent: {column: remark_id, table: remark}}`)
	f.moveAway()
	f.execute(f.app, `CREATE TABLE remark (id int PRIMARY KEY, kind text, subject text, team int); CREATE TABLE reaction (remark_id bigint);
		CREATE TABLE unlisted (note_id int REFERENCES note);
		INSERT INTO remark VALUES (1, 'Note', '200', NULL), (2, 'Other', '100', 2); INSERT INTO reaction VALUES (1); INSERT INTO unlisted VALUES (200)`)
	f.execute(f.connectMover(), "INSERT INTO remark VALUES (3, 'Note', '100', NULL)")
	refused := []string{"INSERT INTO remark VALUES (4, '100%', '100', 2)", "INSERT INTO remark VALUES (4, NULL, NULL, 1)", "INSERT INTO reaction VALUES (3)", "INSERT INTO unlisted VALUES (100)"}
	f.requireRefused(fence.StateSealed, refused...)
	f.requireRefused(fence.StateForeign, "INSERT INTO reaction VALUES (99)")

	f.execute(f.app, "ALTER TABLE project RENAME TO venture")
	f.requireRefused(fence.StateSealed, refused...)
	f.execute(f.app, "DROP TABLE note CASCADE; INSERT INTO unlisted VALUES (100); INSERT INTO remark VALUES (4, 'Note', '100', 2)")
}

func TestNewTableThatDoesNotMoveGetsNoProvisionalRule(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "  outbox: local")
	f.moveAway()
	f.execute(f.app, "CREATE TABLE outbox (org_id bigint); INSERT INTO outbox VALUES (1)")
}

func TestHidingForcesNoPolicyOfTheApplication(t *testing.T) {
	t.Parallel()
	const policy = "CREATE POLICY own ON job USING (false)"
	for name, test := range map[string]struct {
		statements       []string
		expectedRowCount string
	}{
		"not forced":    {[]string{"ALTER TABLE job ENABLE ROW LEVEL SECURITY", policy}, "1"},
		"forced before": {[]string{"DO $$ BEGIN EXECUTE 'ALTER TABLE job FOR' || 'CE ROW LEVEL SECURITY'; END $$", policy}, "0"},
		"forced after":  {[]string{policy, "ALTER TABLE job FORCE ROW LEVEL SECURITY", "ALTER TABLE job ADD n int"}, "0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "CREATE TABLE job (org_id int); INSERT INTO job VALUES (1)", "  job: {hide_unowned: true}")
			for _, statement := range test.statements {
				f.execute(f.app, statement)
			}
			f.install()
			require.Equal(t, test.expectedRowCount, f.queryText(f.app, "SELECT count(*) FROM job"))
		})
	}
}
