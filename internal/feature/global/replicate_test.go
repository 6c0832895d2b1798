package global

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

const danglingCountSQL = `SELECT ((SELECT count(*) FROM members WHERE user_id NOT IN (SELECT id FROM users))
	+ (SELECT count(*) FROM tasks WHERE reviewer_id NOT IN (SELECT id FROM users) OR member_id NOT IN (SELECT id FROM members)))::text`

// Each writer has its own users. It references a new one on the replica at once, and knows which memberships a deletion must remove.
func TestRandomWritesAreReplicated(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.install()
	f.startReplication()
	f.startReplication() // A second mover waits.
	f.waitUntilCurrent()
	const writerCount, usersPerWriter = 4, 6
	// A deleted user's successor has the ID that is greater by slotCount.
	const slotCount = writerCount * usersPerWriter
	membershipCounts, deletionCounts := make([]int, slotCount), make([]int, slotCount)
	var writers errgroup.Group
	for writerIndex := range writerCount {
		home, replica := pgtest.Connect(t, f.home.AppDSN), pgtest.Connect(t, f.replica.AppDSN)
		writers.Go(func() (err error) {
			random, exists := rand.New(rand.NewPCG(uint64(writerIndex), 1)), map[int]bool{}
			for step := 0; step < 120 && err == nil; step++ {
				id, otherID := writerIndex*usersPerWriter+random.IntN(usersPerWriter), writerIndex*usersPerWriter+random.IntN(usersPerWriter)
				run := func(conn *pgx.Conn, template string) {
					sql := pg.FormatSQL(template, pg.Operands{
						"id": fmt.Sprint(id + slotCount*deletionCounts[id]), "other": fmt.Sprint(otherID + slotCount*deletionCounts[otherID]), "step": fmt.Sprint(step),
						"successor": fmt.Sprint(id + slotCount*(deletionCounts[id]+1)),
					})
					for isRetryable := err == nil; isRetryable; isRetryable = pg.HasCode(err, pgerrcode.SerializationFailure, pgerrcode.DeadlockDetected) {
						_, err = conn.Exec(t.Context(), sql)
					}
				}
				const deleteSQL = `DELETE FROM credentials WHERE user_id = @id@; DELETE FROM users WHERE id = @id@;`
				const insertSQL = `INSERT INTO users VALUES (@id@, '@id@ @step@'); INSERT INTO credentials VALUES (@id@, 'password', '\x00ff');`
				switch choice := random.IntN(8); {
				case !exists[id] || choice < 2:
					if !exists[id] {
						run(home, insertSQL)
					}
					run(replica, `WITH added AS (INSERT INTO members (org, user_id) VALUES (1, @id@) RETURNING id) INSERT INTO tasks SELECT 1, id, @id@ FROM added`)
					exists[id] = true
					membershipCounts[id]++
				case choice < 4:
					exists[id], membershipCounts[id] = choice == 2, 0
					run(home, deleteSQL+map[bool]string{true: strings.ReplaceAll(insertSQL, "@id@", "@successor@")}[exists[id]])
					deletionCounts[id]++
				case choice < 6:
					run(home, `UPDATE users u SET email = other.email FROM users other WHERE (u.id, other.id) IN ((@id@, @other@), (@other@, @id@))`)
				default:
					run(home, `UPDATE users SET name = '"@step@, {\', manager_id = (SELECT id FROM users WHERE id = @other@) WHERE id = @id@;
						UPDATE credentials SET kind = 'kind @step@' WHERE user_id = @id@`)
				}
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
	f.requireReplicated()
	require.Equal(t, "0", f.replica.queryText(danglingCountSQL))
	require.Equal(t, membershipCounts, pgtest.QueryValue[[]int](t, f.replica.AppDSN,
		"SELECT ARRAY(SELECT (SELECT count(*) FROM members WHERE user_id % $1 = number) FROM generate_series(0, $1 - 1) number)", len(membershipCounts)))
}

func TestRefusedWrites(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE teams (id int PRIMARY KEY); CREATE TABLE seats (id int PRIMARY KEY, org int, team_id int REFERENCES teams ON DELETE CASCADE);
		CREATE TABLE invoices (org int, seat_id int CONSTRAINT paid_seat REFERENCES seats);
		CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE all_events PARTITION OF events DEFAULT;`, "  teams: global\n  events: global\n")
	f.install()
	f.startReplication()
	f.home.execSQL("INSERT INTO users VALUES (1); INSERT INTO teams VALUES (1); INSERT INTO all_events VALUES (1)")
	f.requireReplicated()
	for _, sql := range []string{"INSERT INTO users VALUES (2)", "UPDATE users SET name = '' WHERE false", "DELETE FROM users", "TRUNCATE credentials", "DELETE FROM all_events"} {
		err := f.replica.trySQL(sql)
		require.ErrorContains(t, err, "is read-only on this cell: its home is cell home", sql)
		require.True(t, pg.HasCode(err, pgerrcode.ReadOnlySQLTransaction))
	}
	require.ErrorContains(t, f.home.trySQL("DELETE FROM teams"), "foreign key paid_seat from public.invoices")
	require.ErrorContains(t, f.home.trySQL("UPDATE users SET id = 2"), "cannot change")
	require.ErrorContains(t, f.home.trySQL("TRUNCATE users CASCADE"), "cannot be truncated")
	require.True(t, pg.HasCode(f.replica.trySQL("INSERT INTO members (org, user_id) VALUES (1, 404)"), pgerrcode.ForeignKeyViolation))

	f.home.execSQL("TRUNCATE events")
	f.waitUntilCurrent()
	require.Equal(t, "0", f.replica.queryText("SELECT count(*)::text FROM events"))

	f.tenancyFile = "root: {table: orgs, key: id}\ndefault_columns: [org]\ntables: {users: reference}"
	f.install()
	f.replica.execSQL("INSERT INTO users VALUES (2); INSERT INTO teams VALUES (2)")
}

func TestReferenceToARowThatHasNotArrivedIsRetryable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.install()
	f.home.execSQL("INSERT INTO users VALUES (1)")
	const insertSQL = "INSERT INTO members (org, user_id) VALUES (1, 1)"
	require.True(t, pg.HasCode(f.replica.trySQL(insertSQL), pgerrcode.SerializationFailure))

	conn := pgtest.Connect(t, f.replica.AppDSN)
	_, err := conn.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	require.NoError(t, err)
	f.startReplication()
	f.waitUntilCurrent()
	_, err = conn.Exec(t.Context(), insertSQL)
	require.True(t, pg.HasCode(err, pgerrcode.SerializationFailure), err)
	f.replica.execSQL(insertSQL)
}

func TestFirstSynchronizationMergesOrNamesRows(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.home.execSQL("INSERT INTO users (email, name) VALUES ('ann', 'new'), ('bob', NULL)")
	f.replica.execSQL("INSERT INTO users VALUES (1, 'ann', 'old'), (7, 'bob', NULL); INSERT INTO credentials VALUES (7, 'password'); INSERT INTO members (org, user_id) VALUES (1, 7)")
	findConflicts := func(prefersHome bool) error {
		return FindConflicts(t.Context(), f.openMember(f.home), []Member{f.openMember(f.replica)}, prefersHome)
	}
	require.ErrorContains(t, findConflicts(false), "(1) on replica and (1) on home")
	require.ErrorContains(t, findConflicts(true), "users_email_key; found 1, such as the keys (7) on replica and (2) on home")

	t.Log("the replicator also refuses, for a conflict that arises after that check")
	before := f.replica.queryText(contentSQL)
	f.install()
	f.startReplication()
	f.waitForError("different rows with the same key; make them equal, or give one of each pair another key; found 1, such as (1)")
	require.NoError(t, PreferHome(t.Context(), pgtest.Connect(t, f.replica.AdminDSN)))
	f.waitForError("would violate constraint users_email_key on the home; found 2, such as (2), (7)")
	f.home.execSQL("CREATE UNIQUE INDEX ON users (lower(email))")
	f.waitForError("Key (lower(email))=(bob) already exists")
	require.Equal(t, before, f.replica.queryText(contentSQL))

	f.home.execSQL("UPDATE users SET email = 'robert' WHERE id = 2")
	f.requireReplicated()
	f.home.execSQL("INSERT INTO users (email) VALUES ('cy')")
	require.Equal(t, "(1,ann,new,) (2,robert,,) (7,bob,,) (8,cy,,) | (7,password,)", f.home.queryText(contentSQL))
	require.Equal(t, "1", f.replica.queryText("SELECT count(*)::text FROM members"))
}

func TestRemedyForTheSeedsOfANewCellWorks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "INSERT INTO users VALUES (1, 'admin', gen_random_uuid()); INSERT INTO credentials VALUES (1, 'password')", "")
	findConflicts := func() error {
		return FindConflicts(t.Context(), f.openMember(f.home), []Member{f.openMember(f.replica)}, false)
	}
	require.NotContains(t, findConflicts().Error(), "`", "the cell has a tenant, and is not registered")
	f.replica.execSQL("DELETE FROM orgs")
	pgtest.Exec(t, f.replica.AdminDSN, strings.Split(findConflicts().Error(), "`")[1])
	require.NoError(t, findConflicts())
	f.install()
	f.startReplication()
	f.requireReplicated()
}

func TestReplicaBehindThePrunedLogComparesItsTables(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.install()
	stop := f.startReplication()
	f.home.execSQL("INSERT INTO users SELECT generate_series(1, 1200); INSERT INTO credentials VALUES (4, 'password')")
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO members (org, user_id) SELECT 1, generate_series(1, 4)")
	stop()
	f.home.execSQL("DELETE FROM users WHERE id IN (1, 2)")
	f.forgetDeletedKeys()
	f.home.execSQL("INSERT INTO users VALUES (2); UPDATE users SET name = 'changed'; DELETE FROM credentials")
	f.pruneLog(time.Hour)
	require.Equal(t, 2, pgtest.QueryValue[int](t, f.home.AdminDSN, "SELECT count(*) FROM cellshift.global_change"))
	stop = f.startReplication()
	f.requireReplicated()
	require.Equal(t, "3 4", f.replica.queryText("SELECT string_agg(user_id::text, ' ' ORDER BY user_id) FROM members"))

	t.Log("without its tombstone, a deletion removes no tenant's row")
	stop()
	f.home.execSQL("DELETE FROM users WHERE id IN (3, 5)")
	f.pruneLog(0)
	f.startReplication()
	f.waitForError("members_user_id_fkey from public.members (user_id) to public.users; insert them on the home, or remove the references; found 1, such as (3)")
	f.replica.execSQL("DELETE FROM members WHERE user_id = 3")
	f.requireReplicated()
}

func TestLogStartsAgainOnAnotherServer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.install()
	stop := f.startReplication()
	f.home.execSQL("INSERT INTO users VALUES (1), (2)")
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO members (org, user_id) VALUES (1, 1), (1, 2)")
	stop()
	f.home.execSQL("DELETE FROM users WHERE id = 1")
	t.Log("a restored dump has the transaction IDs of the previous server")
	pgtest.Exec(t, f.home.AdminDSN, "UPDATE cellshift.global_checkpoint SET system_id = 1, home_snapshot = '4000000000:4000000000:'")
	f.home.execSQL("INSERT INTO users VALUES (3)")
	f.startReplication()
	f.waitForError("have not started the log")
	require.NoError(t, MaintainLog(t.Context(), pgtest.Connect(t, f.home.AdminDSN), DefaultRetention))
	f.requireReplicated()
	require.Equal(t, "(2,,,) (3,,,) | ", f.home.queryText(contentSQL))
	require.Equal(t, "2", f.replica.queryText("SELECT string_agg(user_id::text, ' ') FROM members"))
}

func TestLogIsBoundedWithoutAReplica(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.install()
	admin := pgtest.Connect(t, f.home.AdminDSN)
	for range 10 {
		f.home.execSQL("INSERT INTO users SELECT FROM generate_series(1, 10)")
		require.NoError(t, MaintainLog(t.Context(), admin, Retention{MaxAge: time.Hour, MaxEntryCount: 25}))
	}
	status, err := ReadStatus(t.Context(), admin)
	require.NoError(t, err)
	require.Equal(t, &Status{IsHome: true, LogEntryCount: 30}, status)
	require.Equal(t, 30, pgtest.QueryValue[int](t, f.home.AdminDSN, "SELECT count(*) FROM cellshift.global_change"))
}

func TestHomeRegainsTheRowsThatItsFailoverHasLost(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Standbys: 1})
	f := newFixtureOn(t, server.NewDatabase(t), pgtest.NewDatabase(t), "", "")
	f.install()
	f.home.execSQL("INSERT INTO users VALUES (1, 'ann', 'kept'), (2, 'bob', NULL)")
	stop := f.startReplication()
	f.waitUntilCurrent()
	require.Eventually(t, func() bool {
		return pgtest.QueryValue[bool](t, f.home.AdminDSN, "SELECT coalesce(bool_and(flush_lsn >= pg_current_wal_flush_lsn()), false) FROM pg_stat_replication")
	}, testTimeout, 10*time.Millisecond)
	standby := server.ListStandbys()[0]
	require.NoError(t, standby.Stop(t.Context()))
	f.home.execSQL("UPDATE users SET name = 'lost' WHERE id = 1; INSERT INTO users VALUES (3, 'cy'), (4, 'di'); INSERT INTO credentials VALUES (3, 'password')")
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO members (org, user_id) VALUES (1, 2), (1, 3), (1, 4)")
	stop()
	require.NoError(t, server.GetPrimary().Crash(t.Context()))
	require.NoError(t, standby.Start(t.Context()))
	_, err := server.Promote(t.Context())
	require.NoError(t, err)

	f.home.execSQL("DELETE FROM users WHERE id = 2; INSERT INTO users VALUES (4, 'ed')")
	f.startReplication()
	f.waitForError("such as (4)")
	pgtest.Exec(t, f.replica.AdminDSN, `SET cellshift.mover = on; SET session_replication_role = replica;
		UPDATE users SET id = 5 WHERE id = 4; UPDATE members SET user_id = 5 WHERE user_id = 4`)
	f.requireReplicated()
	require.Equal(t, "(1,ann,kept,) (3,cy,,) (4,ed,,) (5,di,,) | (3,password,)", f.home.queryText(contentSQL))
	require.Equal(t, "3 5", f.replica.queryText("SELECT string_agg(user_id::text, ' ' ORDER BY user_id) FROM members"))
}

func TestReplicationFollowsMigrations(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE EXTENSION citext; CREATE FUNCTION get_initial(text) RETURNS text IMMUTABLE RETURN left($1, 1);
		CREATE FUNCTION get_label(name text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN get_initial(name); END';`, "  aliases: global\n")
	f.install()
	f.startReplication()
	f.home.execSQL("INSERT INTO users (email) VALUES ('ann')")
	f.waitUntilCurrent()
	const migrationSQL = `SET cellshift.migration = 'run'; ALTER TABLE users ADD token uuid DEFAULT gen_random_uuid(), ADD label text GENERATED ALWAYS AS (get_label(email)) STORED;
		UPDATE users SET name = random(); INSERT INTO users (name) VALUES (current_database()); ALTER TABLE credentials RENAME kind TO type; INSERT INTO credentials VALUES (1, 'key') ON CONFLICT DO NOTHING;
		ALTER TABLE credentials RENAME type TO kind; CREATE TABLE aliases (name citext PRIMARY KEY, created_at timestamptz DEFAULT clock_timestamp()); INSERT INTO aliases VALUES ('root')`
	admin := pgtest.Connect(t, f.replica.AdminDSN)
	require.NoError(t, fence.SetMigration(t.Context(), admin, "run"))
	for _, cell := range []testCell{f.home, f.replica} {
		cell.execSQL(migrationSQL)
		f.home.execSQL("INSERT INTO users (id) SELECT max(id) + 100 FROM users")
		f.waitUntilCurrent()
	}
	require.NoError(t, fence.SetMigration(t.Context(), admin, ""))
	f.install()
	f.requireReplicated()
	f.home.execSQL("UPDATE aliases SET name = 'Root'; INSERT INTO users (id, email) VALUES (1000, 'bob')")
	f.requireReplicated()
	const aliasesSQL = "SELECT string_agg(aliases::text, ' ') FROM aliases"
	require.Equal(t, f.home.queryText(aliasesSQL), f.replica.queryText(aliasesSQL))

	t.Log("a disabled trigger is a gap in the log")
	f.home.execSQL("ALTER TABLE users DISABLE TRIGGER USER; UPDATE users SET name = 'unlogged'")
	f.waitForError("missing or disabled")
	f.install()
	f.requireReplicated()
}

func TestApplicationTriggersRunOnceForAGlobalTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE audit (id serial PRIMARY KEY, operation text); CREATE TABLE farewells (email text);
		CREATE FUNCTION audit_user() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
			INSERT INTO audit (operation) VALUES (TG_OP); INSERT INTO farewells SELECT OLD.email WHERE TG_OP = ''DELETE''; RETURN NULL; END';
		CREATE TRIGGER audit_user AFTER INSERT OR UPDATE OR DELETE ON users FOR EACH ROW EXECUTE FUNCTION audit_user();`, "  audit: global\n  farewells: local\n")
	f.install()
	f.startReplication()
	for _, sql := range []string{"INSERT INTO users VALUES (1, 'ann')", "UPDATE users SET email = 'anne'", "DELETE FROM users"} {
		f.home.execSQL(sql)
		f.waitUntilCurrent()
	}
	require.Equal(t, "INSERT UPDATE DELETE", f.replica.queryText("SELECT string_agg(operation, ' ' ORDER BY id) FROM audit"))
	require.Equal(t, "anne", f.replica.queryText("SELECT string_agg(email, ' ') FROM farewells"))
}

func TestUnsupportedTablesAreNamed(t *testing.T) {
	t.Parallel()
	for definition, expected := range map[string]string{
		"TABLE extra (name text)":                                    "has no primary key",
		"UNLOGGED TABLE extra (id int PRIMARY KEY)":                  "is unlogged",
		"TABLE extra (id int PRIMARY KEY, last int REFERENCES orgs)": "extra_last_fkey from public.extra (last) to public.orgs leads from a global table",
	} {
		f := newFixture(t, "CREATE "+definition, "  extra: global\n")
		require.ErrorContains(t, CheckSchema(f.openMember(f.home).Schema), expected)
	}
}

func TestTriggersOutlastRenamesAndAssignNoSubtransactionIDs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.install()
	f.startReplication()
	f.home.execSQL("INSERT INTO users SELECT generate_series(1, 100)")
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO members (org, user_id) SELECT 1, id FROM users")
	require.Equal(t, "1", f.replica.queryText("SELECT count(DISTINCT xmax::text)::text FROM users"))

	for _, cell := range []testCell{f.home, f.replica} {
		cell.execSQL(`INSERT INTO tasks VALUES (1, NULL, 1); UPDATE tasks SET reviewer_id = 2;
			ALTER TABLE users RENAME id TO number; ALTER TABLE tasks ALTER reviewer_id TYPE bigint; ALTER TABLE members RENAME user_id TO user_number;
			INSERT INTO members (org, user_number) VALUES (1, 1); INSERT INTO tasks VALUES (1, NULL, 1); UPDATE tasks SET reviewer_id = 3`)
	}
	f.home.execSQL("UPDATE users SET name = 'renamed'; INSERT INTO users VALUES (101)")
	f.install()
	f.waitUntilCurrent()
	require.Equal(t, "101 100", f.replica.queryText("SELECT concat(count(*), ' ', count(name)) FROM users"))
}
