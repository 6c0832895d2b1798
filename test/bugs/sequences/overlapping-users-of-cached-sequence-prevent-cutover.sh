#!/usr/bin/env bash
# A sequence has CACHE 1000. On the target, a resident's transactions that use it always overlap, and each lasts about 2 s.
# Expected: the cutover waits and names sequence_lock_timeout, and succeeds when that is 3 s. CONTROL=1 uses CACHE 1, with the same result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
cache_size=1000; is_control && cache_size=1
run_on_cells "CREATE TABLE event(id bigint GENERATED ALWAYS AS IDENTITY (CACHE $cache_size) PRIMARY KEY, org int NOT NULL)"
# Tenant 3 moves from cell-2 to cell-1, which was added first and so has the lower share.
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells
wait_until 60 has_result "$(get_router_dsn 3)" "INSERT INTO event(org) VALUES (3)" "" || exit
wait_until 60 has_result "$CELL_1_APP_DSN" "INSERT INTO event(org) VALUES (2)" "" || exit

open_session resident-0 "$CELL_1_APP_DSN"
open_session resident-1 "$CELL_1_APP_DSN"
begin_transaction() { [ -z "$(run_in_session "resident-$1" "BEGIN; INSERT INTO event(org) VALUES (2)")" ]; }
begin_transaction 0 || exit
# A transaction commits one second after the next one has begun.
(session_index=0
  until [ -e "$work_directory/stop" ]; do
    begin_transaction $((1 - session_index)) & # A grant blocks it until the other transaction has ended.
    sleep 1
    [ -z "$(run_in_session "resident-$session_index" COMMIT)" ] && wait $! || exit
    session_index=$((1 - session_index))
  done) &
resident_pid=$!
{ cellshift move start 3 --to cell-1 --cutover manual && cellshift move wait 3 --phase ready --timeout 60s; } >/dev/null || exit
cellshift move cutover 3 --timeout 60s >/dev/null 2>&1 &
cutover_pid=$!
is_waiting() { [[ $(get_move_field waiting_for 3) == *public.event_id_seq*sequence_lock_timeout* ]]; }
wait_until 30 is_waiting || record_failure "reason of the wait: $(get_move_field waiting_for 3)"
echo 'sequence_lock_timeout: 3s' >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
wait "$cutover_pid"
phase=$(get_move_field phase 3) || exit
echo "waiting for: $(get_move_field waiting_for 3)"
touch "$work_directory/stop"; wait "$resident_pid" || exit
expect_equal "phase while the transactions overlap" moved "$phase"
finish_case
