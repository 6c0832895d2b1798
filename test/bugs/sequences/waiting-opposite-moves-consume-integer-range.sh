#!/usr/bin/env bash
# Two tenants exchange cells. On each cell a resident's open transaction has used a sequence with CACHE, so both cutovers wait for up to 3 minutes.
# Expected: an unrelated integer sequence, which issues no ID, advances by at most four shares of 1/256 of its range. CONTROL=1 omits the transactions.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE event(id bigint GENERATED ALWAYS AS IDENTITY (CACHE 20) PRIMARY KEY, org int NOT NULL);
  CREATE TABLE label(id serial PRIMARY KEY, org int NOT NULL)"
run_on_target "INSERT INTO org VALUES (3), (4)" || exit
register_cells 2>/dev/null
start_ready_move
{ cellshift move start 3 --to cell-1 --cutover manual && cellshift move wait 3 --phase ready --timeout 60s; } >/dev/null 2>&1 || exit
open_session first "$CELL_1_APP_DSN"
open_session second "$CELL_2_APP_DSN"
if ! is_control; then
  run_in_session first "BEGIN; INSERT INTO event(org) VALUES (2)"
  run_in_session second "BEGIN; INSERT INTO event(org) VALUES (4)"
fi
initial_position=$(run_on_target "SELECT last_value FROM label_id_seq") || exit
request_lasting_cutover 3 4s >/dev/null 2>&1
request_lasting_cutover 1 4s >/dev/null 2>&1
wait_until 180 has_result "$CELL_2_DSN" "SELECT last_value - $initial_position > 4 * 2 ^ 23 FROM label_id_seq" t
get_move_field waiting_for 1; get_move_field waiting_for 3
consumed_count=$(($(run_on_target "SELECT last_value FROM label_id_seq") - initial_position))
echo "consumed values: $consumed_count"
((consumed_count <= 4 * 2 ** 23)) || record_failure "consumed values: expected at most $((4 * 2 ** 23)), got $consumed_count"
finish_case
