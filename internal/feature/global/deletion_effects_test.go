package global

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHomeRefusesADeletionThatCanHaveAnotherEffectOnAReplica(t *testing.T) {
	t.Parallel()
	const (
		afterMemberSQL = "TRIGGER z AFTER DELETE ON members FOR EACH ROW"
		raiseSQL       = "RAISE 'refused';"
		raiseMessage   = "could keep them on another cell"
	)
	for name, test := range map[string]struct{ trigger, statements, expected string }{
		"deferred":         {"CONSTRAINT TRIGGER z AFTER DELETE ON members INITIALLY DEFERRED FOR EACH ROW", raiseSQL, raiseMessage},
		"SET NULL":         {"TRIGGER z BEFORE UPDATE ON tasks FOR EACH ROW", raiseSQL, raiseMessage},
		"another column":   {"TRIGGER z BEFORE UPDATE OF org ON tasks FOR EACH ROW", raiseSQL, ""},
		"called function":  {afterMemberSQL, "PERFORM refuse();", raiseMessage},
		"nested trigger":   {afterMemberSQL, "UPDATE audits SET org = OLD.org;", raiseMessage},
		"another event":    {afterMemberSQL, "INSERT INTO audits VALUES (OLD.org);", ""},
		"global write":     {afterMemberSQL, "DELETE FROM credentials;", "writes global table public.credentials"},
		"computed setting": {afterMemberSQL, "PERFORM current_setting(TG_NAME, true);", "computed name"},
		"missing setting":  {afterMemberSQL, "PERFORM current_setting('app.actor');", "needs setting app.actor"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, `INSERT INTO users VALUES (1); CREATE TABLE audits (org int NOT NULL);
				CREATE FUNCTION refuse() RETURNS void LANGUAGE plpgsql AS $$ BEGIN ASSERT false; END $$;
				CREATE FUNCTION refuse_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'append-only'; END $$;
				CREATE TRIGGER append_only BEFORE UPDATE OR DELETE ON audits FOR EACH ROW EXECUTE FUNCTION refuse_change();`+formatTriggerSQL(test.trigger, test.statements), "")
			f.install()
			if test.expected != "" {
				requireRefusal(t, f.home.trySQL("DELETE FROM users"), test.expected)
				f.home.execSQL("COMMENT ON FUNCTION run_trigger IS 'cellshift:admits_global_deletions'")
			}
			f.home.execSQL("DELETE FROM users")
		})
	}
}

func TestHomeRefusesADeletionRightAfterARestrictingForeignKey(t *testing.T) {
	t.Parallel()
	f, _ := newTeamFixture(t)
	f.home.execSQL("ALTER TABLE members ADD team_id int REFERENCES teams; CREATE TABLE seats (org int, member_id int REFERENCES members)")
	requireRefusal(t, f.home.trySQL("DELETE FROM teams"), "members_team_id_fkey")
	requireRefusal(t, f.home.trySQL("DELETE FROM users"), "seats_member_id_fkey")
}

func TestReplicaRepeatsEachDeletionWithItsSettings(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `INSERT INTO users SELECT generate_series(1, 4);
		CREATE TABLE audits (org int NOT NULL, user_id int, actor_id int, reason text DEFAULT current_setting('app.reason', true));`+
		formatTriggerSQL("CONSTRAINT TRIGGER z AFTER DELETE ON members INITIALLY DEFERRED FOR EACH ROW", "INSERT INTO audits VALUES (OLD.org, OLD.user_id, current_setting('app.actor', true)::int);"), "")
	f.install()
	stopReplication := f.startReplication()
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO members (org, user_id) SELECT 1, id FROM users")
	stopReplication()
	f.home.execSQL("DELETE FROM users WHERE id = 2")
	f.home.execSQL("SET LOCAL app.actor = 7; SET LOCAL app.reason = 'spam'; DELETE FROM users WHERE id = 1")
	f.home.execSQL("SET app.actor = 8; SET app.reason = 'request'; DELETE FROM users WHERE id = 3")
	f.startReplication()
	f.waitUntilCurrent()
	f.home.execSQL("DELETE FROM users WHERE id = 4")
	f.requireReplicated()
	require.Equal(t, "(1,1,7,spam) (1,2,,) (1,3,8,request) (1,4,,)", f.replica.queryText("SELECT string_agg(audits::text, ' ' ORDER BY user_id) FROM audits"))
}
