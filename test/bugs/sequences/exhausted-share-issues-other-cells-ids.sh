#!/usr/bin/env bash
# The controller is down, and tenant 1 draws more IDs of a smallint sequence than its cell's share has. A resident of cell-2 has drawn one too.
# Expected: the inserts fail, or no ID exists on both cells. Control: the tenant draws 10 IDs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id smallserial PRIMARY KEY, org int NOT NULL)"
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells
run_on_router "SELECT FROM org" && run_on_target "INSERT INTO ticket(org) VALUES (3)" || exit
resident_id=$(run_on_target "SELECT id FROM ticket")
stop_node controller-1 KILL
id_count=5000; is_control && id_count=10
try_sql "$(get_router_dsn 1)" "INSERT INTO ticket(org) SELECT 1 FROM generate_series(1, $id_count)"
expect_equal "rows on cell-1 with the resident's ID: $resident_id" 0 "$(run_on_source "SELECT count(*) FROM ticket WHERE id = $resident_id")"
restart_processes
wait_until 60 run_on_router "INSERT INTO ticket(org) VALUES (1)" 2>/dev/null || record_failure "insert after the controller's return"
finish_case
