package fieldfailures

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestOrphansThatFollowThePreflightDelayTheCutover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: `CREATE TABLE assemblies (id int PRIMARY KEY, organization_id bigint NOT NULL); CREATE TABLE parts (id int PRIMARY KEY, assembly_id int NOT NULL);
			CREATE TABLE drawings (id int PRIMARY KEY, assembly_id int NOT NULL)`,
		rules:      "  parts: {parent: {column: assembly_id, table: assemblies}}\n  drawings: {parent: {column: assembly_id, table: assemblies}}\n",
		sourceRows: "INSERT INTO assemblies VALUES (1, 1); INSERT INTO parts VALUES (1, 1)",
	})
	f.ArmFailpoint(moverName, "start/before-export", "stop")
	f.startMove()
	f.WaitForSuspension(moverName)
	f.execThroughRouter("UPDATE assemblies SET id = 2")
	f.Resume(moverName)
	f.waitForPhase(cellshiftv1.Phase_PHASE_READY)
	f.requestCutover()
	f.waitForReason("public.parts has 1 row whose parent")

	t.Log("a session without a tenant writes an orphan, in a table that the search has passed")
	f.execSQL(source, "INSERT INTO drawings VALUES (1, 3)")
	f.execThroughRouter("UPDATE assemblies SET id = 1")
	f.waitForReason("public.drawings: the tenant has written rows")
	f.execThroughRouter("INSERT INTO assemblies VALUES (3, 1)")
	f.waitForCutover()
	f.requireCopied("TABLE parts", "TABLE drawings")
}

func TestOrphansThatDDLLeavesDelayTheCutover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: `CREATE TABLE assemblies (id int PRIMARY KEY, organization_id bigint NOT NULL) PARTITION BY LIST (id); CREATE TABLE parts (id int PRIMARY KEY, assembly_id int NOT NULL);
			CREATE TABLE assemblies_1 PARTITION OF assemblies FOR VALUES IN (1); CREATE TABLE assemblies_2 PARTITION OF assemblies FOR VALUES IN (2)`,
		rules:      "  parts: {parent: {column: assembly_id, table: assemblies}}\n",
		sourceRows: "INSERT INTO assemblies VALUES (1, 1), (2, 1); INSERT INTO parts VALUES (1, 1), (2, 2)",
	})
	f.startReadyMove()
	f.execSQL(source, "TRUNCATE assemblies_1")
	f.requestCutover()
	f.waitForReason("public.parts has 1 row whose parent")
	f.execThroughRouter("INSERT INTO assemblies VALUES (1, 1)")
	f.waitForPhase(cellshiftv1.Phase_PHASE_MOVED)
	f.requireCopied("TABLE parts")
}

func newAssembliesApplication(foreignKeyOptions string) application {
	return application{
		schema: `CREATE TABLE assemblies (id int PRIMARY KEY, organization_id bigint NOT NULL);
			CREATE TABLE parts (id int PRIMARY KEY, assembly_id int NOT NULL REFERENCES assemblies ` + foreignKeyOptions + `); CREATE INDEX ON parts (assembly_id)`,
		rules:      "  parts: {parent: {column: assembly_id, table: assemblies}}\n",
		sourceRows: "INSERT INTO assemblies VALUES (1, 1), (2, 1); INSERT INTO parts VALUES (1, 1), (2, 2)",
	}
}

func TestOrphansThatFollowTheCheckOfAForeignKeyDelayTheCutover(t *testing.T) {
	t.Parallel()
	for _, foreignKeyOptions := range []string{"NOT DEFERRABLE", "DEFERRABLE"} {
		t.Run(foreignKeyOptions, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, newAssembliesApplication(foreignKeyOptions))
			// The cell's first write in replica role would restart a running move, and so its search.
			pgtest.Exec(t, f.GetAdminDSN(source), replicaRole+"INSERT INTO assemblies VALUES (4, 1)")
			f.requireRows(source, "SELECT pg_sequence_last_value('cellshift.replica_write_count') > 0", "(t)")
			f.startReadyMove()
			f.waitForRecordOfParts()
			pgtest.Exec(t, f.GetAdminDSN(source), replicaRole+"INSERT INTO parts VALUES (3, 3)")
			f.requestCutover()
			f.waitForReason("public.parts: the tenant has written rows")
			pgtest.Exec(t, f.GetAdminDSN(source), replicaRole+"DELETE FROM assemblies WHERE id = 1")
			f.execThroughRouter("INSERT INTO assemblies VALUES (3, 1)")
			f.waitForReason("public.parts has rows whose parent in public.assemblies the tenant has deleted")
			f.execThroughRouter("INSERT INTO assemblies VALUES (1, 1)")
			f.waitForPhase(cellshiftv1.Phase_PHASE_MOVED)
			f.requireRows(target, "SELECT id FROM parts", "(1)", "(2)", "(3)")
		})
	}
}

func (f *fixture) waitForRecordOfParts() {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		return pgtest.QueryValue[bool](f.t, f.GetAdminDSN(source), "SELECT EXISTS (SELECT FROM cellshift.checked_foreign_key WHERE relation = 'parts'::regclass)")
	}, 2*time.Minute, 50*time.Millisecond)
}
