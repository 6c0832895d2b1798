#!/usr/bin/env bash
# The network delays the message with which attempt 1 sets the tenant's sequence on the target. That attempt times out, and the tenant takes more numbers on the source.
# The message arrives during attempt 2, after its own setval and before the activation. Expected: no number is issued twice. CONTROL=1 drops the message instead.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE invoice(id bigserial PRIMARY KEY, org int NOT NULL, number bigint NOT NULL)"
run_on_source "CREATE SEQUENCE invoice_number_1" || exit
target_port=$(run_on_target "SHOW port") || exit
"$PYTHON" - "$target_port" "$((${BASE_PORT:-0} ? ${BASE_PORT:-0} + 25 : 0))" "$work_directory" "${CONTROL:-0}" <<'PYTHON' &
import contextlib, os, pathlib, socket, sys, threading, time
listener, work_directory = socket.create_server(("127.0.0.1", int(sys.argv[2]))), pathlib.Path(sys.argv[3])
setval_messages = []

def copy_stream(source, destination, is_request):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            is_setval = is_request and b"save_sequence_position('(1,public.invoice_number_1," in data
            if is_setval:
                setval_messages.append((destination, data))
                if len(setval_messages) == 1:
                    return
            elif is_request and len(setval_messages) == 2 and b"cellshift.activate(" in data and not (work_directory / "delivered").exists():
                (work_directory / "delivered").touch()
                if sys.argv[4] != "1":
                    setval_messages[0][0].sendall(setval_messages[0][1])
                time.sleep(0.1)
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)

def accept_connections():
    while True:
        client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", int(sys.argv[1])))
        for arguments in (client, server, True), (server, client, False):
            arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=copy_stream, args=arguments, daemon=True).start()

threading.Thread(target=accept_connections, daemon=True).start()
(work_directory / "proxy_port").write_text(str(listener.getsockname()[1]))
while not (work_directory / "stop").exists():
    time.sleep(0.05)
PYTHON
proxy_pid=$!
until [ -s "$work_directory/proxy_port" ]; do kill -0 "$proxy_pid" || exit; sleep 0.1; done
CELL_2_DSN=${CELL_2_DSN/:$target_port/:$(cat "$work_directory/proxy_port")}
register_cells
printf '%s\n' 'sequences:' '  public.invoice_number_{tenant}: tenant' >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
start_ready_move
insert_invoice() { run_on_router "INSERT INTO invoice(org, number) VALUES (1, nextval('invoice_number_1'))"; }
insert_invoice || exit
cellshift move cutover 1 --timeout 60s >/dev/null &
cutover_pid=$!
while kill -0 "$cutover_pid" 2>/dev/null; do insert_invoice; done
wait "$cutover_pid" && [ -e "$work_directory/delivered" ] || exit
for _ in 1 2 3; do insert_invoice || exit; done
echo "numbers: $(run_on_router "SELECT string_agg(number::text, ' ' ORDER BY id) FROM invoice")"
expect_equal "numbers that were issued twice" 0 "$(run_on_router "SELECT count(*) - count(DISTINCT number) FROM invoice")"
finish_case
