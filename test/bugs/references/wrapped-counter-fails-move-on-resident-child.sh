#!/usr/bin/env bash
# The target has run 2^32 transactions since its resident inserted 5,000 projects, so the mover's transaction has the 32-bit ID that one of those frozen
# rows has as xmin. Each has a child without a foreign key. No key collides, and no row dangles. Expected: the tenant moves.
# CONTROL=1 wraps the counter too, but to just past those IDs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/wraparound.bash"
start_cluster; create_fixture
run_on_cells "CREATE TABLE tag(id bigint PRIMARY KEY, proj bigint); CREATE INDEX ON tag(proj)"
create_old_rows "INSERT INTO proj(id, org) VALUES (resident_id, 3)"
run_on_target "INSERT INTO tag SELECT id, id FROM proj" || exit
wrap_target_counter
register_cells 'public.tag: {parent: {column: proj, table: public.proj}}'
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1
expect_equal "phase and error" "moved " "$(get_move_field phase) $(get_move_field error)"
finish_case
