#!/usr/bin/env bash
# pg_dump and psql pass the OIDs of one catalog query to the next, in constants, arrays and EXECUTE. A router renumbers those of user-defined types.
# Expected: their output through a router equals that of a direct connection.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE EXTENSION hstore; CREATE TYPE mood AS ENUM ('calm', 'busy'); COMMENT ON TYPE mood IS 'of a project'; REVOKE USAGE ON TYPE mood FROM PUBLIC;
  CREATE DOMAIN calm_mood AS mood CHECK (VALUE = 'calm'); CREATE TYPE mood_range AS RANGE (subtype = mood);
  CREATE TYPE assessment AS (moods mood[], bounds mood_range); COMMENT ON COLUMN assessment.moods IS 'in order';
  CREATE FUNCTION rank_mood(mood) RETURNS int IMMUTABLE RETURN 1; CREATE CAST (mood AS int) WITH FUNCTION rank_mood;
  CREATE FUNCTION merge_moods(mood, mood) RETURNS mood RETURN greatest(\$1, \$2); CREATE AGGREGATE merge_all(mood) (sfunc = merge_moods, stype = mood);
  CREATE OPERATOR + (function = merge_moods, leftarg = mood, rightarg = mood);
  ALTER TABLE proj ADD mood calm_mood, ADD assessment assessment, ADD tags hstore; CREATE VIEW moods AS SELECT mood, proj FROM proj"
register_cells
describe_schema() {
  pg_dump --schema-only --exclude-schema 'cellshift*' "$1" | grep -vE '^\\(un)?restrict ' &&
    run_sql "$1" '\d+ proj' '\d+ assessment' '\dT+' '\dD+' '\df' '\do' '\dC mood' '\dx+ hstore' '\sf rank_mood'
}
describe_schema "$CELL_1_APP_DSN" >"$work_directory/expected" && grep -q 'CREATE CAST' "$work_directory/expected" || exit
expect_equal "differences from a direct connection" "" "$(describe_schema "$(get_router_dsn 1)" 2>&1 | diff "$work_directory/expected" -)"
finish_case
