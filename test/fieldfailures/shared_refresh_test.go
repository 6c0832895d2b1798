package fieldfailures

import "testing"

// A resident's open transaction holds the lock of a foreign key check on a copied row. A refresh that deletes
// the row waits for that transaction, and fails the check of any transaction that comes second.
func TestRefreshOfACopiedRowDoesNotDeleteIt(t *testing.T) {
	t.Parallel()
	app := sharedApplication
	app.schema += "; ALTER TABLE users ADD score int NOT NULL DEFAULT 0"
	f := newFixture(t, app)
	f.startReadyMove()
	resident := f.openSession(target, "BEGIN; INSERT INTO memberships VALUES (900, 9, 1)")
	f.execSQL(source, "UPDATE users SET score = 1 WHERE id = 1")
	f.waitForCondition(target, "(SELECT score FROM users WHERE id = 1) = 1")
	f.execInSession(resident, "COMMIT")

	// A new try refreshes every copied row, and rewrites none that is equal.
	const versionsSQL = "SELECT id, xmin FROM users"
	versions := f.listRows(target, versionsSQL)
	f.runMoveCommand("verify")
	f.finishMove()
	f.requireRows(target, versionsSQL, versions...)
}
