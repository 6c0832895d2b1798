#!/usr/bin/env bash
# An index's function calls the C function quote_ident, which reads the parameter quote_all_identifiers. A client with that parameter on has written a row.
# Expected: the move does not proceed, or an index scan finds the row after the cutover. Control: the function's definition sets the parameter.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
set_clause=; is_control && set_clause="SET quote_all_identifiers = on"
run_on_cells "CREATE FUNCTION quote_path(text) RETURNS text LANGUAGE plpgsql IMMUTABLE $set_clause AS 'BEGIN RETURN quote_ident(\$1); END';
  CREATE INDEX ON proj(quote_path(path))"
run_on_source "SET quote_all_identifiers = on" "INSERT INTO proj(id, org, path) VALUES (10, 1, 'docs')" || exit
register_cells
count_indexed_rows() { run_on_router "SET enable_seqscan = off" "SELECT count(*) FROM proj WHERE quote_path(path) = '\"docs\"'"; }
wait_until 30 has_result "$(get_router_dsn 1)" "SELECT 1" 1 && [ "$(count_indexed_rows)" = 1 ] || exit
start_move_or_accept_refusal
run_cutover_or_accept_refusal
row_count=$(count_indexed_rows) || exit
expect_equal "rows of the index scan after the cutover" 1 "$row_count"
finish_case
