package fieldfailures

import (
	"strings"
	"testing"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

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

// The mover's UPDATE runs in replica role, so no foreign key stops it from changing a referenced value.
func TestRefreshOfACopiedRowKeepsResidentsForeignKeysValid(t *testing.T) {
	t.Parallel()
	app := sharedApplication
	app.schema += "; CREATE TABLE mentions (id int PRIMARY KEY, organization_id bigint NOT NULL, user_name text REFERENCES users (name))"
	f := newFixture(t, app)
	f.startReadyMove()
	f.execSQL(target, "INSERT INTO mentions VALUES (900, 9, 'ann')")
	f.execSQL(source, "UPDATE users SET name = 'anne' WHERE id = 1")
	f.requestCutover()
	f.WaitForMove(f.tenant, func(move *cellshiftv1.Move) bool {
		f.requireRows(target, "SELECT id FROM mentions WHERE user_name NOT IN (SELECT name FROM users)")
		return strings.Contains(move.GetWaitingFor()+move.GetError(), "referenced by a row that is not the tenant's")
	})

	f.execSQL(target, "DELETE FROM mentions")
	f.waitForCutover()
	f.requireRows(target, allUsers+" WHERE id = 1", "(1,anne)")
}
