#!/usr/bin/env bash
# For 10 s, the address in the DSN of cell-1 leads to the server of cell-2, as after a wrong DNS or proxy change or a reused IP address.
# Both servers have the same administrator password. No move runs.
# Expected: tenant 3 of cell-2 is served, at the latest when the address is correct again.
# CONTROL=1 makes the address refuse connections for those 10 s.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (30, 3)" || exit
get_port() { sed -E 's|.*:([0-9]+)/app.*|\1|' <<<"$1"; }
cell_1_port=$(get_port "$CELL_1_DSN") cell_2_port=$(get_port "$CELL_2_DSN") proxy_port=$(get_extra_port)
run_sql "$CELL_2_DSN" "ALTER ROLE postgres PASSWORD '$(sed -E 's|.*postgres:([^@]*)@.*|\1|' <<<"$CELL_1_DSN")'" || exit
CELL_2_DSN=${CELL_1_DSN/:$cell_1_port\//:$cell_2_port/} CELL_1_DSN=${CELL_1_DSN/:$cell_1_port\//:$proxy_port/}
start_proxy() { "$PYTHON" "$(dirname "$0")/../support/forward_port.py" "$proxy_port" "$1" & proxy_pid=$!; sleep 0.5; }
stop_proxy() { kill "$proxy_pid"; wait "$proxy_pid"; }
start_proxy "$cell_1_port"
trap 'stop_proxy; report_result' EXIT
register_cells
write_tenant_3() { run_sql "$(get_router_dsn 3)" "UPDATE proj SET n = n + 1 WHERE org = 3 RETURNING id"; }
write_tenant_3 >/dev/null || exit

stop_proxy
if [ -z "${CONTROL:-}" ]; then start_proxy "$cell_2_port"; sleep 10; stop_proxy; else sleep 10; fi
start_proxy "$cell_1_port"

sleep 10
wait_until 30 write_tenant_3
expect_equal "write of tenant 3 through the router" 30 "$(write_tenant_3 2>&1)"
if ((failure_count > 0)); then
  cellshift cell list
  cellshift cell add cell-2 --dsn "$CELL_2_DSN"
  run_sql "$CELL_2_DSN" "SELECT tenant, state, owner FROM cellshift.ownership WHERE tenant = '3'"
fi
finish_case
