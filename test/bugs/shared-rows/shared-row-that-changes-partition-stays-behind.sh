#!/usr/bin/env bash
# Tenant 1 creates a row of a partitioned shared table. Before the move, a job without a tenant changes its key, and so its partition.
# Expected: the move is refused, or the tenant reads the row after the cutover. CONTROL=1 changes the key within the partition.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE upload(id int, state text, PRIMARY KEY (id, state)) PARTITION BY LIST (state);
  CREATE TABLE upload_open PARTITION OF upload FOR VALUES IN ('new', 'queued'); CREATE TABLE upload_closed PARTITION OF upload DEFAULT;
  CREATE TABLE file(id int PRIMARY KEY, org int NOT NULL, upload int, state text, FOREIGN KEY (upload, state) REFERENCES upload)"
register_cells 'public.upload: shared'
run_on_router "INSERT INTO upload VALUES (1, 'new')" || exit
state=scanned; [ "${CONTROL:-0}" = 1 ] && state=queued
run_on_source "UPDATE upload SET state = '$state'" || exit
expected_refusal='shared table public.upload has rows that nothing references and that no known tenant has created'
start_move_or_accept_refusal
run_cutover_or_accept_refusal
expect_equal "state of the upload after the cutover" "$state" "$(run_on_router "SELECT state FROM upload")"
finish_case
