#!/usr/bin/env bash
# Routed clients have sent BEGIN. Their first statement waits for a cutover, and they cancel it, as a driver's query timeout does.
# They then send a second write and ROLLBACK, as a driver does that has queued both statements of a transaction.
# The controller and the mover are paused for 2.5 s after the seal, which only lengthens the time between the seal and the activation.
# Expected: the transaction is failed after the cancellation, the second write gets 25P02, and no row is committed.
# CONTROL=1 runs no cutover. The first statement then waits in pg_sleep.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster
create_fixture
register_cells
start_ready_move
is_control || arm_mover_suspension cutover/after-seal
run_python "$(get_router_dsn 1)" "$(get_node_pid controller-1)" "${CONTROL:-0}" "$(get_node_pid mover-1)" >"$work_directory/result" <<'PYTHON' || exit
import os, signal, subprocess, sys, threading, time, psycopg
from suspension import wait_for_suspension
router_dsn, controller_pid, is_control = sys.argv[1], int(sys.argv[2]), sys.argv[3] == "1"
clients = [psycopg.connect(router_dsn, autocommit=True) for _ in range(16)]
mover_pid, outcomes = int(sys.argv[4]), []

def run_statement(connection, sql):
    try:
        connection.execute(sql)
        return "success"
    except psycopg.Error as error:
        return error.sqlstate

def run_transaction(index, connection):
    threading.Timer(1.8 + index * 0.023, connection.cancel).start()
    first = run_statement(connection, f"INSERT INTO proj(id, org) SELECT {100 + index}, 1 FROM pg_sleep(10)")
    status = connection.info.transaction_status.name
    time.sleep(1.6)  # The router repeats a cancel request for 1.5 s.
    second = run_statement(connection, f"INSERT INTO proj(id, org) VALUES ({200 + index}, 1)")
    outcomes.append(f"{first} {status} {second} {run_statement(connection, 'ROLLBACK')}")

for client in clients:
    client.execute("BEGIN"), client.execute("SELECT FROM proj")
for client in clients:
    client.execute("COMMIT"), client.execute("BEGIN")
threads = [threading.Thread(target=run_transaction, args=pair) for pair in enumerate(clients)]
try:
    if not is_control:
        subprocess.Popen("cellshift move cutover 1 --timeout 30s".split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait_for_suspension(mover_pid)
        os.kill(controller_pid, signal.SIGSTOP)
    for thread in threads: thread.start()
    time.sleep(2.5)
finally:
    os.kill(controller_pid, signal.SIGCONT), os.kill(mover_pid, signal.SIGCONT)
for thread in threads: thread.join()
print(*sorted(outcomes), sep="\n", file=sys.stderr)
print(*sorted(set(outcomes)), sep="; ")
PYTHON
expect_equal "first result, transaction status, second result and ROLLBACK" "57014 INERROR 25P02 success" "$(cat "$work_directory/result")"
expect_equal "rows of the transactions that were rolled back" 0 "$(run_on_router "SELECT count(*) FROM proj WHERE org = 1 AND id >= 100")"
finish_case
