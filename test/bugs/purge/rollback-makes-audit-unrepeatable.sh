#!/usr/bin/env bash
# Tenant 1 has moved to cell-2, and a unique value of cell-1 has interrupted its copy audit. An onward move to cell-3 is committed,
# rolled back because cell-3 restarts before the activation, and aborted. Expected: `move audit` and `move purge` audit the copy on cell-1
# again, as they do after any aborted move. CONTROL=1 aborts the onward move before its first attempt.
. "$(dirname "$0")/../lib.sh"
start_cluster --cells 3; create_fixture
run_sql "$CELL_3_APP_DSN" "$(pg_dump --schema-only "$CELL_2_APP_DSN" | grep -v '^\\')" >/dev/null || exit
wait_until() { for _ in $(seq 600); do "$@" && return; sleep 0.1; done; exit; }
has_status() { cellshift move status 1 --json | jq -e "$1" >/dev/null; }
target_port=$(grep -oE '127.0.0.1:[0-9]+' <<<"$CELL_3_DSN" | cut -d: -f2)
# The proxy replaces the first activation on cell-3 with a crash of that cell.
"$PYTHON" - "$target_port" "$work_directory" <<'END' &
import asyncio, os, pathlib, signal, sys
directory = pathlib.Path(sys.argv[2])
async def forward_bytes(reader, writer):
    try:
        while data := await reader.read(65536):
            if data.startswith(b'Q') and b'SELECT cellshift.activate(' in data[:60] and not (directory / 'crashed').exists():
                os.kill(int((directory / 'cluster/cell-3/data/postmaster.pid').read_text().split()[0]), signal.SIGQUIT); (directory / 'crashed').touch(); break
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
END
wait_until test -s "$work_directory/port"
register_cells
cellshift cell add cell-3 --dsn "${CELL_3_DSN/:$target_port/:$(<"$work_directory/port")}" >/dev/null || exit
start_ready_move
coproc reader { run_on_source; }
echo "BEGIN; SELECT 'open' FROM cellshift.check_owner('1');" >&"${reader[1]}"; read -r -t 20 _ <&"${reader[0]}" || exit
run_cutover
run_on_router "UPDATE proj SET path = 'c' WHERE id = 1" || exit
echo 'ROLLBACK; \q' >&"${reader[1]}"
wait_until has_status '.copy_audits[0].state == "interrupted"'
cellshift move start 1 --to cell-3 --cutover manual >/dev/null || exit
require_phase ready
if [ -z "${CONTROL:-}" ]; then
  cellshift move cutover 1 --no-wait >/dev/null || exit
  wait_until test -e "$work_directory/crashed"; wait_until test ! -e "$cluster_directory/cell-3/data/postmaster.pid"
  cellshift move pause 1 >/dev/null || exit
  restart_processes; wait_until has_status '.attempts[-1].rolled_back'
fi
cellshift move abort 1 --timeout 60s >/dev/null || exit
expect_equal "error of move audit" "" "$(cellshift move audit 1 --timeout 40s 2>&1 | grep -m1 '^Error')"
expect_equal "error of move purge" "" "$(cellshift move purge 1 --timeout 40s 2>&1 | grep -m1 '^Error' | sed -E 's/interrupted \(.*\),/interrupted (...),/')"
finish_case
