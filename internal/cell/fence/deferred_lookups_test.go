package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

func TestNeighbourWithManySharedRowsIsCheckedAtCommit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sql                  string
		isAwaited, isRefused bool
	}{
		"other rows":  {sql: "SELECT"},
		"rolled back": {sql: "SAVEPOINT s; INSERT INTO seat VALUES (2, 3); ROLLBACK TO s"},
		"write":       {sql: "UPDATE person SET n = 1 WHERE id = 3", isRefused: true},
		"child":       {sql: "DELETE FROM token WHERE id = 3", isRefused: true},
		"reference":   {sql: "INSERT INTO seat VALUES (2, 3)", isRefused: true},
		"reset":       {sql: "INSERT INTO seat VALUES (2, 3); RESET ALL", isRefused: true},
		"early check": {sql: "SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO seat VALUES (2, 3)", isAwaited: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, personTables, personRules)
			f.exportSharedRows()
			writer := f.connectApp("BEGIN;" + checkTenant2 + "INSERT INTO person SELECT generate_series(100, 300);" + test.sql)
			f.execute(f.app, "INSERT INTO seat VALUES (1, 3)")
			f.requestPerson(3)
			require.Equal(t, test.isAwaited, f.settleAssignments().Blocker != "")
			if err := f.try(writer, "COMMIT"); test.isRefused {
				require.ErrorContains(t, err, "SQLSTATE 40001")
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestSessionWithoutTenantRequestsTheRowsThatAMoveHasTaken(t *testing.T) {
	t.Parallel()
	const deletionSQL = "DELETE FROM token WHERE id = 3; DELETE FROM person WHERE id = 3"
	startWriter := func(t *testing.T, sql string) (f *fixture, commit func() error) {
		t.Parallel()
		f = newFixture(t, personTables, personRules)
		f.exportSharedRows()
		f.startLog()
		writer := f.connectApp("BEGIN; INSERT INTO person SELECT generate_series(100, 300);" + sql)
		f.execute(f.app, "INSERT INTO seat VALUES (1, 3)")
		f.requestPerson(3)
		require.Empty(t, f.settleAssignments().Blocker)
		f.readLog()
		return f, func() error { return f.try(writer, "COMMIT") }
	}
	t.Run("deletion", func(t *testing.T) {
		f, commit := startWriter(t, deletionSQL)
		require.NoError(t, commit())
		require.ErrorIs(t, f.freeze(1).Seal(f.ctx, "cell-2"), fence.ErrUncheckedAssignment)
		f.settleAssignments()
		require.Contains(t, f.readLog(), "r 1 person 3")
	})
	t.Run("reference", func(t *testing.T) {
		f, commit := startWriter(t, "INSERT INTO seat VALUES (2, 3)")
		require.NoError(t, commit())
		_, err := f.getAssigner().Settle(f.ctx, f.admin)
		require.ErrorContains(t, err, "(3) by tenant 2")
	})
	t.Run("after the seal", func(t *testing.T) {
		f, commit := startWriter(t, deletionSQL)
		require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
		require.ErrorContains(t, commit(), "SQLSTATE 40001")
	})
}
