#!/usr/bin/env bash
# Only the final round references a reference row. A lock delays that round's write until a transaction on the target has deleted the row.
# Expected: the cutover waits for the transaction. CONTROL=1 deletes no row.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE plan(id int PRIMARY KEY); INSERT INTO plan VALUES (1); CREATE TABLE account(id int PRIMARY KEY, org int NOT NULL, plan int REFERENCES plan)"
register_cells 'public.plan: reference'
start_ready_move
open_session blocker "$CELL_2_APP_DSN"
open_session deletion "$CELL_2_APP_DSN"
arm_mover_suspension cutover/before-prepare
request_cutover
wait_until 60 is_mover_suspended || exit
# get_wait_sql CONDITION prints a statement that waits for a lock which satisfies CONDITION, and then for 50 ms.
get_wait_sql() {
  echo "DO \$\$ BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE $1) AND clock_timestamp() < now() + interval '60 s' LOOP PERFORM pg_sleep(0.005); END LOOP; PERFORM pg_sleep(0.05); END \$\$"
}
plan_id=1; is_control && plan_id=2
run_on_source "INSERT INTO account VALUES (1, 1, 1)" || exit
run_in_session blocker "BEGIN; LOCK account IN SHARE MODE"
send_to_session blocker "$(get_wait_sql "locktype = 'advisory' AND classid = 0 AND objid = 7"); COMMIT"
send_to_session deletion "BEGIN; $(get_wait_sql "relation = 'account'::regclass AND NOT granted"); DELETE FROM plan WHERE id = $plan_id; SELECT FROM pg_advisory_xact_lock(7)"
resume_mover
read_from_session deletion 90 || exit
has_cutover_settled() { [ "$(get_owner_cell)" = cell-2 ] || is_waiting_for 'open transaction on'; }
wait_until 90 has_cutover_settled || exit
is_control || expect_equal "owner while the deletion is open" cell-1 "$(get_owner_cell)"
run_in_session deletion ROLLBACK
require_phase moved
finish_case
