#!/usr/bin/env bash
# Tenant 2 has inserted a child before its parent, and is cancelled for the cutover of tenant 1.
# It must commit, or get 40001. CONTROL=1 inserts a child of an existing parent.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "ALTER TABLE note ALTER CONSTRAINT note_proj_fkey DEFERRABLE INITIALLY DEFERRED"
register_cells
start_ready_move --cancel-writers-after 1s
run_sql "$(get_router_dsn 2)" '\set VERBOSITY verbose' BEGIN "INSERT INTO note VALUES (1, $([ "${CONTROL:-}" = 1 ] && echo 3 || echo 9))" \
  "SELECT pg_sleep(12)" "INSERT INTO proj(id, org) VALUES (9, 2)" COMMIT >/dev/null 2>"$work_directory/errors" &
client_pid=$!
sleep 1
run_cutover
wait "$client_pid" || grep -q 40001 "$work_directory/errors" || record_failure "tenant 2 got: $(head -1 "$work_directory/errors")"
finish_case
