package fieldfailures

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// overloadsSQL creates in public a failing counterpart of each built-in function, operator and base type for which
// PostgreSQL allows one. They hide the built-in ones from any session that keeps the database's search_path.
const overloadsSQL = `SET search_path = pg_catalog; SET check_function_bodies = off;
DO $$
DECLARE
	function_format text := 'CREATE FUNCTION public.%I(%s) RETURNS %s LANGUAGE plpgsql AS $body$ BEGIN RAISE ''called an overload of %%'', %L; END $body$';
	item record;
BEGIN
	FOR item IN SELECT proname, replace(pg_get_function_identity_arguments(oid), '"any"', 'anyelement') AS arguments, prorettype::regtype::text AS result
		FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace AND prokind IN ('f', 'a')
		AND oid NOT IN (SELECT oprcode FROM pg_operator UNION SELECT amproc FROM pg_amproc UNION SELECT aggtransfn FROM pg_aggregate
			UNION SELECT unnest(ARRAY[typinput, typoutput, typsend, typreceive]) FROM pg_type) AND pg_get_function_identity_arguments(oid) !~ 'ORDER BY'
	LOOP
		BEGIN
			EXECUTE format(function_format, item.proname, replace(item.arguments, 'VARIADIC anyelement', 'VARIADIC anycompatiblearray'), item.result, item.proname);
		EXCEPTION WHEN feature_not_supported OR invalid_function_definition OR duplicate_function THEN
		END;
	END LOOP;
	FOR item IN SELECT * FROM pg_operator WHERE oprnamespace = 'pg_catalog'::regnamespace AND oprkind = 'b' AND oprresult <> 'internal'::regtype LOOP
		EXECUTE format(function_format, 'operator_' || item.oid, item.oprleft::regtype || ', ' || item.oprright::regtype, item.oprresult::regtype, item.oprname);
		EXECUTE format('CREATE OPERATOR public.%s (FUNCTION = public.operator_%s, LEFTARG = %s, RIGHTARG = %s)', item.oprname, item.oid, item.oprleft::regtype, item.oprright::regtype);
	END LOOP;
	FOR item IN SELECT typname FROM pg_type WHERE typnamespace = 'pg_catalog'::regnamespace AND typtype = 'b' AND typname !~ '^_' LOOP
		EXECUTE format('CREATE DOMAIN public.%I AS pg_catalog.%1$I CHECK (false)', item.typname);
	END LOOP;
END $$;
ALTER DATABASE app SET search_path = public, pg_catalog`

func TestMoveRevertAndPurgeResolveNoNameInPublic(t *testing.T) {
	t.Parallel()
	const pathSQL = "SET search_path = pg_catalog, public;"
	f := newFixture(t, application{
		schema: `CREATE FUNCTION is_valid(int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN true; END';
			CREATE TABLE users (id int PRIMARY KEY, name text); CREATE TABLE currencies (id int PRIMARY KEY, rate int CHECK (is_valid(rate)));
			CREATE TABLE memberships (id serial PRIMARY KEY, organization_id bigint NOT NULL, user_id int REFERENCES users, currency_id int REFERENCES currencies, amount int);
			CREATE UNIQUE INDEX ON memberships (amount) WHERE is_valid(amount);
			CREATE TABLE events (organization_id bigint NOT NULL, kind text); CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM events`,
		rules:      "  users: shared\n  currencies: {kind: shared, immutable: true}\n",
		sourceRows: "INSERT INTO users VALUES (1); INSERT INTO currencies VALUES (1, 1); INSERT INTO memberships VALUES (1, 1, 1, 1, 1); INSERT INTO events VALUES (1); INSERT INTO notes VALUES (1, 1)",
		// The search for collisions scans the cell with fewer rows, and must evaluate the tenancy rule on the source.
		targetRows: "INSERT INTO organizations VALUES (700); INSERT INTO memberships (id, organization_id, amount) SELECT g, 700, g FROM generate_series(700, 710) g; ANALYZE memberships",
	})
	for _, cellNumber := range []int{source, target} {
		pgtest.Exec(t, f.GetAdminDSN(cellNumber), overloadsSQL)
	}
	_, err := pgtest.Connect(t, f.GetAppDSN(source)).Exec(t.Context(), "SELECT 1 = 1")
	require.ErrorContains(t, err, "called an overload of =")

	require.NotContains(t, f.MustRun("move", "plan", "1", "--to", "cell-2"), "overload")
	f.execSQL(target, pathSQL+"DELETE FROM memberships")
	f.execThroughRouter("INSERT INTO events VALUES (1, 'before')")
	f.runMoveCommand("start", "--to", "cell-2", "--wait")
	f.execThroughRouter("SET application_name = 'shop'; INSERT INTO events VALUES (1, 'after'); UPDATE users SET name = 'ann'; UPDATE memberships SET amount = 2; TABLE notes")
	f.runMoveCommand("revert")
	f.execThroughRouter("INSERT INTO events VALUES (1, 'reverted')")
	f.runMoveCommand("purge")

	f.execSQL(source, pathSQL+`DO $$ BEGIN ASSERT (SELECT count(*) = 4 FROM events) AND (SELECT name = 'ann' FROM users) AND (SELECT amount = 2 FROM memberships); END $$`)
	f.execSQL(target, pathSQL+`DO $$ BEGIN ASSERT NOT EXISTS (TABLE events) AND NOT EXISTS (TABLE users) AND NOT EXISTS (TABLE memberships); END $$`)
	require.Len(t, overloadErrorPattern.FindAllString(f.ReadLog("cell-1")+f.ReadLog("cell-2"), -1), 1, "only the test's own query may call an overload")
}

var overloadErrorPattern = regexp.MustCompile(`ERROR: +(called an overload of|value for domain) .*`)
