package fieldfailures

import (
	"testing"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const creatorRows = "SELECT key[1] FROM cellshift.row_creator WHERE tenant = '1' AND key[1]::int >= 20"

func TestCreatedRowsTravelUnlessANeighbourUsesThem(t *testing.T) {
	t.Parallel()
	f := newFixture(t, exclusiveApplication)
	// 20 is isolated, and 21 is managed by user 6, whom nobody has. The neighbour uses 22, the manager of 23, and the avatar of a token of 24.
	f.execThroughRouter(`INSERT INTO users VALUES (20, NULL, NULL), (21, NULL, 6), (22, NULL, NULL), (23, NULL, 5), (24, NULL, NULL), (25, NULL, NULL), (26, NULL, NULL);
		INSERT INTO tokens VALUES (20, 20, 'kept', NULL), (24, 24, 'left', 5)`)
	f.execInSession(pgtest.Connect(t, f.GetTenantDSN(1, "2")), "INSERT INTO memberships VALUES (22, 2, 22); INSERT INTO users VALUES (30)")
	f.execSQL(source, "DELETE FROM users WHERE id = 25; INSERT INTO users VALUES (25); UPDATE users SET id = 27 WHERE id = 26")
	f.requireRows(source, creatorRows, "(20)", "(21)", "(22)", "(23)", "(24)", "(27)")
	f.startReadyMove()

	f.execThroughRouter("INSERT INTO users VALUES (31)")
	f.execSQL(source, "INSERT INTO users VALUES (32); UPDATE memberships SET user_id = 1 WHERE id = 1")
	f.finishMove()
	f.runMoveCommand("purge")
	const laterUsers = "SELECT id FROM users WHERE id BETWEEN 6 AND 40"
	f.requireRows(target, laterUsers, "(6)", "(20)", "(21)", "(27)", "(31)")
	f.requireRows(target, "SELECT secret FROM tokens WHERE id >= 20", "(kept)")
	f.requireRows(source, laterUsers, "(22)", "(23)", "(24)", "(25)", "(30)", "(32)")
	f.requireRows(source, creatorRows)
}

func getWholeCopyApplication() application {
	app := sharedApplication
	app.rules = "  users: {kind: shared, immutable: true}\n  plans: reference\n"
	return app
}

func TestCreatedImmutableRowMustEqualTheTargets(t *testing.T) {
	t.Parallel()
	f := newFixture(t, getWholeCopyApplication())
	f.execSQL(target, "INSERT INTO users VALUES (20, 'equal'), (21, 'resident')")
	f.execThroughRouter("INSERT INTO users VALUES (20, 'equal')")
	f.startReadyMove()
	f.execThroughRouter("INSERT INTO users VALUES (21, 'created')")
	f.waitForFailure("another row with the key [21]")
	f.requireRows(target, "SELECT name FROM users WHERE id >= 20", "(equal)", "(resident)")
}

func TestAllImmutableRowsFollowTheTenant(t *testing.T) {
	t.Parallel()
	f := newFixture(t, getWholeCopyApplication())
	f.execThroughRouter("INSERT INTO users VALUES (20, 'before', 6)")
	f.execInSession(pgtest.Connect(t, f.GetTenantDSN(1, "2")), "INSERT INTO users VALUES (21, 'neighbour')")
	f.startReadyMove()
	late := f.openSession(source, "BEGIN; SELECT cellshift.check_owner('1')")
	f.suspendBeforeAttempt()
	f.execThroughRouter("INSERT INTO users VALUES (22, 'final round', 5)")
	f.Resume(moverName)
	f.waitForCutover()
	_, err := late.Exec(t.Context(), "INSERT INTO users VALUES (23, 'late')")
	requireRefusal(t, err)
	f.execInSession(late, "ROLLBACK")
	f.requireRows(target, "SELECT id FROM users WHERE id >= 5", "(5)", "(6)", "(20)", "(21)", "(22)")

	f.execThroughRouter("INSERT INTO users VALUES (24, 'after')")
	f.runMoveCommand("revert")
	f.requireRows(source, "SELECT id FROM users WHERE id >= 20", "(20)", "(21)", "(22)", "(24)")
}
