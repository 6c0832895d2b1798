#!/usr/bin/env bash
# There are two movers. The one that runs tenant 1's cutover is paused during an attempt, and the other keeps running. The application then deletes one global user and creates another,
# and tenant 3, a resident of the target, references the new one. Expected: the resident's INSERT succeeds.
# CONTROL=1 pauses the same mover before the cutover is requested.
. "$(dirname "$0")/../lib.sh"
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
mover_pid=$(grep -oE '[0-9]+' "$cluster_directory/$(get_move_field mover).pid" | head -1) && [ -n "$mover_pid" ] || exit
"$PYTHON" - "$CELL_1_DSN" "$(get_router_dsn 1)" "$(get_router_dsn 3)" "$CELL_3_APP_DSN" "$mover_pid" "${CONTROL:-0}" >"$work_directory/result" <<'PYTHON' || exit
import os, signal, subprocess, sys, time, psycopg
source, tenant, resident, home = (psycopg.connect(dsn, autocommit=True) for dsn in sys.argv[1:5])
mover_pid, is_control = int(sys.argv[5]), sys.argv[6] == "1"
# The freeze waits 100 ms for this locking read, which is enough to observe the attempt.
tenant.execute("BEGIN"), tenant.execute("SELECT FROM proj WHERE id = 1 FOR UPDATE")
try:
    if is_control:
        os.kill(mover_pid, signal.SIGSTOP)
    cutover = subprocess.Popen("cellshift move cutover 1 --timeout 60s".split(), stdout=subprocess.DEVNULL)
    while not is_control and not source.execute("SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 1129533516 AND NOT granted)").fetchone()[0]:
        if cutover.poll() is not None:
            sys.exit("the attempt was not observed")
    os.kill(mover_pid, signal.SIGSTOP)
    pause_time = time.monotonic()
    tenant.execute("ROLLBACK")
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
