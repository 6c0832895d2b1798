package global

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// creditSchemaSQL hides its write in dynamic SQL, so that only the fence can see it.
	creditSchemaSQL = `ALTER TABLE orgs ADD credit int DEFAULT 0; INSERT INTO orgs VALUES (2); INSERT INTO users VALUES (1);
		CREATE TABLE deposits (user_id int REFERENCES users ON DELETE CASCADE);
		CREATE TABLE badges (id int PRIMARY KEY, member_id int NOT NULL REFERENCES members ON DELETE CASCADE);
		CREATE FUNCTION add_credit() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('UPDATE %I SET credit = credit + 1 WHERE id = 1', 'orgs'); END $$;`
	creditRules   = "  deposits: local\n  badges: {parent: {column: member_id, table: members}}\n"
	addCreditSQL  = "PERFORM add_credit();"
	ownMemberSQL  = "INSERT INTO members VALUES (1, 1, 1); INSERT INTO badges VALUES (1, 1);"
	accessMessage = "one of its triggers reads or writes a tenants' table"
	sourceMessage = "can write a tenants' table"
	fencedMessage = "this cell does not own tenant 1"
)

func formatTriggerSQL(definition, statements string) string {
	return fmt.Sprintf("CREATE FUNCTION run_trigger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s RETURN OLD; END $$; CREATE %s EXECUTE FUNCTION run_trigger();", statements, definition)
}

func formatMemberTriggerSQL(statement string) string {
	return ownMemberSQL + strings.ReplaceAll(formatTriggerSQL("TRIGGER y AFTER DELETE ON members FOR EACH ROW", statement+";"), "run_trigger", "run_for_member")
}

func requireRefusal(t *testing.T, err error, expected string) {
	t.Helper()
	require.ErrorContains(t, err, expected)
	require.True(t, pg.HasCode(err, pgerrcode.ObjectNotInPrerequisiteState), err)
}

func TestTriggerOfAGlobalTableCannotUseATenantsTable(t *testing.T) {
	t.Parallel()
	const afterRow = "TRIGGER z AFTER DELETE ON users FOR EACH ROW"
	for name, test := range map[string]struct{ trigger, statements string }{
		"before the row":         {`TRIGGER "A" BEFORE DELETE ON users FOR EACH ROW`, addCreditSQL},
		"before the actions":     {`TRIGGER "A" AFTER DELETE ON users FOR EACH ROW`, addCreditSQL},
		"after the actions":      {afterRow, addCreditSQL},
		"non-ASCII name":         {"TRIGGER 削除 AFTER DELETE ON users FOR EACH ROW", addCreditSQL},
		"before the statement":   {"TRIGGER z BEFORE DELETE ON users", addCreditSQL},
		"after the statement":    {"TRIGGER z AFTER DELETE ON users", addCreditSQL},
		"insertion":              {afterRow, "INSERT INTO orgs VALUES (3);"},
		"write without a match":  {afterRow, "DELETE FROM tasks WHERE org = 1;"},
		"write that needs a row": {afterRow, "IF EXISTS (SELECT FROM badges WHERE id = 9) THEN " + addCreditSQL + " END IF;"},
		"plan without a scan":    {afterRow, "UPDATE orgs SET credit = 1 WHERE EXISTS (TABLE deposits);"},
		"tenant of another cell": {afterRow, "INSERT INTO tasks VALUES (9);"},
		"exception handler":      {afterRow, "BEGIN INSERT INTO tasks VALUES (2); RAISE 'undone'; EXCEPTION WHEN OTHERS THEN NULL; END;"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, creditSchemaSQL+formatTriggerSQL(test.trigger, test.statements), creditRules)
			f.install()
			requireRefusal(t, f.home.trySQL("DELETE FROM users"), accessMessage)
			f.sealTenant(f.home)
			require.NoError(t, fence.Register(t.Context(), f.openMember(f.home).Conn, []fence.Status{{Tenant: "9", State: fence.StateForeign, Epoch: 1, Owner: "other"}}))
			requireRefusal(t, f.home.trySQL("DELETE FROM users"), accessMessage)
		})
	}
}

