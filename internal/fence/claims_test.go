package fence_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// beginNewImport starts an import of tenant 3.
func (f *fixture) beginNewImport() {
	f.t.Helper()
	_, err := fence.BeginImport(f.ctx, f.admin, fence.Lease{Tenant: "3", Epoch: 1, Generation: 1})
	require.NoError(f.t, err)
}

func TestClaimAndParentWithEqualKeysExcludeEachOther(t *testing.T) {
	t.Parallel()
	for _, key := range []struct{ dataType, claimed, inserted string }{
		{"int", "7", "7"},
		{"numeric", "7.0", "7.00"},
		{"text COLLATE folded", "abc", "ABC"},
		{"timestamptz", "2020-01-01 00:00+00", "2020-01-01 01:00+01"},
		{"bit(2)", "10", "10"},
	} {
		t.Run(key.dataType, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fmt.Sprintf(`CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
				CREATE TABLE page (id %s PRIMARY KEY, org_id bigint); CREATE TABLE line (id int PRIMARY KEY, page_id %[1]s)`, key.dataType),
				"  public.line: {parent: {column: page_id, table: public.page}}\n")
			f.beginNewImport()
			link := f.schema.GetTable(tenancy.TableName{Schema: "public", Name: "page"}).Children[0]
			claimSQL := fmt.Sprintf("INSERT INTO cellshift.detached_parent VALUES ('3', 'public.page', 'id', '%s', cellshift.create_claim(%s))",
				key.claimed, link.GetKeyHashExpression("'"+key.claimed+"'::text"))
			insertSQL := fmt.Sprintf("SET TimeZone = 'Asia/Tokyo'; INSERT INTO page VALUES ('%s', 2)", key.inserted)

			neighbour, mover := f.connectApp("BEGIN;"+insertSQL), f.connectMover()
			claim := f.startBlockedSQL(mover, claimSQL)
			f.execute(neighbour, "ROLLBACK")
			require.NoError(t, <-claim)
			require.ErrorContains(t, f.try(neighbour, insertSQL), "reserved for tenant 3")
		})
	}
}

func TestDanglingRowCommitsAfterAClaimInProgress(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginNewImport()
	mover := f.connectMover()
	f.execute(mover, "BEGIN; INSERT INTO project VALUES (30, 3); INSERT INTO note VALUES (300, 30);"+fence.GetLockClaimsSQL(false))
	f.execute(f.app, "INSERT INTO attachment VALUES (1, 200); INSERT INTO attachment VALUES (2, 201); INSERT INTO note VALUES (201, 20)")
	adopted := f.startBlockedSQL(f.connectApp(""), "INSERT INTO attachment VALUES (3, 300)")
	unrelated := f.startBlockedSQL(f.connectApp(""), "INSERT INTO attachment VALUES (4, 400)")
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
	f := newFixture(t, "CREATE TABLE star (id int PRIMARY KEY, project_id bigint, note_id bigint)",
		"  public.star: {any_of: [{parent: {column: project_id, table: public.project}}, {parent: {column: note_id, table: public.note}}]}\n")
	f.beginNewImport()
	f.execute(f.connectMover(), "INSERT INTO project VALUES (30, 3); INSERT INTO note VALUES (300, 30)")
	f.execute(f.app, "INSERT INTO star VALUES (1, 20, 100)")
	require.ErrorContains(t, f.try(f.app, "INSERT INTO star VALUES (2, 20, 300)"), "reserved for tenant 3")
	f.execute(f.app, "ALTER TABLE note RENAME TO comment")
	require.ErrorContains(t, f.try(f.app, "UPDATE star SET note_id = 300"), "reserved for tenant 3")
}

func TestInstallMigratesFormatVersion1(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	// The file has the tables and functions of the first release.
	compressed, err := os.ReadFile("testdata/format_1.sql.gz")
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	script, err := io.ReadAll(reader)
	require.NoError(t, err)
	pgtest.Exec(t, database.AdminDSN, string(script)+"; SELECT cellshift.create_event_triggers()")
	pgtest.Exec(t, database.AdminDSN, `INSERT INTO cellshift.installation (format_version, runtime_digest) VALUES (1, 'earlier');
		INSERT INTO cellshift.ownership (tenant, state, epoch) VALUES ('3', 'importing', 1); INSERT INTO cellshift.lease (tenant) VALUES ('3');
		INSERT INTO cellshift.detached_parent VALUES ('3', 'public.note', 'id', '300')`)

	f := newFixtureIn(t, database, "", "")
	require.Equal(t, "3", f.queryText(f.admin, "SELECT format_version FROM cellshift.installation"))
	require.Equal(t, "true", f.queryText(f.admin, "cellshift.has_import()"))
	f.requireRefused(fence.StateImporting, "INSERT INTO attachment VALUES (1, 300)")
}
