package fieldfailures

import "testing"

// The first listing copies a reaction whose deletion is open and not logged. Its ancestors are deleted before the second listing.
func TestParentThatIsDeletedFromAPendingSubtreeLeavesNoChild(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newReactionsApplication(`INSERT INTO projects VALUES (4, 2, 'd'), (5, 2, 'e');
		INSERT INTO notes VALUES (1, 4), (2, 4), (3, 4), (4, 5); INSERT INTO reactions SELECT id, id FROM notes`))
	f.startReadyMove()
	writer, blocker := f.openSession(source, "BEGIN; DELETE FROM reactions"), f.openSession(source, "BEGIN; DELETE FROM reactions WHERE id < 0")
	f.execSQL(source, "UPDATE projects SET organization_id = 1 WHERE id IN (4, 5)")
	f.waitForCondition(target, "(SELECT count(*) FROM reactions) = 4")
	f.waitForRound()
	f.execInSession(writer, "COMMIT")
	f.execSQL(source, "DELETE FROM notes WHERE id < 4; INSERT INTO notes VALUES (3, 1); DELETE FROM projects WHERE id = 5")
	f.waitForRound()
	f.execInSession(blocker, "COMMIT")
	f.execSQL(source, "INSERT INTO notes VALUES (2, 2)")
	f.finishMove()
	f.requireRows(target, allNotes, "(2,2)", "(3,1)")
	f.requireRows(target, "TABLE reactions")
}

// As above, but the parent's deletion is not logged either, and a new row that takes its unique value evicts it.
func TestParentThatIsEvictedFromAPendingSubtreeLeavesNoChild(t *testing.T) {
	t.Parallel()
	app := newReactionsApplication("INSERT INTO notes VALUES (1, 3); INSERT INTO reactions VALUES (1, 1)")
	app.schema += "; CREATE UNIQUE INDEX ON notes (project_id)"
	f := newFixture(t, app)
	f.startReadyMove()
	writer, blocker := f.openSession(source, "BEGIN; DELETE FROM reactions; DELETE FROM notes"), f.openSession(source, "BEGIN; DELETE FROM reactions WHERE id < 0")
	f.execSQL(source, "UPDATE projects SET organization_id = 1 WHERE id = 3")
	f.waitForCondition(target, "EXISTS (TABLE reactions)")
	f.waitForRound()
	f.execInSession(writer, "COMMIT")
	f.execSQL(source, "INSERT INTO notes VALUES (2, 3)")
	f.waitForCondition(target, "EXISTS (SELECT FROM notes WHERE id = 2)")
	f.execInSession(blocker, "COMMIT")
	f.finishMove()
	f.requireRows(target, allNotes, "(2,3)")
	f.requireRows(target, "TABLE reactions")
}
