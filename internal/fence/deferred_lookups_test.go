package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"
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
