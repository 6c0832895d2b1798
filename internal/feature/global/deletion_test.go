package global

import (
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

func TestRemedyOfARefusedDeletionWorks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE "Seats %s" (id int PRIMARY KEY, org int, user_id int NOT NULL CONSTRAINT "seat's user" REFERENCES users ON UPDATE CASCADE ON DELETE RESTRICT DEFERRABLE INITIALLY DEFERRED);
		CREATE TABLE invoices (org int, seat_id int REFERENCES "Seats %s", payer_id int);
		CREATE TABLE keys (seat_id int REFERENCES "Seats %s" ON DELETE SET DEFAULT);`,
		"  keys: {parent: {column: seat_id, table: '\"Seats %s\"'}}\nreferences:\n")
	f.tenancyFile += "  - {from: invoices, column: payer_id, to: users}\n"
	f.install()
	f.startReplication()
	f.home.execSQL("INSERT INTO users VALUES (1)")
	f.replica.execSQL(`INSERT INTO "Seats %s" VALUES (1, 1, 1); INSERT INTO invoices VALUES (1, 1, 1); INSERT INTO keys VALUES (1)`)

	var refusal *pgconn.PgError
	require.ErrorAs(t, f.home.trySQL("DELETE FROM users"), &refusal)
	statements := regexp.MustCompile(`(?m)^ALTER TABLE .*`).FindAllString(refusal.Hint, -1)
	require.Len(t, statements, 3, refusal.Hint)
	require.Contains(t, statements[0], "ON UPDATE CASCADE ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED;")
	f.home.execSQL(strings.Join(statements, ""))
	f.replica.execSQL(strings.Join(statements, ""))
	f.tenancyFile = strings.Replace(f.tenancyFile, "- {from: invoices, column: payer_id, to: users}", regexp.MustCompile("`(- \\{from: .*?)`").FindStringSubmatch(refusal.Hint)[1], 1)
	f.install()

	f.home.execSQL("DELETE FROM users")
	f.requireReplicated()
	require.Equal(t, "(1,,1) 0", f.replica.queryText(`SELECT concat(invoices, ' ', (SELECT count(*) FROM "Seats %s") + (SELECT count(*) FROM keys)) FROM invoices`))
}

// The second SET NULL on a row checks all of its foreign keys again.
func TestDeletionAndNewUniqueValuesInOneBatch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `ALTER TABLE users ADD mentor_id int REFERENCES users;
		CREATE TABLE profiles (id int PRIMARY KEY, user_id int UNIQUE REFERENCES users, is_linked boolean, CHECK (is_linked = (user_id IS NOT NULL)));
		CREATE TABLE issues (org int NOT NULL, author_id int REFERENCES users ON DELETE SET NULL, closer_id int REFERENCES users ON DELETE SET NULL,
			assignee_id int REFERENCES users ON DELETE SET NULL, profile_id int REFERENCES profiles);`, "  profiles: global\n")
	f.install()
	stop := f.startReplication()
	f.home.execSQL(`INSERT INTO users VALUES (1, 'ann', '', NULL, NULL), (2, 'bob', '', NULL, NULL), (3, 'cy', '', 1, 1);
		INSERT INTO credentials VALUES (1, 'password'); INSERT INTO profiles VALUES (1, 1, true)`)
	f.requireReplicated()
	f.replica.execSQL("INSERT INTO issues VALUES (1, 1, 1, 2, NULL), (1, 1, 1, 3, NULL), (1, NULL, NULL, NULL, 1)")
	stop()
	f.home.execSQL(`UPDATE users SET mentor_id = NULL; UPDATE profiles SET user_id = NULL, is_linked = false; DELETE FROM credentials; DELETE FROM users WHERE id = 1;
		UPDATE users SET email = 'robert' WHERE id = 2; UPDATE users SET email = 'ann' WHERE id = 3`)
	f.startReplication()
	f.requireReplicated()
	require.Equal(t, "(1,,,2,) (1,,,3,) (1,,,,1) (1,,f)", f.replica.queryText("SELECT string_agg(issues::text, ' ' ORDER BY assignee_id) || ' ' || (SELECT profiles::text FROM profiles) FROM issues"))
}

func TestHintProposesNoCascadeThatDeletesATenant(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `ALTER TABLE orgs ADD owner_id int REFERENCES users CHECK (owner_id > 0); CREATE TABLE invoices (org int NOT NULL REFERENCES orgs)`, "")
	f.install()
	f.home.execSQL("INSERT INTO users VALUES (1)")
	var refusal *pgconn.PgError
	require.ErrorAs(t, f.home.trySQL("DELETE FROM users"), &refusal)
	require.Contains(t, refusal.Hint, "from public.orgs (owner_id) to public.users be NULL, and give it ON DELETE SET NULL")
	require.NotRegexp(t, `ALTER TABLE public.(orgs|invoices) `, refusal.Hint)
}

func TestDeletionIsRefusedIfAReplicaCouldNotRepeatIt(t *testing.T) {
	t.Parallel()
	const column = "org int, user_id int REFERENCES users ON DELETE SET NULL"
	f := newFixture(t, `CREATE DOMAIN required AS int NOT NULL; CREATE TABLE typed (org int, user_id required REFERENCES users ON DELETE SET NULL);
		CREATE TABLE checked (`+column+`, guest text, CHECK (num_nonnulls(user_id, guest) = 1));
		CREATE TABLE generated (`+column+`, copy int NOT NULL GENERATED ALWAYS AS (user_id) STORED);
		CREATE TABLE indexed (`+column+` UNIQUE NULLS NOT DISTINCT);
		CREATE TABLE partial (`+column+`); CREATE UNIQUE INDEX ON partial (org) WHERE user_id IS NULL;
		CREATE TABLE partitioned (`+column+`) PARTITION BY RANGE (user_id);
		CREATE TABLE tolerant (`+column+` DEFAULT 1 UNIQUE)`, "")
	f.install()
	f.home.execSQL("INSERT INTO users VALUES (1)")
	var refusal *pgconn.PgError
	require.ErrorAs(t, f.home.trySQL("DELETE FROM users"), &refusal)
	require.ElementsMatch(t, []string{"checked", "generated", "indexed", "partial", "partitioned", "typed"},
		sliceutil.Map(regexp.MustCompile(`ALTER TABLE public.(\w+) .* CASCADE;`).FindAllStringSubmatch(refusal.Hint, -1), func(match []string) string { return match[1] }))

	_, err := pgtest.Connect(t, f.home.AdminDSN).Exec(t.Context(), "SET session_replication_role = replica; DELETE FROM users")
	require.ErrorContains(t, err, "cannot be deleted in replica role")
}
