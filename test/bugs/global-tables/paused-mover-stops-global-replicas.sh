#!/usr/bin/env bash
# There are two movers. The one that runs tenant 1's cutover is paused during an attempt, and the other keeps running. The application then deletes one global user and creates another,
# and tenant 3, a resident of the target, references the new one. Expected: the resident's INSERT succeeds.
# CONTROL=1 pauses the same mover before the cutover is requested.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster --cells 3 --movers 2
create_fixture
run_on_cells "CREATE TABLE users(id int PRIMARY KEY); CREATE TABLE membership(org int, user_id int REFERENCES users ON DELETE CASCADE, PRIMARY KEY (org, user_id))"
pg_dump --schema-only "$CELL_1_APP_DSN" | run_sql "$CELL_3_APP_DSN" >/dev/null || exit
run_on_target "INSERT INTO org VALUES (3)" && run_sql "$CELL_3_APP_DSN" "INSERT INTO users VALUES (1)" || exit
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'global_home: cell-3' 'tables:' \
  '  public.note: {parent: {column: proj, table: public.proj}}' '  public.users: global' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-3 --dsn "$CELL_3_DSN" &&
  cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null || exit
start_ready_move
mover=$(get_move_field mover) && mover_pid=$(get_node_pid "$mover") && [ -n "$mover_pid" ] || exit
is_control || arm_suspension "$mover" cutover/after-freeze
run_python "$(get_router_dsn 1)" "$(get_router_dsn 3)" "$CELL_3_APP_DSN" "$mover_pid" "${CONTROL:-0}" >"$work_directory/result" <<'PYTHON' || exit
import os, signal, subprocess, sys, time, psycopg
from suspension import wait_for_suspension
tenant, resident, home = (psycopg.connect(dsn, autocommit=True) for dsn in sys.argv[1:4])
mover_pid, is_control = int(sys.argv[4]), sys.argv[5] == "1"
try:
    if is_control:
        os.kill(mover_pid, signal.SIGSTOP)
    cutover = subprocess.Popen("cellshift move cutover 1 --timeout 60s".split(), stdout=subprocess.DEVNULL)
    wait_for_suspension(mover_pid)
    pause_time = time.monotonic()
    home.execute("DELETE FROM users WHERE id = 1")
    # The other mover takes over the replication within 5 s of the pause, so a wait of 5 s from here suffices.
    time.sleep(3)
    home.execute("INSERT INTO users VALUES (2)")
    tenant.execute("UPDATE proj SET n = 1 WHERE id = 1")
    print(f"tenant 1 is writable {time.monotonic() - pause_time:.1f} s after the pause", file=sys.stderr)
    for _ in range(5):
        try:
            resident.execute("INSERT INTO membership VALUES (3, 2)")
            break
        except psycopg.Error as error:
            print(error.sqlstate, error.diag.message_primary)
    print(f"the resident's INSERT ended {time.monotonic() - pause_time:.1f} s after the pause", file=sys.stderr)
finally:
    os.kill(mover_pid, signal.SIGCONT)
cutover.wait()
PYTHON
expect_equal "errors of the resident" "" "$(cat "$work_directory/result")"
finish_case
