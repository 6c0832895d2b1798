#!/bin/bash
# A migration drops a column that an entry under `references` names, and the controller restarts before the tenancy file is updated. No move runs.
# Expected: a new root row is registered and routed, as it is before the restart. CONTROL=1 omits the restart.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "ALTER TABLE proj ADD COLUMN stripe_id text"
register_cells
printf '%s\n' 'references:' '  - {from: public.proj, column: stripe_id, to: none}' >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit

run_on_cells "ALTER TABLE proj DROP COLUMN stripe_id"
if [ "${CONTROL:-0}" != 1 ]; then
  kill -KILL "$(grep -oE '[0-9]+' "$cluster_directory/controller-1.pid" | head -1)" || exit
  sleep 1
  restart_processes
fi
sleep 3
run_on_source "INSERT INTO org VALUES (9)" || exit
sleep 15
expect_equal "read of the new tenant" 9 "$(run_sql "$(get_router_dsn 9)" "SELECT id FROM org WHERE id = 9" 2>&1)"
run_on_target "INSERT INTO org VALUES (9)" 2>/dev/null && record_failure "the other cell accepts the same key 15 s later"
cellshift tenant create 10 --cell cell-1 || record_failure "tenant create has failed"
finish_case
