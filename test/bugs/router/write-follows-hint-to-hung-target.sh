#!/usr/bin/env bash
# The target hangs for 25 s from a moment at which the source is sealed and the attempt is undecided. The attempt is aborted, and the source serves the tenant again.
# Expected: each routed write succeeds or fails with 40001, within 5 s (the check allows 7 s). CONTROL=1 makes the target hang during the freeze, before the seal.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster
create_fixture
run_on_source "CREATE SEQUENCE invoice_number_1" || exit
register_cells
printf '%s\n' 'sequences:' '  public.invoice_number_{tenant}: tenant' >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
start_ready_move
if is_control; then arm_mover_suspension cutover/after-freeze; else arm_mover_suspension cutover/after-seal; fi
run_python "$CELL_1_DSN" "$CELL_2_DSN" "$(get_router_dsn 1)" "$(get_node_pid mover-1)" >"$work_directory/result" <<'PYTHON' || exit
import contextlib, os, signal, subprocess, sys, threading, time, psycopg
from suspension import wait_for_suspension
source, target = (psycopg.connect(dsn, autocommit=True) for dsn in sys.argv[1:3])
mover_pid = int(sys.argv[4])
is_stopping = threading.Event()

def run_writer():
    connection = psycopg.connect(sys.argv[3], autocommit=True)
    while not is_stopping.wait(0.02) and not connection.closed:
        start_time, outcome = time.monotonic(), "success"
        try:
            connection.execute("UPDATE proj SET n = n + 1 WHERE id = 1")
        except psycopg.Error as error:
            outcome = error.sqlstate or str(error).splitlines()[0]
        if (duration := time.monotonic() - start_time) > 7 or outcome not in ("success", "40001"):
            os.write(1, f"{outcome} after {duration:.1f} s\n".encode())

def signal_target(signal_number):
    for pid in target_pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)

writers = [threading.Thread(target=run_writer, daemon=True) for _ in range(4)]
for writer in writers: writer.start()
time.sleep(3)
target_pids = [int(target.execute("SELECT pg_read_file('postmaster.pid')").fetchone()[0].split()[0])]
cutover = subprocess.Popen("cellshift move cutover 1 --timeout 30s".split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
wait_for_suspension(mover_pid)
target_pids += [row[0] for row in target.execute("SELECT pid FROM pg_stat_activity")]
try:
    signal_target(signal.SIGSTOP)
    os.kill(mover_pid, signal.SIGCONT) # Its next step copies the sequence to the target.
    time.sleep(3)
    print("3 s later the source owns the tenant:", source.execute("SELECT cellshift.is_owned('1')").fetchone()[0], file=sys.stderr)
    time.sleep(22)
finally:
    signal_target(signal.SIGCONT)
is_stopping.set()
for writer in writers: writer.join()
cutover.wait()
PYTHON
expect_equal "writes that exceeded the limit or got another error" "" "$(cat "$work_directory/result")"
finish_case
