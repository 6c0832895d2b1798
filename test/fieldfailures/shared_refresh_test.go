package fieldfailures

import (
	"fmt"
	"strings"
	"testing"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"

	"github.com/cellshift/cellshift/internal/local/pgtest"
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
	f.rewriteImmutableRows("UPDATE users SET score = 1 WHERE id = 1")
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
	f.rewriteImmutableRows("UPDATE users SET name = 'anne' WHERE id = 1")
	f.requestCutover()
	f.WaitForMove(f.tenant, func(move *cellshiftv1.Move) bool {
		f.requireRows(target, "SELECT id FROM mentions WHERE user_name NOT IN (SELECT name FROM users)")
		return strings.Contains(move.GetWaitingFor()+move.GetError(), "referenced by a row that is not the tenant's")
	})

	f.execSQL(target, "DELETE FROM mentions")
	f.waitForCutover()
	f.requireRows(target, allUsers+" WHERE id = 1", "(1,anne)")
}

func TestRefreshOfCopiedRowsNeverFailsAResidentsForeignKeyCheck(t *testing.T) {
	t.Parallel()
	app := sharedApplication
	app.schema += `; ALTER TABLE users ADD rank int UNIQUE DEFERRABLE, ADD number int GENERATED ALWAYS AS IDENTITY`
	app.sourceRows += "; UPDATE users SET rank = id"
	app.targetRows = ""
	f := newFixture(t, app)
	f.startReadyMove()
	// The trigger stops the mover between a DELETE and its INSERT, while the test holds the advisory lock. A function of another schema would fail the transfer.
	pgtest.Exec(t, f.GetAdminDSN(target), `
		CREATE FUNCTION cellshift.wait_for_test() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(7); RETURN NULL; END';
		CREATE TRIGGER wait_for_test AFTER DELETE ON users FOR EACH ROW EXECUTE FUNCTION cellshift.wait_for_test(); ALTER TABLE users ENABLE REPLICA TRIGGER wait_for_test`)
	resident, blocker := f.openSession(target, "SELECT"), f.openSession(target, "SELECT pg_advisory_lock(7)")

	t.Log("an exchange under a deferrable index deletes no row")
	f.rewriteImmutableRows("UPDATE users SET rank = 3 - rank WHERE id <= 2")
	f.waitForCondition(target, "(SELECT rank FROM users WHERE id = 1) = 2")

	for index, sql := range []string{
		"UPDATE users SET name = NULL WHERE id = 1; UPDATE users SET name = 'ann' WHERE id = 2; UPDATE users SET name = 'bob' WHERE id = 1",
		"UPDATE users SET number = DEFAULT WHERE id = 1",
	} {
		t.Log(sql)
		f.rewriteImmutableRows(sql)
		f.waitForCondition(target, "EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted)")
		waitForInsert := f.execInBackground(resident, fmt.Sprintf("INSERT INTO memberships VALUES (%d, 9, 1)", 901+index))
		f.waitForCondition(target, fmt.Sprintf("cardinality(pg_blocking_pids(%d)) > 0", resident.PgConn().PID()))
		f.execInSession(blocker, "SELECT pg_advisory_unlock(7)")
		waitForInsert()
		expected := f.queryStrings(source, "SELECT users::text FROM users WHERE id = 1")[0]
		f.waitForCondition(target, fmt.Sprintf("(SELECT users::text FROM users WHERE id = 1) = '%s'", expected))
		f.execInSession(blocker, "SELECT pg_advisory_lock(7)")
	}
	f.requireCopied("SELECT * FROM users WHERE id <= 4")
}
