#!/usr/bin/env bash
# The mover builds a slow deferred index on an empty target. A new tenant signs up there meanwhile, with a statement timeout of 5 s.
# Expected: its insert succeeds, or `tenant create` refuses the cell. Control: the target already has a tenant, so no index is deferred.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE INDEX ON proj(md5(repeat('x', n)))"
run_on_source "INSERT INTO proj(id, org, n, body) SELECT id, 1, 30000, repeat(md5(id::text), 30) FROM generate_series(100, 100000) id" || exit
run_on_source "SET default_statistics_target = 1" "ANALYZE proj" || exit
if is_control; then run_on_target "INSERT INTO org VALUES (3)" || exit; fi
register_cells
start_move --unthrottled
is_building_or_ready() { has_result "$CELL_2_DSN" "SELECT count(*) > 0 FROM pg_stat_progress_create_index WHERE blocks_total > 1000" t || [ "$(get_move_field phase)" = ready ]; }
wait_until 150 is_building_or_ready || exit
cellshift tenant create 4 --cell cell-2 >/dev/null || finish_case
expect_equal "error of the new tenant" "" "$(try_sql "$(get_router_dsn 4)" "SET statement_timeout = '5s'" "INSERT INTO org VALUES (4)" "INSERT INTO proj(id, org) VALUES (40, 4)")"
finish_case
