#!/usr/bin/env bash
# A consumer creates its slot on the old cell after the cutover. Expected: the purge deletes nothing until the slot is declared.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture; register_cells
echo 'allowed_logical_slots: []' >>"$work_directory/tenancy.yaml"; apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
start_ready_move; run_cutover
run_sql "$CELL_1_DSN" "SELECT FROM pg_create_logical_replication_slot('warehouse', 'test_decoding')" || exit
cellshift move purge 1 --timeout 1s >/dev/null 2>&1
has_purge_result() { [[ $(get_move_field phase)$(get_move_field waiting_for) =~ ^done|slot\ warehouse ]]; }
wait_until 60 has_purge_result || record_failure "the purge names no slot"
expect_equal "deletions in the slot" 0 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM pg_logical_slot_peek_changes('warehouse', NULL, NULL) WHERE data LIKE 'table public.%DELETE%'")"
sed -i 's/^allowed_logical_slots: .*/allowed_logical_slots: [ware*]/' "$work_directory/tenancy.yaml"; apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
require_phase done
finish_case
