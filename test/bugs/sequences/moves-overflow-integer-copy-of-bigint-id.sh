#!/usr/bin/env bash
# event.subject_id is an integer column that holds IDs of the bigint table item. Tenant 1 moves back and forth; almost no ID is used.
# Expected: a move is refused or waits for a declaration before the IDs pass 2^31, so tenant 2, which never moves, can still store a new ID in event.subject_id.
# CONTROL=1 leaves out the moves.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE item(id bigserial PRIMARY KEY, org int NOT NULL); CREATE TABLE event(org int NOT NULL, subject_id int NOT NULL, PRIMARY KEY (org, subject_id))"
run_on_source "SELECT setval('item_id_seq', 1984700000)" "INSERT INTO item(org) VALUES (1), (2)" "INSERT INTO event SELECT org, id FROM item" >/dev/null || exit
register_cells
needs_declaration() { get_move_field waiting_for >>"$work_directory/output"; get_move_field error >>"$work_directory/output"; grep -q unordered_sequences "$work_directory/output"; }
has_move_settled() { needs_declaration || [ "$(get_move_field phase)" = moved ]; }
for ((move_index = 1; move_index <= (${CONTROL:-0} ? 0 : 10); move_index++)); do
  cellshift move start 1 --to "cell-$((move_index % 2 + 1))" >"$work_directory/output" 2>&1 || break
  wait_until 60 has_move_settled || exit
  needs_declaration && break
  echo "positions after move $move_index: $(run_on_cells "SELECT last_value FROM item_id_seq" | xargs)"
done
is_control || expect_match "refusal" "unordered_sequences" "$(cat "$work_directory/output")"
expect_equal "error of tenant 2's insert" "" \
  "$(run_sql "$(get_router_dsn 2)" "WITH created AS (INSERT INTO item(org) VALUES (2) RETURNING org, id) INSERT INTO event TABLE created" 2>&1)"
finish_case
