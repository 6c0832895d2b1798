#!/bin/bash
# The only mover is suspended while it applies a change of a user's unique address to a replica.
# Expected: tenants keep working with the rows that their cell has. CONTROL=1 kills the mover at that moment instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", UNIQUE (email)"
register_global_cells
run_on_home "INSERT INTO users SELECT id, id FROM generate_series(1, 50000) id" && wait_for_replica || exit
mover_pid=$(head -1 "$cluster_directory/mover-1.pid" | grep -oE '[0-9]+' | head -1)
trap 'kill -CONT $mover_pid 2>/dev/null; report_result' EXIT

run_on_home "UPDATE users SET email = email || '@example.com'" || exit
is_user_locked() { ! run_on_target "SELECT FROM users WHERE id = 1 FOR KEY SHARE NOWAIT" >/dev/null 2>&1; }
deadline=$((SECONDS + 10)); until is_user_locked; do ((SECONDS < deadline)) || exit; done
signal=STOP; [ "${CONTROL:-0}" = 1 ] && signal=KILL
kill -$signal "$mover_pid"
expect_equal "a reference to an existing user" "" "$(run_as_tenant 3 "SET statement_timeout = '60s'" "INSERT INTO member VALUES (1, 3, 1)" 2>&1 | head -1)"
finish_case
