#!/bin/bash
# An asynchronous failover of the home loses user 5, whom a tenant on the replica references, and the home gives that key to
# another user. `cell list` asks to give one of the two another key. The home refuses a change of a key, so the operator inserts
# its user with the key 6 and deletes 5. Expected: the home regains the replica's user 5, and the tenant keeps its rows.
# CONTROL=1 gives the home's new user the key 6 from the start.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster --standbys 1 --replication async
create_global_fixture
register_global_cells
sleep 2
sender_pid=$(run_sql "$CELL_1_DSN" "SELECT pid FROM pg_stat_replication") && kill -STOP "$sender_pid" || exit
run_on_home "INSERT INTO users VALUES (5, 'carol@example.com')" && run_as_tenant 3 "INSERT INTO member SELECT id, 3, 5 FROM generate_series(101, 200) id"
status=$?
stop_mover
kill -QUIT "$(ps -o ppid= -p "$sender_pid" | tr -d ' ')"; kill -KILL "$sender_pid"
((status == 0)) && cellshift local promote cell-1 --dir "$cluster_directory" >/dev/null || exit
[ "$(run_on_source "SELECT count(*) FROM users")" = 0 ] || exit
key=5; [ "${CONTROL:-0}" = 1 ] && key=6
run_on_source "INSERT INTO users VALUES ($key, 'dave@example.com')" || exit
restart_processes

if ! wait_for_replica 10; then
  cellshift cell list | grep -o 'conflict: .*' || exit
  run_on_source "UPDATE users SET id = 6 WHERE id = 5" ||
    run_on_source "INSERT INTO users SELECT 6, email FROM users WHERE id = 5; DELETE FROM users WHERE id = 5"
  wait_for_replica 20
fi
expect_equal "user 5 on cell-2" carol@example.com "$(run_on_target "SELECT email FROM users WHERE id = 5")"
expect_equal "rows of tenant 3" 100 "$(run_as_tenant 3 "SELECT count(*) FROM member WHERE org = 3")"
finish_case
