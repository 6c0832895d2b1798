#!/usr/bin/env bash
# After a remap, the tenant upserts its row under the ID that it read before the cutover.
# The write must be refused or change that row, and the revert must work. CONTROL=1 uses the new ID.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE item(id bigserial PRIMARY KEY, org int NOT NULL, title text)"
run_on_source "INSERT INTO item(org, title) VALUES (1, 'a'), (1, 'b')" || exit
run_on_target "INSERT INTO org VALUES (3); INSERT INTO item(org, title) VALUES (3, 'resident')" || exit
register_cells 'public.item: {column: org, remap: true}'
start_ready_move --on-collision remap
item_id=$(run_on_router "SELECT id FROM item WHERE org = 1 AND title = 'b'")
run_cutover
[ "${CONTROL:-}" = 1 ] && item_id=$(run_on_router "SELECT id FROM item WHERE org = 1 AND title = 'b'")
run_on_router "INSERT INTO item VALUES ($item_id, 1, 'edited') ON CONFLICT (id) DO UPDATE SET title = excluded.title"
expect_equal "row count" 2 "$(run_on_router "SELECT count(*) FROM item WHERE org = 1")"
sleep 3
cellshift move revert 1 --timeout 30s >/dev/null
expect_equal "exit status of the revert" 0 $?
finish_case
