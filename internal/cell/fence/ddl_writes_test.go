package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

const (
	ddlTestObjects = `CREATE SEQUENCE ticket; CREATE VIEW names AS SELECT name FROM account; CREATE MATERIALIZED VIEW totals AS SELECT 1;
		CREATE TYPE color AS ENUM ('red'); CREATE TABLE event (day int PRIMARY KEY, org_id bigint) PARTITION BY RANGE (day); CREATE TABLE event_1 (LIKE event INCLUDING ALL)`
	// admittedSessionSQL gives a session the state of a statement that has passed its guard before the freeze.
	admittedSessionSQL = "SET cellshift.checked_tenant = '1'"
	loadWithoutFence   = "ALTER TABLE project DISABLE TRIGGER USER; INSERT INTO project VALUES (12, 1); ALTER TABLE project ENABLE TRIGGER USER"
)

var tenantDDLStatements = []string{
	"CREATE TABLE report AS SELECT id, org_id FROM project",
	"SELECT 1 AS n INTO report",
	"CREATE VIEW report AS SELECT 1",
	"CREATE FUNCTION report() RETURNS int RETURN 1",
	"CREATE SEQUENCE report",
	"CREATE INDEX ON project (n)",
	"ALTER SEQUENCE ticket RESTART WITH 5000",
	"ALTER TABLE event ATTACH PARTITION event_1 DEFAULT",
	"ALTER TYPE color ADD VALUE 'blue'",
	"REFRESH MATERIALIZED VIEW totals",
	"COMMENT ON TABLE project IS 'text'",
	"GRANT SELECT ON names TO PUBLIC",
	"DROP VIEW names",
	"DROP SEQUENCE ticket",
	loadWithoutFence,
}

func TestDDLOfDepartedTenantIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ddlTestObjects, "")
	f.moveAway()
	f.execute(f.app, admittedSessionSQL)
	f.requireRefused(fence.StateSealed, tenantDDLStatements...)
	f.execute(f.app, "CREATE TEMPORARY TABLE scratch AS SELECT 1 AS n; CREATE INDEX ON scratch (n); DROP TABLE scratch")

	for _, sessionSQL := range []string{"SET cellshift.checked_tenant = '2'", "RESET cellshift.checked_tenant"} {
		f.execute(f.app, sessionSQL)
		f.execute(f.app, "CREATE VIEW report AS SELECT 1; DROP VIEW report")
	}
}

func TestFreezeWaitsForDDLOfItsTenant(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ddlTestObjects, "")
	f.beginExport()
	f.execute(f.app, admittedSessionSQL)
	for _, sql := range tenantDDLStatements {
		f.execute(f.app, "BEGIN; SAVEPOINT earlier; CREATE SCHEMA discarded; ROLLBACK TO earlier;"+sql)
		require.Equal(t, "1", f.queryText(f.admin, "SELECT count(*) FROM cellshift.list_writers('1', '-1 h')"), sql)
		f.execute(f.app, "ROLLBACK")
	}
}

func TestDDLReadsStatesAfterItsWaitForFreeze(t *testing.T) {
	t.Parallel()
	for name, sql := range map[string]string{
		"disabled triggers":         loadWithoutFence,
		"table with a guessed rule": "CREATE TABLE label (project_id bigint REFERENCES project); INSERT INTO label VALUES (10)",
	} {
		for isolationLevel, expectedState := range map[string]fence.State{"READ COMMITTED": fence.StateSealed, "REPEATABLE READ": fence.StateStale} {
			t.Run(name+"/"+isolationLevel, func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, "", "")
				f.beginExport()
				frozen := f.freeze(1)
				migration := f.startBlockedSQL(f.app, "BEGIN ISOLATION LEVEL "+isolationLevel+"; SELECT 1;"+sql+"; COMMIT")
				require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
				f.requireRefusal(<-migration, expectedState)
			})
		}
	}
}
