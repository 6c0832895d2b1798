package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

func newExportingFixture(t *testing.T, extraTables, extraRules string) *fixture {
	t.Helper()
	f := newFixture(t, extraTables, extraRules)
	f.startLog()
	f.beginExport()
	return f
}

func TestLogHasKeysOfExportingTenantOnly(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, "", "")
	f.requireLogged(neighbourWrite + "; INSERT INTO note VALUES (201, 20); INSERT INTO org VALUES (3); INSERT INTO project VALUES (30, 3), (40, NULL)")
	f.requireLogged(tenantWrite, "r 1 project 10")
	f.requireLogged("INSERT INTO project VALUES (12, 1)", "r 1 project 12")
	f.requireLogged("DELETE FROM project WHERE id = 12", "r 1 project 12")
	f.requireLogged("UPDATE attachment SET id = 1001 WHERE id = 1000", "r 1 attachment 1000", "r 1 attachment 1001")
	f.requireLogged("SET synchronous_commit = off; "+tenantWrite, "r 1 project 10")
	f.requireLogged("BEGIN; SAVEPOINT s; "+tenantWrite+"; ROLLBACK TO s; UPDATE project SET n = 1 WHERE id = 11; COMMIT", "r 1 project 11")
	f.requireLogged("BEGIN; " + tenantWrite + "; PREPARE TRANSACTION 'logged'")
	f.requireLogged("COMMIT PREPARED 'logged'", "r 1 project 10")
	f.requireLogged("UPDATE account SET id = 3 WHERE id = 2", "r 1 account 2", "r 1 account 3")

	require.NoError(t, fence.EndExport(f.ctx, f.admin, lease))
	f.requireLogged(tenantWrite + "; UPDATE account SET name = 'c'")
}

func TestLogHasChangesOfParents(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, "", "")
	f.requireLogged("INSERT INTO note VALUES (101, 10)", "r 1 note 101", "c 1 note id 101")
	f.requireLogged("UPDATE note SET id = 102 WHERE id = 101", "r 1 note 101", "r 1 note 102", "t 1 note id 101", "t 1 note id 102")
	f.requireLogged("UPDATE note SET project_id = 11 WHERE id = 102", "r 1 note 102", "t 1 note id 102")
	f.requireLogged("UPDATE project SET org_id = 2 WHERE id = 11", "r 1 project 11", "t 1 project id 11")
	f.requireLogged("UPDATE project SET org_id = NULL WHERE id = 11", "t 1 project id 11")
	f.requireLogged("UPDATE project SET org_id = 1 WHERE id = 11", "r 1 project 11", "t 1 project id 11")
	// The cascaded note has no parent any more, and the neighbour's is logged too.
	f.requireLogged("DELETE FROM project WHERE id = 11", "r 1 project 11", "r 1 note 102", "t 1 note id 102")
	f.requireLogged("DELETE FROM project WHERE id = 20", "r 1 note 200", "t 1 note id 200")
	f.requireLogged("INSERT INTO attachment VALUES (3000, 300)", "r 1 attachment 3000")

	f.execute(f.connectAdmin(), "SET session_replication_role = replica; DELETE FROM project WHERE id = 10")
	require.Equal(t, []string{"t 1 project id 10", "r 1 project 10"}, f.readLog(), "replica role skips the foreign key")
}

func TestLogHasParentThatOneStatementReplaces(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, "ALTER TABLE note DROP CONSTRAINT note_project_id_fkey, ADD FOREIGN KEY (project_id) REFERENCES project", "")
	f.execute(f.app, "WITH deleted AS (DELETE FROM project WHERE id = 20 RETURNING id) INSERT INTO project SELECT id, 1 FROM deleted")
	require.Contains(t, f.readLog(), "t 1 project id 20")
}

func TestLogIsIndependentOfSessionSettings(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, `
		CREATE TABLE "odd ""name" (org_id int, "it's" text COLLATE "POSIX", at timestamptz, span interval, ratio float8, data bytea,
			PRIMARY KEY ("it's", at, span, ratio, data));
		CREATE TABLE keyless (org_id int, payload json);`, "")
	f.execute(f.app, `SET DateStyle = 'SQL, DMY'; SET IntervalStyle = sql_standard; SET TimeZone = 'Asia/Tokyo'; SET extra_float_digits = -5;
		SET bytea_output = escape; SET standard_conforming_strings = off; SET client_encoding = 'LATIN1'`)
	f.requireLogged(`INSERT INTO "odd ""name" VALUES (1, chr(233), '2020-03-04 05:06:07+00', '1 day', 0.1::float8 + 0.2::float8, 'a')`,
		`r 1 "odd ""name" é 2020-03-04 05:06:07+00 1 day 0.30000000000000004 \x61`)
	f.requireLogged(`INSERT INTO keyless VALUES (1, '{}'); UPDATE keyless SET payload = '1'`, "r 1 keyless 1", "r 1 keyless 1")
}

