#!/usr/bin/env bash
# A mover is paused during an abort, and the network delays its last statement. The other mover finishes the abort, and the move is started again.
# At `ready`, the target reloads a reference row, whose cascade deletes a row of the copy. The delayed statement then arrives.
# Expected: it has no effect, the copy is repaired, and the new owner has every row. CONTROL=1 never delivers the statement.
. "$(dirname "$0")/../lib.sh"
start_cluster --movers 2; create_fixture
run_on_cells "CREATE TABLE feature(id int PRIMARY KEY); INSERT INTO feature VALUES (7);
  CREATE TABLE subscription(id int PRIMARY KEY, org int NOT NULL, feature int NOT NULL REFERENCES feature ON DELETE CASCADE)"
run_on_source "INSERT INTO subscription VALUES (1, 1, 7)" || exit
wait_for_file() { for _ in $(seq 600); do [ -s "$work_directory/$1" ] && return; sleep 0.05; done; exit; }
target_port=$(grep -oE '127.0.0.1:[0-9]+' <<<"$CELL_2_DSN" | cut -d: -f2)
"$PYTHON" - "$target_port" "$work_directory" <<'END' &
import asyncio, os, pathlib, sys
directory = pathlib.Path(sys.argv[2])
async def wait_for_file(name):
    while not (directory / name).exists(): await asyncio.sleep(0.02)
async def forward_bytes(reader, writer, state, is_request):
    try:
        while data := await reader.read(65536):
            if is_request and (directory / 'arm').exists() and b'DELETE FROM cellshift.cascaded_change' in data: os.unlink(directory / 'arm'); state['step'] = 'parsed'
            elif is_request and state.get('step') == 'parsed':  # Bind and Execute follow the Parse.
                (directory / 'held').write_text('1'); await wait_for_file('release'); state['step'] = 'released'
            elif not is_request and state.get('step') == 'released': (directory / 'delivered').write_text('1')
            writer.write(data); await writer.drain()
    except OSError: pass
    writer.write_eof() if is_request and state.get('step') else writer.close()
async def serve_connection(client_reader, client_writer):
    server_reader, server_writer = await asyncio.open_connection('127.0.0.1', int(sys.argv[1])); state = {}
    await asyncio.gather(forward_bytes(client_reader, server_writer, state, True), forward_bytes(server_reader, client_writer, state, False))
async def run_proxy():
    server = await asyncio.start_server(serve_connection, '127.0.0.1', 0); (directory / 'port').write_text(str(server.sockets[0].getsockname()[1]))
    await wait_for_file('stop'); os._exit(0)
asyncio.run(run_proxy())
END
wait_for_file port
CELL_2_DSN=${CELL_2_DSN/:$target_port/:$(<"$work_directory/port")} register_cells 'public.feature: reference'
start_ready_move
touch "$work_directory/arm"; cellshift move abort 1 --timeout 100ms >/dev/null 2>&1
wait_for_file held
mover_pid=$(grep -oE -m1 '^[0-9]+' "$cluster_directory/$(get_move_field mover | grep -oE 'mover-[12]').pid") && kill -STOP "$mover_pid" || exit
cellshift move abort 1 --timeout 60s >/dev/null; abort_status=$?
kill -KILL "$mover_pid"; ((abort_status == 0)) || exit
start_ready_move
run_on_target "BEGIN; DELETE FROM feature; INSERT INTO feature VALUES (7); COMMIT" || exit
[ -n "${CONTROL:-}" ] || { touch "$work_directory/release"; wait_for_file delivered; }
run_cutover
expect_equal "subscriptions of tenant 1 on its owner" 1 "$(run_on_router "SELECT count(*) FROM subscription WHERE org = 1")"
finish_case
