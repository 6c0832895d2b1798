package fence_test

import "testing"

// project has children and attachment has none, and their triggers call the same function.
func TestKeyChangeIsLoggedWithAndWithoutChildren(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "INSERT INTO project VALUES (21, 2);", "")
	f.beginExport()
	f.startLog()
	f.requireLogged("UPDATE attachment SET id = 2001 WHERE id = 2000")
	f.requireLogged("UPDATE attachment SET id = 1001 WHERE id = 1000", "r 1 attachment 1000", "r 1 attachment 1001")
	f.requireLogged("UPDATE project SET id = 22 WHERE id = 21", "t 1 project id 21", "t 1 project id 22")
}
