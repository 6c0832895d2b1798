#!/usr/bin/env bash
# pg_dump uses the application's URL, which names a moving tenant. It sets restrict_nonsystem_relation_kind, which forbids views.
# Expected: the dump succeeds before and after the cutover.
# CONTROL=1 omits the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
get_dump_errors() { pg_dump "$(get_router_dsn 1)" --schema public --file "$work_directory/dump.sql" 2>&1 | head -1; }
start_cluster
create_fixture
register_cells
is_control || start_ready_move
expect_equal "errors of the dump during the move" "" "$(get_dump_errors)"
is_control || run_cutover
expect_equal "errors of the dump after the cutover" "" "$(get_dump_errors)"
finish_case
