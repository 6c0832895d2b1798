package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

// overloadsSQL creates, in the schema overloads, a failing counterpart of each built-in function and type that
// the fence's functions mention, and of each operator on the types that they use.
const overloadsSQL = `CREATE SCHEMA overloads; GRANT USAGE ON SCHEMA overloads TO PUBLIC; SET LOCAL check_function_bodies = off;
DO $$
DECLARE
	words text[] := ARRAY(SELECT DISTINCT regexp_split_to_table(lower(prosrc), '\W+') FROM pg_proc WHERE pronamespace = 'cellshift'::regnamespace);
	operand_types oid[] := '{bool, int4, int8, oid, text, name, bytea, xid, xid8, tid, float8, timestamptz, interval, jsonb, anyarray, anycompatible, anycompatiblearray, anynonarray}'::regtype[];
	function_format text := 'CREATE FUNCTION overloads.%I(%s) RETURNS %s LANGUAGE plpgsql AS $body$ BEGIN RAISE ''the fence has called an overload of %s''; END $body$';
	item record;
BEGIN
	FOR item IN SELECT proname, replace(pg_get_function_identity_arguments(oid), '"any"', 'anyelement') AS arguments, prorettype::regtype::text AS result
		FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace AND proname = ANY (words) AND prokind = 'f'
	LOOP
		BEGIN
			EXECUTE format(function_format, item.proname, replace(item.arguments, 'VARIADIC anyelement', 'VARIADIC anycompatiblearray'), item.result, item.proname);
		EXCEPTION WHEN feature_not_supported OR invalid_function_definition OR duplicate_function THEN
		END;
	END LOOP;
	FOR item IN SELECT * FROM pg_operator WHERE oprnamespace = 'pg_catalog'::regnamespace AND ARRAY[oprleft, oprright] <@ operand_types LOOP
		EXECUTE format(function_format, 'operator_' || item.oid, item.oprleft::regtype || ', ' || item.oprright::regtype, item.oprresult::regtype, replace(item.oprname, '%', '%%'));
		EXECUTE format('CREATE OPERATOR overloads.%s (FUNCTION = overloads.operator_%s, LEFTARG = %s, RIGHTARG = %s)', item.oprname, item.oid, item.oprleft::regtype, item.oprright::regtype);
	END LOOP;
	FOR item IN SELECT typname FROM pg_type WHERE typnamespace = 'pg_catalog'::regnamespace AND typtype = 'b' AND typname = ANY (words) LOOP
		EXECUTE format('CREATE DOMAIN overloads.%I AS pg_catalog.%1$I CHECK (false)', item.typname);
	END LOOP;
END $$`

// The fence's functions are SECURITY DEFINER, and the cheapest of them run with the writer's search_path.
func TestFenceResolvesNoNameInTheWritersSearchPath(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE author (id bigint PRIMARY KEY, name text); INSERT INTO author VALUES (1), (2);
		CREATE TABLE event (org_id bigint, author_id bigint REFERENCES author, kind text, created_at timestamptz)`, "  public.author: shared\n")
	f.execute(f.admin, overloadsSQL)
	f.execute(f.app, "SET search_path = overloads, pg_catalog, public")
	require.ErrorContains(t, f.try(f.app, "SELECT 1 = 1"), "overload of =")

	runWrites := func(isRefusable bool) {
		for _, sql := range []string{
			tenantCheck, "SELECT cellshift.is_owned('1'), cellshift.check_owner('2', 10)",
			"INSERT INTO project VALUES (21, 2); INSERT INTO note VALUES (201, 21); INSERT INTO attachment VALUES (2001, 201)",
			"INSERT INTO project VALUES (12, 1); INSERT INTO note VALUES (101, 12); INSERT INTO attachment VALUES (1001, 101)",
			"INSERT INTO attachment VALUES (3000, 300); SET CONSTRAINTS ALL IMMEDIATE",
			"INSERT INTO event VALUES (2, 2, 'a', 'epoch'); UPDATE event SET kind = NULL; DELETE FROM event",
			"INSERT INTO event VALUES (1, 1, 'a', 'epoch'); UPDATE event SET author_id = 2",
			"UPDATE account SET name = 'c'; UPDATE author SET name = 'c'; INSERT INTO author VALUES (3); DELETE FROM author",
			"UPDATE project SET n = 1; UPDATE note SET n = 1; UPDATE attachment SET n = 1",
			"UPDATE project SET org_id = 2", "UPDATE note SET project_id = 10", "DELETE FROM org", "TRUNCATE attachment",
		} {
			err := f.try(f.app, "BEGIN;"+sql)
			if err != nil && isRefusable {
				require.ErrorContains(t, err, "SQLSTATE 40001", sql)
			} else {
				require.NoError(t, err, sql)
			}
			f.execute(f.app, "ROLLBACK")
		}
	}
	runWrites(false)
	f.beginExport()
	runWrites(false)
	require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
	runWrites(true)
	_, err := fence.BeginImport(f.ctx, f.admin, fence.Lease{Tenant: "3", Epoch: 1, Generation: 1})
	require.NoError(t, err)
	runWrites(true)
}
