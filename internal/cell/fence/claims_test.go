package fence_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// beginNewImport starts an import of tenant 3.
func (f *fixture) beginNewImport() {
	f.t.Helper()
	_, err := fence.BeginImport(f.ctx, f.admin, fence.Lease{Tenant: "3", Epoch: 1, Generation: 1})
	require.NoError(f.t, err)
}

func (f *fixture) getFirstLink(parent string) *tenancy.ParentLink {
	return f.schema.GetTable(tenancy.TableName{Schema: "public", Name: parent}).Children[0]
}

func TestClaimExcludesEqualKeysAndNoOthers(t *testing.T) {
	t.Parallel()
	// The different keys of the first five types have the claimed key's hash.
	for _, key := range []struct{ dataType, claimed, equal, different string }{
		{"bigint", "8589934593", "8589934593", "12884901888"},
		{"int8_domain", "1", "1", "4294967296"},
		{"numeric", "7.0", "7.00", "-7"},
		{"timestamptz", "2000-01-01 00:00:00.000001+00", "2000-01-01 01:00:00.000001+01", "2000-01-01 01:11:34.967296+00"},
		{"time", "00:00:00.000001", "00:00:00.000001", "01:11:34.967296"},
		{"int", "7", "7", "8"},
		{"text COLLATE folded", "abc", "ABC", "abd"},
		{"text COLLATE \"C\"", "abc", "abc", "ABC"},
		{"char(5)", "abc", "abc  ", "ab c"},
		{"uuid", "a0000000-0000-0000-0000-000000000000", "A0000000-0000-0000-0000-000000000000", "b0000000-0000-0000-0000-000000000000"},
		{"bit(2)", "10", "10", "01"},
	} {
		t.Run(key.dataType, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fmt.Sprintf(`CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false); CREATE DOMAIN int8_domain AS bigint;
				CREATE TABLE page (id %s PRIMARY KEY, org_id bigint); CREATE TABLE line (id int PRIMARY KEY, page_id %[1]s)`, key.dataType),
				"  public.line: {parent: {column: page_id, table: public.page}}\n")
			f.beginNewImport()
			link, claimed := f.getFirstLink("page"), "'"+key.claimed+"'::text"
			claimSQL := fmt.Sprintf("INSERT INTO cellshift.detached_parent (tenant, relation, parent_column, key, %s) VALUES ('3', 'public.page', 'id', %s, %s)",
				fence.ClaimColumns, claimed, fence.GetClaimValuesSQL(link, claimed))
			insertSQL := fmt.Sprintf("SET TimeZone = 'Asia/Tokyo'; INSERT INTO page VALUES ('%s', 2)", key.equal)
			insertDifferentSQL := fmt.Sprintf("SET lock_timeout = '10s'; INSERT INTO page VALUES ('%s', 2)", key.different)

			unrelated := f.connectApp("BEGIN;" + insertDifferentSQL)
			neighbour, mover := f.connectApp("SET lock_timeout = '10s'; BEGIN;"+insertSQL), f.connectMover()
			claim := f.startBlockedSQL(mover, claimSQL)
			f.execute(neighbour, "ROLLBACK")
			require.NoError(t, <-claim)
			f.execute(unrelated, "ROLLBACK")
			require.ErrorContains(t, f.try(neighbour, insertSQL), "reserved for tenant 3")

			f.execute(neighbour, insertDifferentSQL)
			require.ErrorContains(t, f.try(neighbour, "UPDATE page SET id = '"+key.equal+"'"), "reserved for tenant 3")
			f.execute(neighbour, "DELETE FROM page")
			for text, expected := range map[string]string{key.claimed: "0", key.different: "1"} {
				require.Equal(t, expected, f.queryText(f.admin, "SELECT count(*) FROM cellshift.released_key r WHERE "+fence.GetReleasedPredicate(link, "r", "'"+text+"'::text")), text)
			}
		})
	}
}

func TestDanglingRowCommitsAfterAClaimInProgress(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginNewImport()
	mover, adoptedConn, unrelatedConn := f.connectMover(), f.connectApp(""), f.connectApp("")
	f.execute(mover, "BEGIN; INSERT INTO project VALUES (30, 3); INSERT INTO note VALUES (300, 30);"+fence.GetLockClaimsSQL(false))
	f.execute(mover, "SET LOCAL idle_in_transaction_session_timeout = 0") // The lock would otherwise end after 2 s.
	f.execute(f.app, "INSERT INTO attachment VALUES (1, 200); INSERT INTO attachment VALUES (2, 201); INSERT INTO note VALUES (201, 20)")
	adopted := f.startBlockedSQL(adoptedConn, "INSERT INTO attachment VALUES (3, 300)")
	unrelated := f.startBlockedSQL(unrelatedConn, "INSERT INTO attachment VALUES (4, 400)")
	f.execute(mover, fence.CountClaimsSQL+"; COMMIT")
	f.requireRefusal(<-adopted, fence.StateImporting)
	require.NoError(t, <-unrelated)
}

func TestOldSnapshotCannotNameAReplacedParent(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	stale, unaffected := f.openSnapshot("REPEATABLE READ"), f.openSnapshot("REPEATABLE READ")
	f.execute(f.app, "DELETE FROM attachment WHERE note_id = 200; DELETE FROM note WHERE id = 200")
	f.beginNewImport()
	f.execute(f.connectMover(), "INSERT INTO project VALUES (30, 3); INSERT INTO note VALUES (200, 30);"+fence.GetLockClaimsSQL(false)+";"+fence.CountClaimsSQL)
	require.ErrorContains(t, f.try(stale, "INSERT INTO attachment VALUES (1, 200); COMMIT"), "SQLSTATE 40001")
	f.execute(unaffected, "INSERT INTO attachment VALUES (2, 100); COMMIT")
}

