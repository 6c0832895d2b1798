package global

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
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
	fencedMessage = "this cell does not own tenant 1"
)

func formatTriggerSQL(definition, statements string) string {
	return fmt.Sprintf("CREATE FUNCTION run_trigger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s RETURN OLD; END $$; CREATE %s EXECUTE FUNCTION run_trigger();", statements, definition)
}

func formatUserTriggerSQL(statement string) string {
	return strings.ReplaceAll(formatTriggerSQL("TRIGGER z AFTER DELETE ON users FOR EACH ROW", statement+";"), "run_trigger", "run_for_user")
}

func TestParseTableNames(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE VIEW open_tasks AS TABLE tasks", "")
	f.install()
	for statements, expected := range map[string]string{
		"DELETE FROM a WHERE x IN (1, y); UPDATE ONLY s.b SET x = 1, y = 2":           "a:t b:t",
		`PERFORM x, y FROM a AS z, s."B", (c JOIN d ON true) ORDER BY x, y`:           "B:f a:f c:f d:f",
		"DELETE FROM a RETURNING 1 INTO OLD; DELETE FROM b":                           "a:f a:t b:t",
		"UPDATE a SET x = 1; IF FOUND THEN INSERT INTO open_tasks VALUES (1); END IF": "a:f a:t open_tasks:t tasks:t",
	} {
		f.home.execSQL("CREATE OR REPLACE FUNCTION parsed() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + statements + "; END $$")
		require.Equal(t, expected, pgtest.QueryValue[string](t, f.home.AdminDSN,
			"SELECT string_agg(concat(table_name, ':', is_written), ' ' ORDER BY table_name, is_written) FROM cellshift.list_named_tables('public.parsed'::regproc)"), statements)
	}
}

func (f *fixture) sealTenant(cell testCell) {
	conn := f.openMember(cell).Conn
	require.NoError(f.t, fence.Register(f.t.Context(), conn, []fence.Status{{Tenant: "1", State: fence.StateActive, Epoch: 1, Owner: cell.name}}))
	require.NoError(f.t, fence.ForceSeal(f.t.Context(), conn, "1", 2, "other"))
}

func TestDeletionWritesAnOldCopyOnlyIfTheOwnerRepeatsThat(t *testing.T) {
	t.Parallel()
	const neighbourMemberSQL = "INSERT INTO members VALUES (1, 2, 1); INSERT INTO badges VALUES (1, 1);"
	for name, test := range map[string]struct {
		rowsSQL, trigger, statements string
		isRepeated                   bool
	}{
		"before the global row": {"", `TRIGGER "A" BEFORE DELETE ON users FOR EACH ROW`, addCreditSQL, true},
		"global statement":      {"", "TRIGGER z AFTER DELETE ON users", addCreditSQL, true},
		"own row":               {ownMemberSQL, "TRIGGER z AFTER DELETE ON members FOR EACH ROW", addCreditSQL, true},
		"non-ASCII name":        {ownMemberSQL, "TRIGGER 削除 AFTER DELETE ON members FOR EACH ROW", addCreditSQL, true},
		"own row, deferred":     {ownMemberSQL, "CONSTRAINT TRIGGER z AFTER DELETE ON members INITIALLY DEFERRED FOR EACH ROW", addCreditSQL, true},
		"own statement":         {ownMemberSQL, "TRIGGER z AFTER DELETE ON members", addCreditSQL, true},
		"own descendant":        {ownMemberSQL, "TRIGGER z AFTER DELETE ON badges FOR EACH ROW", addCreditSQL, true},
		"local row":             {ownMemberSQL + "INSERT INTO deposits VALUES (1);", "TRIGGER z AFTER DELETE ON deposits FOR EACH ROW", addCreditSQL, false},
		"inserted local row":    {formatUserTriggerSQL("INSERT INTO deposits VALUES (NULL)"), "TRIGGER z AFTER INSERT ON deposits FOR EACH ROW", addCreditSQL, true},
		"deleted local row":     {"INSERT INTO deposits VALUES (NULL);" + formatUserTriggerSQL("DELETE FROM deposits"), "TRIGGER z AFTER DELETE ON deposits FOR EACH ROW", addCreditSQL, false},
		"before a local row":    {"INSERT INTO deposits VALUES (1);" + formatUserTriggerSQL("NULL"), "TRIGGER z BEFORE DELETE ON deposits FOR EACH ROW", addCreditSQL, false},
		"neighbour":             {neighbourMemberSQL, "TRIGGER z BEFORE DELETE ON members FOR EACH ROW", addCreditSQL, false},
		"neighbour descendant":  {neighbourMemberSQL, "TRIGGER z AFTER DELETE ON badges FOR EACH ROW", addCreditSQL, false},
		"transfer":              {"INSERT INTO tasks VALUES (2);", "TRIGGER z AFTER DELETE ON users FOR EACH ROW", "UPDATE tasks SET org = 1;", false},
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

func TestSkippedDeletionCannotWriteAnOldCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, creditSchemaSQL+formatTriggerSQL("TRIGGER a BEFORE DELETE ON users FOR EACH ROW", addCreditSQL+"RETURN NULL;"), creditRules)
	f.install()
	f.sealTenant(f.home)
	require.ErrorContains(t, f.home.trySQL("DELETE FROM users"), fencedMessage)
}

func TestHomeRefusesADeletionThatWritesTenantsFromLocalRows(t *testing.T) {
	t.Parallel()
	for _, table := range []string{"users", "deposits"} {
		f := newFixture(t, creditSchemaSQL+"CREATE FUNCTION refund() RETURNS void LANGUAGE sql AS 'UPDATE orgs SET credit = (SELECT count(*) FROM public.deposits)';"+
			formatTriggerSQL("TRIGGER z AFTER DELETE ON "+table+" FOR EACH ROW", "PERFORM refund();"), creditRules)
		f.install()
		require.ErrorContains(t, f.home.trySQL("DELETE FROM users"), "trigger z on public."+table+" writes tenants' rows from local rows")
		f.home.execSQL("CREATE OR REPLACE FUNCTION refund() RETURNS void LANGUAGE sql AS 'SELECT count(*) FROM orgs JOIN deposits ON true'")
		f.home.execSQL("DELETE FROM users")
	}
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
