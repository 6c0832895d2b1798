package fieldfailures

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// The reverse job starts from the forward move's verification. Each change runs on the new
// owner before that job has read the catalog or the log.
func TestRevertReturnsChangesThatPrecedeTheReverseJob(t *testing.T) {
	t.Parallel()
	for name, sql := range map[string]string{
		"writes":        "DELETE FROM projects WHERE id = 2; UPDATE events SET month = 1; UPDATE labels SET id = id + 10",
		"truncate":      "TRUNCATE notes, metrics_3",
		"rewrite":       "ALTER TABLE notes ALTER id TYPE bigint USING id + 10",
		"new-parent":    "INSERT INTO projects VALUES (50, 1); UPDATE notes SET project_id = 50; DELETE FROM projects WHERE id < 3",
		"drop-and-make": "DROP TABLE labels; CREATE TABLE labels (id int PRIMARY KEY, organization_id int NOT NULL, color color); INSERT INTO labels VALUES (7, 1)",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, partitionedApplication)
			f.ArmFailpoint(moverName, "cutover/after-activate", "stop")
			f.runMoveCommand("start", "--to", "cell-2")
			f.WaitForFailpoint("cutover/after-activate")
			f.WaitForSuspension(moverName)
			f.execSQL(target, sql)
			expected := f.listApplicationRows(target)
			f.Resume(moverName)
			f.waitForPhase(cellshiftv1.Phase_PHASE_MOVED)
			f.runMoveCommand("revert")
			require.ElementsMatch(t, removeNeighbourRows(expected), removeNeighbourRows(f.listApplicationRows(source)))
		})
	}
}