func TestSecondAlternativeCannotNameAnImportedParent(t *testing.T) {
	t.Parallel()
	const expected = "does not own tenant 3" // The guard of references refuses the row before that of claims.
	for _, constraint := range []string{"REFERENCES note", ""} {
		f := newFixture(t, "CREATE TABLE star (id int PRIMARY KEY, project_id bigint, note_id bigint "+constraint+")",
			"  public.star: {any_of: [{parent: {column: project_id, table: public.project}}, {parent: {column: note_id, table: public.note}}]}\n")
		f.beginNewImport()
		f.execute(f.connectMover(), "INSERT INTO project VALUES (30, 3); INSERT INTO note VALUES (300, 30)")
		f.execute(f.app, "INSERT INTO star VALUES (1, 20, 100)")
		require.ErrorContains(t, f.try(f.app, "INSERT INTO star VALUES (2, 20, 300)"), expected)
		f.execute(f.app, "ALTER TABLE note RENAME TO comment")
		require.ErrorContains(t, f.try(f.app, "UPDATE star SET note_id = 300"), expected)
	}
}

// A transaction reserves a key with a lock, or with a probe if it has an old snapshot, many keys, or a mover beside it.
func TestEachKindOfReservationExcludesAClaim(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginNewImport()
	link, mover, otherMover := f.getFirstLink("note"), f.connectMover(), f.connectMover()
	formatClaim := func(key int) string { return formatClaimSQL(link, key) }
	for index, kind := range []struct{ beginSQL, otherMoverSQL string }{
		{"BEGIN", ""},
		{"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", ""},
		{"BEGIN; INSERT INTO note SELECT generate_series(1000, 1099), 20", ""},
		{"BEGIN", formatClaim(999)},
	} {
		key := 300 + 10*index
		formatInsert := func(key int) string { return fmt.Sprintf("INSERT INTO note VALUES (%d, 20)", key) }
		f.execute(otherMover, "BEGIN;"+kind.otherMoverSQL)

		f.execute(f.app, kind.beginSQL+";"+formatInsert(key))
		require.Equal(t, "true", f.queryText(f.app, "SELECT count(*) <= 32 FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()"))
		claim := f.startBlockedSQL(mover, formatClaim(key))
		f.execute(f.app, "ROLLBACK")
		require.NoError(t, <-claim)

		f.execute(f.app, kind.beginSQL)
		f.execute(mover, "BEGIN;"+formatClaim(key+1))
		insert := f.startBlockedSQL(f.app, formatInsert(key+1))
		f.execute(mover, "COMMIT")
		require.ErrorContains(t, <-insert, "SQLSTATE 40001", kind.beginSQL)

		f.execute(f.app, "ROLLBACK;"+kind.beginSQL)
		f.execute(mover, formatClaim(key+2))
		require.ErrorContains(t, f.try(f.app, formatInsert(key+2)), "SQLSTATE 40001", kind.beginSQL)
		f.execute(f.app, "ROLLBACK")
		f.execute(otherMover, "ROLLBACK")
	}
}

func TestBulkInsertReservesAllKeysOnlyBeforeAnImport(t *testing.T) {
	t.Parallel()
	for table, parent := range map[string]int{"project": 2, "note": 20} {
		f := newFixture(t, "", "")
		f.beginExport()
		f.execute(f.admin, "SELECT cellshift.expect_import('1', 2)")
		mover := f.connectMover()
		formatClaim := func(key int) string { return formatClaimSQL(f.getFirstLink(table), key) }
		formatInsert := func(firstKey int) string {
			return fmt.Sprintf("INSERT INTO %s SELECT generate_series(%d, %[2]d + 2999), %d", table, firstKey, parent)
		}
		f.execute(f.app, "BEGIN;"+formatInsert(1000))
		require.Equal(t, "1", f.queryText(f.app, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()"))
		f.beginNewImport()
		claim := f.startBlockedSQL(mover, formatClaim(3500))
		f.execute(f.app, "ROLLBACK")
		require.NoError(t, <-claim)

		require.ErrorContains(t, f.try(f.app, formatInsert(1000)), "reserved for tenant 3")
		f.execute(f.app, "BEGIN;"+formatInsert(5000))
		f.execute(mover, formatClaim(9000))
	}
}

// formatClaimSQL claims a key of the link's parent for tenant 3.
func formatClaimSQL(link *tenancy.ParentLink, key int) string {
	return fmt.Sprintf("INSERT INTO cellshift.detached_parent (tenant, relation, parent_column, key, %s) VALUES ('3', '%s', 'id', '%d', %s)",
		fence.ClaimColumns, link.Parent.Name, key, fence.GetClaimValuesSQL(link, fmt.Sprint(key)))
}

// The test of that lock is exclusive, so concurrent transfers would queue for it at each key.
func TestMoverWaitsForTheLockOfAllKeysOncePerTransaction(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginNewImport()
	mover, link := f.connectMover(), f.getFirstLink("project")
	f.execute(mover, "BEGIN; SET LOCAL lock_timeout = '5s';"+formatClaimSQL(link, 1000))
	f.execute(f.admin, "SELECT pg_advisory_lock(cellshift.get_all_keys_lock())")
	f.execute(mover, formatClaimSQL(link, 1001)+"; COMMIT")
	claim := f.startBlockedSQL(mover, formatClaimSQL(link, 1002))
	f.execute(f.admin, "SELECT pg_advisory_unlock_all()")
	require.NoError(t, <-claim)
}