func TestLogNamesRootOfPartition(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, `
		CREATE TABLE event (id int, org_id int, month int, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
		CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1);
		CREATE TABLE event_2 (month int NOT NULL, org_id int, id int NOT NULL);
		ALTER TABLE event ATTACH PARTITION event_2 FOR VALUES IN (2);`, "")
	f.requireLogged("INSERT INTO event_1 VALUES (1, 1, 1)", "r 1 event 1 1")
	f.requireLogged("UPDATE event SET month = 2", "r 1 event 1 1", "r 1 event 1 2")
	f.requireLogged("CREATE TABLE event_3 PARTITION OF event FOR VALUES IN (3); INSERT INTO event VALUES (2, 1, 3)", "r 1 event 2 3")
	f.requireLogged(`CREATE TABLE event_4 (LIKE event); ALTER TABLE event ATTACH PARTITION event_4 FOR VALUES IN (4);
		INSERT INTO event VALUES (3, 1, 4)`, "r 1 event 3 4")
	require.NoError(t, fence.CheckInstalled(f.ctx, f.admin, f.loadSchema()))

	require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
	f.execute(f.app, "ALTER TABLE event DETACH PARTITION event_3")
	f.requireRefused(fence.StateSealed, "UPDATE event SET month = 1", "DELETE FROM event_4", "TRUNCATE event_4", "TRUNCATE event", "DELETE FROM event_3")
	f.install()
}

func TestLogResolvesTreesAndAlternatives(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, `
		CREATE TABLE folder (id int PRIMARY KEY, parent_id int REFERENCES folder ON DELETE CASCADE, org_id int);
		INSERT INTO folder VALUES (1, NULL, 1), (2, 1, NULL), (3, 2, NULL), (4, NULL, 2);`, `
  public.folder: {any_of: [{parent: {column: parent_id, table: public.folder}}, {column: org_id}]}`)
	f.requireLogged("INSERT INTO folder VALUES (5, 3, NULL), (6, 4, NULL)", "r 1 folder 5")
	f.requireLogged("UPDATE folder SET parent_id = 4 WHERE id = 3", "r 1 folder 3", "t 1 folder id 3")
	require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
	f.requireRefused(fence.StateSealed, "INSERT INTO folder VALUES (7, 2, NULL)", "DELETE FROM folder WHERE id = 1", "UPDATE folder SET parent_id = 2 WHERE id = 6")
	f.execute(f.app, "DELETE FROM folder WHERE id = 4")
}

// Without its project, the label belongs to tenant 1.
func TestLogHasNeighboursParentOfRowThatFallsBack(t *testing.T) {
	t.Parallel()
	f := newFixtureIn(t, newUnprivilegedDatabase(t), "CREATE TABLE label (id int PRIMARY KEY, project_id bigint, org_id int); INSERT INTO label VALUES (1, 21, 1)",
		"  public.label: {any_of: [{parent: {column: project_id, table: public.project}}, {column: org_id}]}")
	f.startLog()
	f.beginExport()
	f.requireLogged(neighbourWrite)
	f.requireLogged("INSERT INTO project VALUES (21, 2)", "c 1 project id 21")
	f.requireLogged("UPDATE project SET id = 22 WHERE id = 21", "t 1 project id 21", "t 1 project id 22")
	f.requireLogged("UPDATE project SET id = 21, org_id = NULL WHERE id = 22", "t 1 project id 22", "t 1 project id 21")
	f.requireLogged("UPDATE project SET org_id = 2 WHERE id = 21", "t 1 project id 21")
	f.requireLogged("ALTER TABLE project RENAME org_id TO owner_id; DELETE FROM project WHERE id = 21", "t 1 project id 21")
}

// The comment loses its tenant although neither it nor any key changes.
func TestLogHasParentWhoseReferenceIsSetToNull(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, `
		CREATE TABLE topic (id int PRIMARY KEY, project_id bigint REFERENCES project ON DELETE SET NULL);
		CREATE TABLE comment (id int PRIMARY KEY, topic_id int REFERENCES topic);
		INSERT INTO topic VALUES (1, 11); INSERT INTO comment VALUES (1, 1);`, `
  public.topic: {parent: {column: project_id, table: public.project}}
  public.comment: {parent: {column: topic_id, table: public.topic}}`)
	f.requireLogged("DELETE FROM project WHERE id = 11", "r 1 project 11", "r 1 topic 1", "t 1 topic id 1")
}

func TestLogIsWrittenBySnapshotOlderThanExport(t *testing.T) {
	t.Parallel()
	for _, level := range isolationLevels {
		t.Run(level, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "", "")
			f.startLog()
			f.app = f.openSnapshot(level)
			f.beginExport()
			f.requireLogged(tenantWrite+"; UPDATE account SET name = 'c' WHERE id = 1; INSERT INTO attachment VALUES (3000, 300); COMMIT",
				"r 1 project 10", "r 1 account 1", "r 1 attachment 3000")
		})
	}
}
