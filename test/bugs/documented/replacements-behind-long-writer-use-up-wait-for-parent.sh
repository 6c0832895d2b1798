#!/usr/bin/env bash
# A cutover waits 20 s for an open transaction. Meanwhile tenant 1 replaces a parent every 2 s, in two transactions. No foreign key ties its children to it.
# Expected: those replacements have delayed no cutover, so it still waits 5 s for the last one. CONTROL=1 has only the last one.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../documented/helpers.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE part(id int PRIMARY KEY, proj bigint NOT NULL); CREATE INDEX ON part(proj)"
register_cells 'public.part: {parent: {column: proj, table: public.proj}}'
run_on_router "INSERT INTO part VALUES (1, 1), (2, 1)" || exit
start_ready_move
open_session writer "$(get_router_dsn 1)"
run_in_session writer "BEGIN; UPDATE proj SET n = 1 WHERE id = 2" >/dev/null
request_cutover
deadline=$((SECONDS + 20)) # The mover cancels a writer that is idle for a minute.
while ((SECONDS < deadline)); do
  is_control || run_on_router "DELETE FROM proj WHERE id = 1" || exit; sleep 1
  is_control || run_on_router "INSERT INTO proj(id, org) VALUES (1, 1)" || exit; sleep 1
done
echo "phase: $(get_move_field phase)"
start_time_us=${EPOCHREALTIME//[!0-9]/}
run_on_router "DELETE FROM proj WHERE id = 1" || exit
close_session writer
has_moved_or_waits() { is_waiting_for public.part || [ "$(get_move_field phase)" = moved ]; }
wait_until 120 has_moved_or_waits || exit
run_on_router "INSERT INTO proj(id, org) VALUES (1, 1)" || exit
gap_us=$((${EPOCHREALTIME//[!0-9]/} - start_time_us))
echo "the parent was absent for at most $gap_us µs"
require_phase moved 120s
((gap_us >= 5000000)) || expect_equal "children of the parent" 2 "$(run_on_router "SELECT count(*) FROM part WHERE proj = 1")"
finish_case
