#!/usr/bin/env bash
# The source has a standby with recovery_min_apply_delay. After the cutover, a client updates a row through the router, and reads it on that standby with check_owner.
# Expected: the cutover waits until the standby has received the seal, and check_owner refuses or the read is current. Control: no delay.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/replication_proxy.bash"
start_cluster --standbys 1 --replication async
create_fixture
register_cells
standby_dsn=$(get_server_dsn "$CELL_1_APP_DSN" 2)
sleep 3
is_control || run_sql "$(get_server_dsn "$CELL_1_DSN" 2)" "ALTER SYSTEM SET recovery_min_apply_delay = '10min'" "SELECT FROM pg_reload_conf()" || exit
start_move_or_accept_refusal
run_cutover_or_accept_refusal
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
expect_match "guarded read on the old cell's standby" '^(1|ERROR:  40001)$' "$(try_sql "$standby_dsn" "SELECT n FROM cellshift.check_owner('1'), proj WHERE id = 1")"
# Without a receiver, the standby can replay only the WAL that it already has.
run_sql "$(get_server_dsn "$CELL_1_DSN" 2)" "ALTER SYSTEM SET primary_conninfo = ''" "ALTER SYSTEM SET recovery_min_apply_delay = 0" "SELECT FROM pg_reload_conf()" || exit
wait_until 30 has_standby_seal 2 || record_failure "the standby has not received the seal"
finish_case
