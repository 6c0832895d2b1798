package fieldfailures

import (
	"fmt"
	"testing"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const replicaRole = "SET session_replication_role = replica;"

// Reaction 1 has no note despite its foreign key, until the tenant inserts one with that key.
func TestOrphanUnderAForeignKeyFollowsItsNewParent(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ beforeMove, whileReady string }{
		"parent deleted before the move": {beforeMove: "INSERT INTO notes VALUES (1, 3); INSERT INTO reactions VALUES (1, 1); DELETE FROM notes WHERE id = 1"},
		"child inserted while ready":     {whileReady: "INSERT INTO reactions VALUES (1, 1)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			app := newReactionsApplication("INSERT INTO notes VALUES (2, 1)")
			if test.beforeMove != "" { // Otherwise preflight refuses the orphan.
				app.rules += "references: [{from: reactions, column: note_id, to: notes, dangling: true}]\n"
			}
			f := newFixture(t, app)
			pgtest.Exec(t, f.GetAdminDSN(source), replicaRole+test.beforeMove)
			f.startReadyMove()
			pgtest.Exec(t, f.GetAdminDSN(source), replicaRole+test.whileReady)
			f.waitForRound()
			f.execSQL(source, "INSERT INTO notes VALUES (1, 1)")
			f.finishMoveWithRepairs()
			f.requireRows(target, "SELECT * FROM reactions", "(1,1)")
		})
	}
}

// The writer has no lock on the neighbour's note 1, which is deleted and becomes the tenant's.
func TestChildInReplicaRoleFollowsAParentThatIsReplacedMeanwhile(t *testing.T) {
	t.Parallel()
	for name, beforeMove := range map[string]string{"first write in replica role": "", "later write": "UPDATE notes SET project_id = 3"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, newReactionsApplication("INSERT INTO notes VALUES (1, 3)"))
			writer := pgtest.Connect(t, f.GetAdminDSN(source))
			f.execInSession(writer, replicaRole+beforeMove)
			f.startReadyMove()
			f.execInSession(writer, "BEGIN; INSERT INTO reactions VALUES (1, 1)")
			f.execSQL(source, "DELETE FROM notes WHERE id = 1; COMMIT; INSERT INTO notes VALUES (1, 1)")
			f.requestCutover()
			f.waitForReason(fmt.Sprintf("pid %d ", writer.PgConn().PID()))
			f.execInSession(writer, "COMMIT")
			f.finishMoveWithRepairs()
			f.requireRows(target, "SELECT * FROM reactions", "(1,1)")
		})
	}
}
