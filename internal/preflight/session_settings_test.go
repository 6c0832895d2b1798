package preflight

import (
	"testing"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const missingEventTriggers = "cell cell-1 lacks the fence's event triggers"

func skipBeforePostgreSQL17(t *testing.T, dsn domain.DSN) {
	t.Helper()
	if pgtest.QueryValue[int](t, dsn, "SELECT current_setting('server_version_num')::int") < 170000 {
		t.Skip("the test needs PostgreSQL 17")
	}
}

func TestLoginTriggerThatWritesBlocksNoMove(t *testing.T) {
	t.Parallel()
	request := scenario{ddl: "CREATE TABLE logins (name text)", rules: "logins: local"}.createRequest(t)
	skipBeforePostgreSQL17(t, request.Source)
	for _, dsn := range []domain.DSN{request.Source, request.Target} {
		pgtest.Exec(t, dsn, `CREATE FUNCTION record_login() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.logins VALUES (session_user); END';
			CREATE EVENT TRIGGER record_login ON login EXECUTE FUNCTION record_login()`)
	}
	requireBlockers(t, runPlan(t, request))
}

func TestSettingThatDisablesEventTriggersBlocksMove(t *testing.T) {
	t.Parallel()
	skipBeforePostgreSQL17(t, pgtest.NewDatabase(t).AdminDSN)
	for _, command := range []string{"ALTER DATABASE", "ALTER ROLE app IN DATABASE"} {
		request := scenario{sourceSQL: "DO $$ BEGIN EXECUTE format('" + command + " %I SET event_triggers = false', current_database()); END $$"}.createRequest(t)
		requireBlockers(t, runPlan(t, request), missingEventTriggers)
	}
}

func TestEventTriggerWithoutEffectBlocksMove(t *testing.T) {
	t.Parallel()
	request := scenario{}.createRequest(t)
	pgtest.Exec(t, request.Source, "CREATE OR REPLACE FUNCTION cellshift.handle_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'")
	requireBlockers(t, runPlan(t, request), missingEventTriggers)
}

func TestDisabledActivityTrackingBlocksMove(t *testing.T) {
	t.Parallel()
	request := scenario{}.createRequest(t)
	pgtest.Exec(t, request.Source, "ALTER DATABASE "+pgtest.QueryValue[string](t, request.Source, "SELECT quote_ident(current_database())")+" SET track_activities = off")
	requireBlockers(t, runPlan(t, request), "cell cell-1 has track_activities = off")
}