func TestTriggerOfAGlobalTableCanUseOtherTables(t *testing.T) {
	t.Parallel()
	sql := creditSchemaSQL + ownMemberSQL + "INSERT INTO users VALUES (2); INSERT INTO members VALUES (2, 1, 2);" + formatTriggerSQL("TRIGGER z AFTER UPDATE OR DELETE ON users FOR EACH ROW",
		`IF TG_OP = 'UPDATE' THEN `+addCreditSQL+` END IF; PERFORM FROM users, credentials; EXECUTE 'INSERT INTO deposits VALUES (NULL)';`)
	for index, event := range []string{"AFTER DELETE ON users FOR EACH ROW", "BEFORE DELETE ON users FOR EACH ROW", "BEFORE DELETE ON users", "AFTER DELETE ON users"} {
		sql += fmt.Sprintf(`CREATE TRIGGER "A%d" %s EXECUTE FUNCTION run_trigger();`, index, event)
	}
	f := newFixture(t, sql, creditRules)
	f.install()
	f.startReplication()
	f.waitUntilCurrent()
	f.home.execSQL("UPDATE orgs SET credit = 1; DELETE FROM users; UPDATE orgs SET credit = 2")
	f.requireReplicated()
	for _, cell := range []testCell{f.home, f.replica} {
		require.Equal(t, "0 8", cell.queryText("SELECT concat((SELECT count(*) FROM members), ' ', (SELECT count(*) FROM deposits))"))
	}
}

