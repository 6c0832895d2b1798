package fieldfailures

import "testing"

// The tenant's sessions reference tokens and their scopes, and not the users that own these.
func TestReferenceToADescendantTakesTheSharedRowAlong(t *testing.T) {
	t.Parallel()
	app := exclusiveApplication
	app.schema += `; CREATE TABLE scopes (id int PRIMARY KEY, token_id int NOT NULL REFERENCES tokens);
		CREATE TABLE logins (id int PRIMARY KEY, organization_id bigint NOT NULL, token_id int REFERENCES tokens, scope_id int REFERENCES scopes)`
	app.rules = "  scopes: {parent: {column: token_id, table: tokens}}\n" + app.rules
	app.sourceRows += `; INSERT INTO users VALUES (7, 'gus'); INSERT INTO tokens VALUES (7, 7, 'gus-1'); INSERT INTO scopes VALUES (7, 7);
		INSERT INTO logins VALUES (1, 1, 6, NULL)`
	f := newFixture(t, app)

	t.Log("the token of a neighbour's user fails the move")
	f.startReadyMove()
	f.execSQL(source, "INSERT INTO logins VALUES (2, 1, 5, NULL)")
	f.waitForFailure("(5) by tenant 2")
	f.execSQL(source, "DELETE FROM logins WHERE id = 2")

	f.startReadyMove()
	f.requireRows(target, allTokens, "(1,ann-1)", "(3,cy-1)", "(6,flo-1)")
	f.execSQL(source, "INSERT INTO logins VALUES (3, 1, NULL, 7)")
	f.finishMove()
	f.requireRows(target, allUsers+" WHERE id > 4", "(6,flo)", "(7,gus)", "(900,resident)")
	f.requireCopied("TABLE scopes", "TABLE logins")
	f.runMoveCommand("purge")
	f.requireRows(source, allUsers, "(5,ed)")
}
