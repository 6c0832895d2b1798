#!/usr/bin/env bash
# cell-1 is restored from a dump of release 54ffe4b, and a lock delays the upgrade of its schema. A current router reaches it meanwhile.
# Expected: each read succeeds, or gets a retryable error. psql prints no SQLSTATE for a failed login.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/earlier_release.bash"
use_release 54ffe4b
start_cluster; create_fixture; register_cells
pg_dump "$CELL_1_DSN" >"$work_directory/dump.sql" || exit
for process_name in controller-1 mover-1 router-1; do upgrade_process "$process_name"; done
wait_until 60 has_current_fence "$CELL_1_DSN" || exit
kill_process controller-1
run_sql "${CELL_1_DSN/\/app\?//postgres?}" "DROP DATABASE app WITH (FORCE)" "CREATE DATABASE app OWNER app TEMPLATE template0" || exit
run_sql "$CELL_1_DSN" <"$work_directory/dump.sql" >/dev/null 2>&1 || exit
open_session installation "$CELL_1_DSN"
run_in_session installation "SELECT pg_advisory_lock(hashtextextended('cellshift installation', 4))" >/dev/null || exit
restart_processes
for _ in 1 2 3 4; do
  result=$(try_sql "$(get_router_dsn 1)" "SELECT count(*) FROM proj WHERE org = 1" | head -1)
  if [[ $result =~ ^[0-9]+$ ]]; then expect_equal "row count" 2 "$result"; else expect_match "result of a read" '57P03|40001|was unavailable for' "$result"; fi
done
finish_case
