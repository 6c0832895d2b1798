#!/usr/bin/env bash
# The controller loses one connection to the new database of an isolating move, while it reads that schema.
# Expected: it retries, and the move finishes. CONTROL=1 closes no connection.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
address=${CELL_2_DSN#*@}; address=${address%%/*}; proxy_port=$(get_free_port 30)
"$PYTHON" - "$proxy_port" "${address#*:}" "${CONTROL:-0}" "$work_directory/stop" <<'PYTHON' &
import asyncio, os, sys
remaining_count = 1 - int(sys.argv[3])

async def copy_stream(reader, writer, is_request):
    global remaining_count
    is_isolated = False
    try:
        while data := await reader.read(65536):
            is_isolated |= is_request and b"database\0app_tenant_1\0" in data
            if is_isolated and remaining_count and b"classified_table" in data:
                remaining_count -= 1
                break
            writer.write(data)
    except OSError:
        pass
    writer.close()

async def relay_connection(client_reader, client_writer):
    try:
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
    except OSError:
        return client_writer.close()
    await asyncio.gather(copy_stream(client_reader, server_writer, True), copy_stream(server_reader, client_writer, False))

async def run_proxy():
    await asyncio.start_server(relay_connection, "127.0.0.1", int(sys.argv[1]))
    while not os.path.exists(sys.argv[4]):
        await asyncio.sleep(0.2)
    os._exit(0)

asyncio.run(run_proxy())
PYTHON
CELL_2_DSN=${CELL_2_DSN/$address/127.0.0.1:$proxy_port}
wait_until 30 has_result "$CELL_2_DSN" "SELECT 1" 1 || exit
register_cells
cellshift move start 1 --to cell-2 --on-collision isolate --wait --timeout 90s >/dev/null 2>&1
expect_equal "phase and error of the move" "moved " "$(get_move_field phase) $(get_move_field error)"
finish_case
