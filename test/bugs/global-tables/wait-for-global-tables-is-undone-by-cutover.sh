#!/usr/bin/env bash
# A tenant moves between two replicas of a global table. Just before the freeze, while the mover is suspended, a client updates a global row on the home, and calls cellshift.wait_for_global_tables() as its tenant.
# Row locks make the source's replica lag by 1 s, and the target's by 3 s. When the call has returned, the client reads the row on the same connection.
# Expected: it reads its own update, or a statement fails with 40001. CONTROL=1 omits the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster --cells 3
create_fixture
run_on_cells "CREATE TABLE users(id int PRIMARY KEY, version int NOT NULL DEFAULT 0)"
pg_dump --schema-only "$CELL_1_APP_DSN" | run_sql "$CELL_3_APP_DSN" >/dev/null || exit
run_sql "$CELL_3_APP_DSN" "INSERT INTO users VALUES (1)" || exit
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'global_home: cell-3' 'tables:' \
  '  public.note: {parent: {column: proj, table: public.proj}}' '  public.users: global' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-3 --dsn "$CELL_3_DSN" &&
  cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null || exit
start_ready_move
is_control || arm_mover_suspension cutover/before-freeze
run_python "$CELL_2_APP_DSN" "$CELL_3_APP_DSN" "$(get_router_dsn 1)" "$(get_node_pid mover-1)" "${CONTROL:-0}" >"$work_directory/result" <<'PYTHON' || exit
import os, signal, subprocess, sys, threading, psycopg
from suspension import wait_for_suspension
target, home, client, locking_client = (psycopg.connect(dsn, autocommit=True) for dsn in sys.argv[1:4] + sys.argv[3:4])
mover_pid, is_control = int(sys.argv[4]), sys.argv[5] == "1"
for connection in locking_client, target:
    connection.execute("BEGIN"), connection.execute("SELECT FROM users WHERE id = 1 FOR SHARE")
client.execute("SELECT cellshift.wait_for_global_tables()")
cutover = subprocess.Popen(["true"] if is_control else "cellshift move cutover 1 --timeout 60s".split(), stdout=subprocess.DEVNULL)
if not is_control:
    wait_for_suspension(mover_pid)
home.execute("UPDATE users SET version = 1 WHERE id = 1")
threading.Timer(0.1, os.kill, [mover_pid, signal.SIGCONT]).start()
for delay_seconds, connection in (1, locking_client), (3, target):
    threading.Timer(delay_seconds, connection.execute, ["ROLLBACK"]).start()
try:
    client.execute("SELECT cellshift.wait_for_global_tables()")
    print(client.execute("SELECT version FROM users WHERE id = 1").fetchone()[0])
except psycopg.errors.SerializationFailure:
    print("40001")
cutover.wait()
PYTHON
result=$(cat "$work_directory/result")
[ "$result" = 40001 ] || expect_equal "version after wait_for_global_tables" 1 "$result"
finish_case
