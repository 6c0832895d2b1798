#!/usr/bin/env bash
# A replica has replicated for 25 s. The operator changes one of its global rows as documented, which causes a conflict, and removes the cause at once.
# Expected: the replica continues soon after its cause is removed. CONTROL=1 omits the 25 s.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_source "INSERT INTO users VALUES (1, 'a@example.com')" || exit
register_global_cells
wait_for_replica || exit
[ -n "${CONTROL:-}" ] || sleep 25
as_operator="SET cellshift.mover = on; SET session_replication_role = replica"
run_sql "$CELL_2_DSN" "$as_operator" "BEGIN; INSERT INTO users VALUES (5, 'b@example.com'); INSERT INTO member VALUES (5, 3, 5); COMMIT" || exit
wait_until 120 has_result "$CELL_2_DSN" "SELECT error ~ 'conflict' FROM cellshift.global_state" t || exit
run_sql "$CELL_2_DSN" "$as_operator" "DELETE FROM member WHERE id = 5" "DELETE FROM users WHERE id = 5" || exit
expect_equal "the replica is current within 75 s of the remedy" yes "$(wait_for_replica 75 && echo yes || echo no)"
finish_case
