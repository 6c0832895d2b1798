#!/usr/bin/env bash
# A materialized view without a unique index takes 12 s to refresh. A resident of the target reads it continuously, with a statement timeout of 5 s, while tenant 1 moves.
# Expected: no read fails. Control: the view has a unique index.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3)" || exit
run_on_cells "CREATE FUNCTION compute_score(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_catalog.pg_sleep(n); RETURN n; END';
  CREATE MATERIALIZED VIEW score AS SELECT id, public.compute_score(n) FROM proj"
is_control && run_on_cells "CREATE UNIQUE INDEX ON score(id)"
run_on_source "UPDATE proj SET n = 12 WHERE id = 1" || exit
register_cells
(until [ -e "$work_directory/stop" ]; do
  try_sql "$(get_router_dsn 3)" "SET statement_timeout = '5s'" "SELECT FROM score LIMIT 0" >>"$work_directory/reader_errors"; sleep 0.2
done) &
start_move_or_accept_refusal
run_cutover_or_accept_refusal
expect_equal "errors of the resident" "" "$(sort -u "$work_directory/reader_errors")"
finish_case
