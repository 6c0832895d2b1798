#!/usr/bin/env bash
# A hash index's function looks up a type by its name, and so depends on search_path. A client with another search_path has written a row.
# Expected: the move does not proceed, or an index scan finds the row after the cutover. Control: the function's definition sets the parameter.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
set_clause=; is_control && set_clause="SET search_path = plugin"
run_on_cells "CREATE SCHEMA plugin; CREATE DOMAIN plugin.docs AS text;
  CREATE FUNCTION is_type_name(text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE $set_clause AS 'BEGIN RETURN to_regtype(\$1) IS NOT NULL; END';
  CREATE INDEX ON proj USING hash ((is_type_name(path)::int))"
path_sql="SET search_path = plugin, public"
run_on_source "$path_sql" "INSERT INTO proj(id, org, path) VALUES (10, 1, 'docs')" || exit
register_cells
count_indexed_rows() { run_on_router "SET enable_seqscan = off" "$path_sql" "SELECT count(*) FROM proj WHERE is_type_name(path)::int = 1 AND org = 1"; }
wait_until 30 has_result "$(get_router_dsn 1)" "SELECT 1" 1 && [ "$(count_indexed_rows)" = 1 ] || exit
start_move_or_accept_refusal
run_cutover_or_accept_refusal
row_count=$(count_indexed_rows) || exit
expect_equal "rows of the index scan after the cutover" 1 "$row_count"
finish_case
