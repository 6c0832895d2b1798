#!/usr/bin/env bash
# Tenant 1 has moved to cell-2. Its return to cell-1 is committed, rolled back because cell-1 restarts before the activation, and aborted.
# Cell-1 is then restored from files that have the tenant's sign-up, but not yet its registration.
# Expected: cell-1 is sealed for the tenant, which cell-2 keeps serving. CONTROL=1 aborts the return before its first attempt.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture
run_on_source "DELETE FROM proj WHERE org = 1; DELETE FROM org WHERE id = 1" || exit
cell_port=$(grep -oE '127.0.0.1:[0-9]+' <<<"$CELL_1_DSN" | cut -d: -f2)
# The proxy replaces the first activation on cell-1 with a crash of that cell.
"$PYTHON" - "$cell_port" "$work_directory" <<'PYTHON' &
import asyncio, os, pathlib, signal, sys
directory = pathlib.Path(sys.argv[2])
async def forward_bytes(reader, writer):
    try:
        while data := await reader.read(65536):
            if data.startswith(b'Q') and b'SELECT cellshift.activate(' in data[:60] and not (directory / 'crashed').exists():
                os.kill(int((directory / 'cluster/cell-1/data/postmaster.pid').read_text().split()[0]), signal.SIGQUIT); (directory / 'crashed').touch(); break
            writer.write(data); await writer.drain()
    except OSError: pass
    writer.close()
async def serve_connection(client_reader, client_writer):
    try: server_reader, server_writer = await asyncio.open_connection('127.0.0.1', int(sys.argv[1]))
    except OSError: return client_writer.close()
    await asyncio.gather(forward_bytes(client_reader, server_writer), forward_bytes(server_reader, client_writer))
async def run_proxy():
    server = await asyncio.start_server(serve_connection, '127.0.0.1', 0); (directory / 'port').write_text(str(server.sockets[0].getsockname()[1]))
    while not (directory / 'stop').exists(): await asyncio.sleep(0.05)
    os._exit(0)
asyncio.run(run_proxy())
PYTHON
wait_until 20 test -s "$work_directory/port" || exit
CELL_1_DSN=${CELL_1_DSN/:$cell_port/:$(<"$work_directory/port")} register_cells
stop_node controller-1 TERM
run_on_source "INSERT INTO org VALUES (1); INSERT INTO proj(id, org, path) VALUES (1, 1, 'a')" || exit
stop_node cell-1 INT; cp -a "$cluster_directory/cell-1/data" "$work_directory/backup" || exit
restart_processes
wait_until 30 has_result "$(get_router_dsn 1)" "SELECT n FROM proj WHERE id = 1" 0 || exit
start_ready_move; run_cutover
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit
cellshift move purge 1 --timeout 60s >/dev/null && cellshift move start 1 --to cell-1 --cutover manual >/dev/null || exit
require_phase ready
is_rolled_back() { cellshift move status 1 --json | jq -e '.attempts[-1].rolled_back' >/dev/null; }
if ! is_control; then
  cellshift move cutover 1 --no-wait >/dev/null || exit
  wait_until 60 test -e "$work_directory/crashed" && wait_until 30 test ! -e "$cluster_directory/cell-1/data/postmaster.pid" && cellshift move pause 1 >/dev/null || exit
  restart_processes; wait_until 60 is_rolled_back || exit
fi
cellshift move abort 1 --timeout 60s >/dev/null || exit
stop_node cell-1 INT; rm -rf "$cluster_directory/cell-1/data"; mv "$work_directory/backup" "$cluster_directory/cell-1/data"
restart_processes
wait_until 30 has_result "$CELL_1_APP_DSN" "UPDATE proj SET n = 1 WHERE id = 3" "" || exit
expect_equal "rows that a stale client has updated on cell-1" "" "$(run_on_source "UPDATE proj SET n = 100 WHERE id = 1 RETURNING id" 2>/dev/null)"
wait_until 15 has_result "$CELL_1_DSN" "SELECT state FROM cellshift.ownership WHERE tenant = '1'" sealed
echo "state on cell-1: $(run_sql "$CELL_1_DSN" "SELECT state FROM cellshift.ownership WHERE tenant = '1'")"
expect_equal "routed read" 7 "$(run_on_router "SELECT n FROM proj WHERE id = 1" 2>&1)"
finish_case
