#!/usr/bin/env bash
# Four routed clients run overlapping transactions of about 0.8 s: take an invoice number from the tenant's sequence, render the invoice, insert it, commit.
# Expected: the cutover succeeds within 90 s, as for any writers below 3 s. The move even has --cancel-writers-after.
# CONTROL=1 inserts the invoice before it is rendered, in transactions of the same duration.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE invoice(org int, number bigint, PRIMARY KEY (org, number))"
run_on_source "CREATE SEQUENCE invoice_number_1" || exit
register_cells
printf '%s\n' 'sequences:' '  public.invoice_number_{tenant}: tenant' >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
start_ready_move --cancel-writers-after 20s
"$PYTHON" - "$(get_router_dsn 1)" "$work_directory/stop" "${CONTROL:-0}" <<'PYTHON' &
import os, sys, threading, time, psycopg
dsn, stop_path, is_control = sys.argv[1], sys.argv[2], sys.argv[3] == "1"

def run_client(client_index):
    connection = psycopg.connect(dsn)
    while not os.path.exists(stop_path):
        # Each client commits at its own phase of a period of 0.8 s.
        commit_time = time.monotonic() + (0.2 * client_index - time.monotonic()) % 0.8
        try:
            number = connection.execute("SELECT nextval('invoice_number_1')").fetchone()[0]
            time.sleep(0 if is_control else max(0, commit_time - time.monotonic()))
            connection.execute("INSERT INTO invoice VALUES (1, %s)", [number])
            time.sleep(max(0, commit_time - time.monotonic()))
            connection.commit()
        except psycopg.OperationalError:
            connection.close()
            connection = psycopg.connect(dsn)

for index in range(4):
    threading.Thread(target=run_client, args=[index]).start()
PYTHON
sleep 3
request_lasting_cutover 1 90s >/dev/null 2>&1
cellshift move status 1 --json | "$PYTHON" -c 'import json, sys
for attempt in json.load(sys.stdin)["attempts"]: print("attempt", attempt["attempt"], attempt["error"] or "committed")'
expect_equal "phase" moved "$(get_move_field phase)"
touch "$work_directory/stop"; wait
finish_case
