#!/usr/bin/env bash
# The network delays the message with which the mover exempts its copy from the referential actions of global deletions. It arrives in the cutover attempt, after the revocation.
# A user is deleted on the home during that attempt. Expected: the owner no longer has that user's membership. CONTROL=1 drops the message instead.
. "$(dirname "$0")/../lib.sh"
start_cluster --cells 3
create_fixture
run_on_cells "CREATE TABLE users(id int PRIMARY KEY); CREATE TABLE membership(org int, user_id int REFERENCES users ON DELETE CASCADE, PRIMARY KEY (org, user_id))"
pg_dump --schema-only "$CELL_1_APP_DSN" | run_sql "$CELL_3_APP_DSN" >/dev/null || exit
run_sql "$CELL_3_APP_DSN" "INSERT INTO users VALUES (1)" && target_port=$(run_on_target "SHOW port") || exit
"$PYTHON" - "$target_port" "$((${BASE_PORT:-0} ? ${BASE_PORT:-0} + 25 : 0))" "$work_directory" "${CONTROL:-0}" "$CELL_3_APP_DSN" <<'PYTHON' &
import contextlib, pathlib, socket, sys, threading, time, psycopg
listener, work_directory = socket.create_server(("127.0.0.1", int(sys.argv[2]))), pathlib.Path(sys.argv[3])
home, delayed_messages = psycopg.connect(sys.argv[5], autocommit=True), []

def copy_stream(source, destination, is_request):
    is_exemption_parsed = False
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if is_exemption_parsed and not delayed_messages:
                return delayed_messages.append((destination, data))
            is_exemption_parsed = is_request and data.startswith(b"P") and b"INSERT INTO cellshift.global_exempt_copy" in data
            if is_request and delayed_messages and b"cellshift.activate(" in data and not (work_directory / "delivered").exists():
                (work_directory / "delivered").touch()
                if sys.argv[4] != "1":
                    delayed_messages[0][0].sendall(delayed_messages[0][1])
                time.sleep(0.05)
                home.execute("DELETE FROM users WHERE id = 1")
                time.sleep(0.25)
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
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'global_home: cell-3' 'tables:' \
  '  public.note: {parent: {column: proj, table: public.proj}}' '  public.users: global' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-3 --dsn "$CELL_3_DSN" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" &&
  cellshift cell add cell-2 --dsn "${CELL_2_DSN/:$target_port/:$(cat "$work_directory/proxy_port")}"; } >/dev/null || exit
run_on_router "INSERT INTO membership VALUES (1, 1)" || exit
start_ready_move
run_cutover
[ -e "$work_directory/delivered" ] || exit
run_on_router "SELECT cellshift.wait_for_global_tables()" >/dev/null || exit
sleep 5
expect_equal "users and memberships on the owner" "0|0" "$(run_on_router "SELECT (SELECT count(*) FROM users), (SELECT count(*) FROM membership)")"
finish_case
