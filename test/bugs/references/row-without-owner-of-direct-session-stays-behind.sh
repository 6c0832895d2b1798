#!/bin/bash
# A session that names no tenant inserts an attachment with a NULL parent while the move is ready, and another during reverse replication.
# Expected: the cutover, and then the revert, wait until the tenant has attached the row.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE attachment(id bigint PRIMARY KEY, proj bigint REFERENCES proj); CREATE INDEX ON attachment(proj)"
register_cells 'public.attachment: {parent: {column: proj, table: public.proj}}'
is_owner() { [ "$(get_owner_cell)" = "$1" ]; }
# expect_wait_for_row ID NEW_OWNER
expect_wait_for_row() {
  wait_until 60 is_waiting_for "without an owner.*[(]id[)]=[(]$1[)]" || { record_failure "no wait for attachment $1"; exit; }
  run_on_router "UPDATE attachment SET proj = 1" && wait_until 90 is_owner "$2" || exit
  require_phase moved
  expect_equal "attachments on $2" "$1" "$(run_on_router "SELECT count(*) FROM attachment")"
}
start_ready_move
run_on_source "INSERT INTO attachment VALUES (1, NULL)" || exit
request_cutover
expect_wait_for_row 1 cell-2
run_on_target "INSERT INTO attachment VALUES (2, NULL)" || exit
cellshift move revert 1 --timeout 5s >/dev/null 2>&1
expect_wait_for_row 2 cell-1
finish_case
