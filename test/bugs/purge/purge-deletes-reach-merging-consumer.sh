#!/usr/bin/env bash
# A change data capture consumer with default options merges both cells into one copy, by key. Tenant 1 inserts a project, moves, and is purged.
# Expected: the move is refused, or the merged copy still has the project. Control: the consumer skips replication origins.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
is_control || { echo 'allowed_logical_slots: []' >>"$work_directory/tenancy.yaml"; apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit; }
run_as_admin_on_cells "SELECT FROM pg_create_logical_replication_slot('warehouse', 'test_decoding')"
run_on_router "INSERT INTO proj(id, org) VALUES (50, 1)" || exit
expected_refusal='logical replication slot warehouse on cell cell-[12] receives the deletion'
start_move_or_accept_refusal
run_cutover_or_accept_refusal
options=; is_control && options=", 'only-local', 'on'"
read_changes() { run_sql "$1" "SELECT split_part(data, ': ', 2) FROM pg_logical_slot_get_changes('warehouse', NULL, NULL$options) WHERE data LIKE 'table public.proj:%id[bigint]:50%'"; }
changes=$(read_changes "$CELL_1_DSN"; read_changes "$CELL_2_DSN")
purge_output=$(cellshift move purge 1 --timeout 60s 2>&1) || { expect_match "cause of the refusal" "$expected_refusal" "$purge_output"; finish_case; }
changes+=" $(read_changes "$CELL_1_DSN")"
expect_match "changes of project 50" 'INSERT$' "$(xargs <<<"$changes")"
finish_case