func TestActionsThroughAPartitionedGlobalTableAreNoTriggersAccess(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE teams (id int PRIMARY KEY, user_id int REFERENCES users ON DELETE CASCADE) PARTITION BY HASH (id);
		CREATE TABLE all_teams PARTITION OF teams FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE seats (org int, team_id int REFERENCES teams ON DELETE CASCADE) PARTITION BY LIST (org); CREATE TABLE all_seats PARTITION OF seats DEFAULT;
		CREATE TABLE totals (deletion_count int); INSERT INTO totals VALUES (0); INSERT INTO users VALUES (1); INSERT INTO teams VALUES (1, 1); INSERT INTO seats VALUES (1, 1);
		CREATE FUNCTION read_orgs() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM orgs; RETURN OLD; END';
		CREATE TRIGGER a BEFORE DELETE ON seats FOR EACH ROW WHEN (OLD.org > 0) EXECUTE FUNCTION read_orgs();
		CREATE TRIGGER z AFTER DELETE ON seats FOR EACH ROW EXECUTE FUNCTION read_orgs();`+
		formatTriggerSQL("TRIGGER a BEFORE DELETE ON users FOR EACH ROW", "UPDATE totals SET deletion_count = deletion_count + 1;")+`
		CREATE TRIGGER z AFTER DELETE ON users FOR EACH ROW EXECUTE FUNCTION run_trigger(); CREATE TRIGGER zz AFTER DELETE ON users EXECUTE FUNCTION run_trigger();
		CREATE TRIGGER y BEFORE DELETE ON teams FOR EACH ROW EXECUTE FUNCTION run_trigger(); CREATE TRIGGER z AFTER DELETE ON all_teams FOR EACH ROW EXECUTE FUNCTION run_trigger();
		CREATE TRIGGER zz AFTER DELETE ON teams EXECUTE FUNCTION run_trigger()`, "  teams: global\n  totals: reference\n")
	f.install()
	f.startReplication()
	f.waitUntilCurrent()
	f.home.execSQL("DELETE FROM users")
	f.requireReplicated()
	require.Equal(t, "0", f.replica.queryText("SELECT count(*)::text FROM seats"))

	f.home.execSQL("INSERT INTO teams VALUES (2); CREATE OR REPLACE TRIGGER z AFTER DELETE ON all_teams FOR EACH ROW EXECUTE FUNCTION read_orgs()")
	requireRefusal(t, f.home.trySQL("DELETE FROM teams"), "global table public.teams cannot be deleted, because "+accessMessage)
}

func TestReplicaStopsAtATriggerThatUsesATenantsTableOnlyThere(t *testing.T) {
	t.Parallel()
	f := newFixture(t, creditSchemaSQL+formatTriggerSQL("TRIGGER z AFTER DELETE ON users FOR EACH ROW", "IF EXISTS (TABLE deposits) THEN "+addCreditSQL+" END IF;"), creditRules)
	f.install()
	f.startReplication()
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO deposits VALUES (NULL)")
	f.home.execSQL("DELETE FROM users")
	f.waitForError(accessMessage)
	f.replica.execSQL("DROP TRIGGER z ON users")
	f.requireReplicated()
}

func (f *fixture) sealTenant(cell testCell) {
	conn := f.openMember(cell).Conn
	require.NoError(f.t, fence.Register(f.t.Context(), conn, []fence.Status{{Tenant: "1", State: fence.StateActive, Epoch: 1, Owner: cell.name}}))
	require.NoError(f.t, fence.ForceSeal(f.t.Context(), conn, "1", 2, "other"))
}

func TestDeletionWritesAnOldCopyOnlyIfTheOwnerRepeatsThat(t *testing.T) {
	t.Parallel()
	const neighbourMemberSQL = "INSERT INTO members VALUES (1, 2, 1); INSERT INTO badges VALUES (1, 1);"
	// With this, the home does not judge the trigger by its source.
	const readSettingSQL = "PERFORM current_setting('cellshift.deletes_global_rows', true);"
	for name, test := range map[string]struct {
		rowsSQL, trigger, statements string
		isRepeated                   bool
	}{
		"own row":                         {ownMemberSQL, "TRIGGER z AFTER DELETE ON members FOR EACH ROW", addCreditSQL, true},
		"non-ASCII name":                  {ownMemberSQL, "TRIGGER 削除 AFTER DELETE ON members FOR EACH ROW", addCreditSQL, true},
		"own row, deferred":               {ownMemberSQL, "CONSTRAINT TRIGGER z AFTER DELETE ON members INITIALLY DEFERRED FOR EACH ROW", addCreditSQL, true},
		"statement of own row":            {formatMemberTriggerSQL("INSERT INTO tasks VALUES (1)"), "TRIGGER z AFTER INSERT ON tasks", addCreditSQL, true},
		"statement of neighbour":          {"INSERT INTO members VALUES (2, 2, 1);" + formatMemberTriggerSQL("INSERT INTO tasks VALUES (OLD.org)"), "TRIGGER z AFTER INSERT ON tasks", addCreditSQL, false},
		"declared statement":              {ownMemberSQL + "INSERT INTO members VALUES (2, 2, 1);", "TRIGGER z AFTER DELETE ON members", readSettingSQL + addCreditSQL, false},
		"declared descendant":             {neighbourMemberSQL, "TRIGGER z BEFORE DELETE ON badges FOR EACH ROW", readSettingSQL + addCreditSQL, false},
		"own descendant":                  {ownMemberSQL, "TRIGGER z AFTER DELETE ON badges FOR EACH ROW", addCreditSQL, true},
		"inserted local row":              {formatMemberTriggerSQL("INSERT INTO deposits VALUES (NULL)"), "TRIGGER z AFTER INSERT ON deposits FOR EACH ROW", addCreditSQL, true},
		"updated local row":               {"INSERT INTO deposits VALUES (NULL);" + formatMemberTriggerSQL("UPDATE deposits SET user_id = NULL"), "TRIGGER z AFTER UPDATE ON deposits FOR EACH ROW", addCreditSQL, false},
		"neighbour":                       {neighbourMemberSQL, "TRIGGER z BEFORE DELETE ON members FOR EACH ROW", addCreditSQL, false},
		"neighbour descendant":            {neighbourMemberSQL, "TRIGGER z AFTER DELETE ON badges FOR EACH ROW", addCreditSQL, false},
		"descendant beside own row":       {neighbourMemberSQL + "INSERT INTO members VALUES (2, 1, 1);", "TRIGGER z AFTER DELETE ON badges FOR EACH ROW", addCreditSQL, false},
		"own descendant beside neighbour": {ownMemberSQL + "INSERT INTO members VALUES (2, 2, 1); INSERT INTO badges VALUES (2, 2);", "TRIGGER z AFTER DELETE ON badges FOR EACH ROW WHEN (OLD.id = 1)", addCreditSQL, true},
		"transfer":                        {ownMemberSQL + "INSERT INTO tasks VALUES (2);", "TRIGGER z AFTER DELETE ON members FOR EACH ROW", "UPDATE tasks SET org = 1;", false},
	} {
		for _, isHome := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", home ", isHome), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, creditSchemaSQL+test.rowsSQL+formatTriggerSQL(test.trigger, test.statements), creditRules)
				f.install()
				f.startReplication()
				f.waitUntilCurrent()
				cell := f.replica
				if isHome {
					cell = f.home
				}
				f.sealTenant(cell)
				switch err := f.home.trySQL("DELETE FROM users"); {
				case test.isRepeated:
					require.NoError(t, err)
					f.requireReplicated()
					require.Equal(t, "1", cell.queryText("SELECT credit::text FROM orgs WHERE id = 1"))
				case isHome:
					require.ErrorContains(t, err, fencedMessage)
				default:
					require.NoError(t, err)
					f.waitForError(fencedMessage)
				}
			})
		}
	}
}

func TestHomeRefusesAWritingTriggerWithoutOneKnownTenant(t *testing.T) {
	t.Parallel()
	for name, trigger := range map[string]string{
		"after the statement":   "TRIGGER z AFTER DELETE ON members",
		"before the statement":  "TRIGGER z BEFORE DELETE ON badges",
		"statement of SET NULL": "TRIGGER z AFTER UPDATE ON reviews",
		"transition table":      "TRIGGER z AFTER DELETE ON members REFERENCING OLD TABLE old_members FOR EACH ROW",
		"deferred descendant":   "CONSTRAINT TRIGGER z AFTER DELETE ON badges INITIALLY DEFERRED FOR EACH ROW",
		"before a descendant":   "TRIGGER z BEFORE DELETE ON badges FOR EACH ROW",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, creditSchemaSQL+ownMemberSQL+"CREATE TABLE reviews (org int, user_id int REFERENCES users ON DELETE SET NULL);"+formatTriggerSQL(trigger, addCreditSQL), creditRules)
			f.install()
			requireRefusal(t, f.home.trySQL("DELETE FROM users"), "does not run for one known tenant")
			f.home.execSQL("CREATE OR REPLACE FUNCTION add_credit() RETURNS void LANGUAGE sql AS 'INSERT INTO deposits VALUES (NULL)'; DELETE FROM users")
		})
	}
}

func TestSkippedDeletionCannotWriteAnOldCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, creditSchemaSQL+formatTriggerSQL("TRIGGER a BEFORE DELETE ON users FOR EACH ROW", addCreditSQL+"RETURN NULL;"), creditRules)
	f.install()
	f.sealTenant(f.home)
	requireRefusal(t, f.home.trySQL("DELETE FROM users"), accessMessage)
}

func TestHomeJudgesAnUnobservedTriggerByItsSource(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		trigger string
		isNew   bool
	}{
		"local table": {"TRIGGER z AFTER DELETE ON deposits FOR EACH ROW", false},
		"deferred":    {"CONSTRAINT TRIGGER z AFTER DELETE ON users INITIALLY DEFERRED FOR EACH ROW", false},
		"deferrable":  {"CONSTRAINT TRIGGER z AFTER DELETE ON users DEFERRABLE FOR EACH ROW", false},
		"new":         {"TRIGGER z AFTER DELETE ON users FOR EACH ROW", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, creditSchemaSQL+"CREATE VIEW credits AS TABLE orgs", creditRules)
			f.install()
			f.home.execSQL(formatTriggerSQL(test.trigger, "PERFORM refund();"))
			if !test.isNew {
				f.install()
			}
			const refundSQL = "CREATE OR REPLACE FUNCTION refund() RETURNS void LANGUAGE sql AS "
			for _, body := range []string{"'UPDATE ONLY public.orgs SET credit = 1'", "'DELETE FROM credits'", "'SELECT add_credit()'"} {
				f.home.execSQL(refundSQL + body)
				requireRefusal(t, f.home.trySQL("DELETE FROM users"), sourceMessage)
			}
			f.home.execSQL(refundSQL + "'INSERT INTO deposits VALUES (NULL)'; DELETE FROM users")
		})
	}
}

func TestConflictOfFormatVersion5IsReportedUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.install()
	conn := f.openMember(f.home).Conn
	pgtest.Exec(t, f.home.AdminDSN, `INSERT INTO cellshift.global_trigger_write (tenant, is_owner, table_name, column_names, numeric_column_names, is_conflict)
		VALUES ('1', false, 'orgs', '{}', '{}', true), ('1', false, 'orgs', '{}', '{}', false), ('2', true, 'orgs', '{}', '{}', false)`)
	require.ErrorContains(t, CheckStoredConflicts(t.Context(), conn), "2 writes to departed tenants that their owners may lack, such as to orgs of tenant 1")
	pgtest.Exec(t, f.home.AdminDSN, "DELETE FROM cellshift.global_trigger_write WHERE NOT is_owner")
	require.NoError(t, CheckStoredConflicts(t.Context(), conn))
}

func TestScopeTriggersFollowTheApplicationTriggers(t *testing.T) {
	t.Parallel()
	const (
		definition  = "CONSTRAINT TRIGGER z AFTER %s ON members INITIALLY DEFERRED FOR EACH ROW"
		triggersSQL = "SELECT ARRAY(SELECT tgtype::int FROM pg_trigger WHERE tgname ~ '^[!~]')"
	)
	f := newFixture(t, formatTriggerSQL(fmt.Sprintf(definition, "DELETE"), ""), "")
	f.install()
	f.home.execSQL("DROP TRIGGER z ON members; CREATE " + fmt.Sprintf(definition, "UPDATE") + " EXECUTE FUNCTION run_trigger()")
	f.install()
	require.Equal(t, []int{17, 17}, pgtest.QueryValue[[]int](t, f.home.AppDSN, triggersSQL))
	conn := f.openMember(f.home).Conn
	require.NoError(t, fence.CheckUninstallable(t.Context(), conn))
	require.NoError(t, Uninstall(t.Context(), conn))
	require.Empty(t, pgtest.QueryValue[[]int](t, f.home.AppDSN, triggersSQL))
}
