package fieldfailures

import "testing"

// The first listing of a transferred project copies reactions whose deletion is open and not logged. Their ancestors leave the target before the second listing.
func TestParentThatLeavesAPendingSubtreeLeavesNoChild(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		unloggedSQL, pendingSQL, laterSQL string
		// returnSQL inserts the removed parent's key again before the second listing, so that its former child is no orphan.
		returnSQL     string
		expectedNotes []string
	}{
		"by a deletion": {
			unloggedSQL:   "DELETE FROM reactions",
			pendingSQL:    "DELETE FROM notes WHERE id < 7; INSERT INTO notes VALUES (6, 1); DELETE FROM projects WHERE id = 7",
			laterSQL:      "INSERT INTO notes VALUES (5, 2)",
			expectedNotes: []string{"(5,2)", "(6,1)"},
		},
		"by an eviction": {unloggedSQL: "DELETE FROM reactions; DELETE FROM notes", pendingSQL: "INSERT INTO notes VALUES (1, 4)", laterSQL: incrementSQL, expectedNotes: []string{"(1,4)"}},
		"by an eviction, and returns": {
			unloggedSQL: "DELETE FROM reactions; DELETE FROM notes", pendingSQL: "INSERT INTO notes VALUES (1, 4)", laterSQL: incrementSQL,
			returnSQL: "INSERT INTO notes VALUES (4, 1)", expectedNotes: []string{"(1,4)", "(4,1)"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			app := newReactionsApplication(`INSERT INTO projects SELECT generate_series(4, 7), 2;
				INSERT INTO notes SELECT id, id FROM generate_series(4, 7) id; INSERT INTO reactions SELECT id, id FROM notes`)
			app.schema += "; CREATE UNIQUE INDEX ON notes (project_id)"
			f := newFixture(t, app)
			f.startReadyMove()
			writer, blocker := f.openSession(source, "BEGIN;"+test.unloggedSQL), f.openSession(source, "BEGIN; DELETE FROM reactions WHERE id < 0")
			f.execSQL(source, "UPDATE projects SET organization_id = 1 WHERE id >= 4")
			f.waitForCondition(target, "(SELECT count(*) FROM reactions) = 4")
			f.waitForRound()
			f.execInSession(writer, "COMMIT")
			f.execSQL(source, test.pendingSQL)
			f.waitForRound()
			f.execSQL(source, test.returnSQL)
			f.waitForRound()
			f.execInSession(blocker, "COMMIT")
			f.execSQL(source, test.laterSQL)
			f.finishMove()
			f.requireRows(target, allNotes, test.expectedNotes...)
			f.requireRows(target, "TABLE reactions")
		})
	}
}
