package global

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestExchangedUniqueValuesKeepTheReplicasOtherColumns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE ranks (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, rank int NOT NULL UNIQUE, note text DEFAULT 'default')`, "  ranks: global\n")
	f.install()
	f.startReplication()
	f.home.execSQL("INSERT INTO ranks (rank, note) SELECT number, number FROM generate_series(1, 1200) number")
	f.waitUntilCurrent()
	f.home.execSQL("ALTER TABLE ranks DROP note")
	const ranksSQL = "SELECT string_agg(rank::text, ' ' ORDER BY id) FROM ranks"
	// The first is a chain, and the second consists of cycles.
	for _, assignment := range []string{"1 - rank", "1202 + rank"} {
		f.home.execSQL("UPDATE ranks SET rank = -rank; UPDATE ranks SET rank = " + assignment)
		f.waitUntilCurrent()
		require.Equal(t, f.home.queryText(ranksSQL), f.replica.queryText(ranksSQL))
		require.Equal(t, "1200", f.replica.queryText("SELECT count(*)::text FROM ranks WHERE note = id::text"))
	}
}

func TestMigratedRowWithoutACounterpartIsAConflict(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "  secrets: global\n")
	f.install()
	f.startReplication()
	f.waitUntilCurrent()
	admin := pgtest.Connect(t, f.replica.AdminDSN)
	require.NoError(t, fence.SetMigration(t.Context(), admin, "run"))
	for _, cell := range []testCell{f.home, f.replica} {
		cell.execSQL("CREATE TABLE secrets (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), name text); INSERT INTO secrets (name) VALUES ('seed'), (current_database())")
	}
	f.install()
	f.waitUntilCurrent()
	require.NoError(t, fence.SetMigration(t.Context(), admin, ""))
	f.waitForError("no counterpart on the home; insert them on the home, or delete them on that cell; found 1")
	f.home.execSQL("INSERT INTO secrets (name) VALUES ('" + f.replica.queryText("SELECT current_database()::text") + "')")
	require.NoError(t, WaitUntilCurrent(t.Context(), admin, 3, testTimeout))
	const secretsSQL = "SELECT count(*) || string_agg(secrets::text, ' ' ORDER BY id) FROM secrets"
	require.Regexp(t, "^3", f.replica.queryText(secretsSQL))
	require.Equal(t, f.home.queryText(secretsSQL), f.replica.queryText(secretsSQL))
}

func TestBackfillOfANewTableKeepsALaterUsersRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "  profiles: global\n")
	f.install()
	f.startReplication()
	for index, cell := range []testCell{f.home, f.replica} {
		f.home.execSQL(fmt.Sprintf("INSERT INTO users VALUES (%d)", 1+index))
		f.waitUntilCurrent()
		cell.execSQL("CREATE TABLE profiles (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), user_id int UNIQUE REFERENCES users); INSERT INTO profiles (user_id) SELECT id FROM users")
	}
	f.install()
	require.NoError(t, WaitUntilCurrent(t.Context(), pgtest.Connect(t, f.replica.AdminDSN), 3, testTimeout))
	const profilesSQL = "SELECT count(*) || string_agg(profiles::text, ' ' ORDER BY id) FROM profiles"
	require.Regexp(t, "^2", f.home.queryText(profilesSQL))
	require.Equal(t, f.home.queryText(profilesSQL), f.replica.queryText(profilesSQL))
}

func TestConflictsFollowTheOperatorsOfAnIndex(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ definition, home, conflicting, distinct string }{
		"exclusion": {"value int4range, EXCLUDE USING gist (value WITH &&)", "'[1,5)'", "'[4,8)'", "'[5,8)'"},
		"numeric":   {"value numeric UNIQUE NULLS NOT DISTINCT", "1.0", "1.00", "NULL"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "CREATE TABLE extra (id int PRIMARY KEY, "+testCase.definition+"); INSERT INTO extra VALUES (1, "+testCase.home+")", "  extra: global\n")
			findConflicts := func() error {
				return FindConflicts(t.Context(), f.openMember(f.home), []Member{f.openMember(f.replica)}, false)
			}
			f.replica.execSQL("INSERT INTO extra VALUES (2, " + testCase.distinct + ")")
			require.NoError(t, findConflicts())
			f.replica.execSQL("DELETE FROM extra; INSERT INTO extra VALUES (2, " + testCase.conflicting + ")")
			require.ErrorContains(t, findConflicts(), "(2) on replica and (1) on home")
		})
	}
}
