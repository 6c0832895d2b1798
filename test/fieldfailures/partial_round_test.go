package fieldfailures

import "testing"

// The mover crashes between the transfers of a transferred project's notes and reactions. The project's other owner then deletes
// both rows without a message, and the tenant inserts the note's key again, which needs no message under a foreign key either.
func TestOrphanOfAnIncompleteRoundIsNotAdopted(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ oldOwner, newOwner, blockedTable string }{
		"departure": {oldOwner: "1", newOwner: "2", blockedTable: "reactions"},
		"arrival":   {oldOwner: "2", newOwner: "1", blockedTable: "notes"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, newReactionsApplication("INSERT INTO projects VALUES (4, "+test.oldOwner+"); INSERT INTO notes VALUES (1, 4); INSERT INTO reactions VALUES (1, 1)"))
			f.startReadyMove()
			blocker := f.openSession(target, "BEGIN; LOCK TABLE "+test.blockedTable+" IN SHARE MODE")
			f.execSQL(source, "UPDATE projects SET organization_id = "+test.newOwner+" WHERE id = 4")
			f.waitForCondition(target, "EXISTS (TABLE reactions) AND NOT EXISTS (TABLE notes)")
			f.Kill(moverName)
			f.execInSession(blocker, "COMMIT")

			f.execSQL(source, "UPDATE projects SET organization_id = 2 WHERE id = 4; COMMIT; DELETE FROM reactions; DELETE FROM notes; INSERT INTO notes VALUES (1, 1)")
			f.Restart(moverName)
			f.finishMove()
			f.requireRows(target, allNotes, "(1,1)")
			f.requireRows(target, "TABLE reactions")
		})
	}
}
