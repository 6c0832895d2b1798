#!/usr/bin/env bash
# Sixteen routed clients of the tenant run short two-phase transactions: INSERT, PREPARE TRANSACTION, 20 ms for the other participant, COMMIT PREPARED.
# Expected: the cutover succeeds within 90 s, since no transaction lasts more than milliseconds by itself.
# CONTROL=1 uses transactions of the same duration that end with a plain COMMIT.
. "$(dirname "$0")/../lib.sh"
start_cluster --pg-setting max_prepared_transactions=50
create_fixture
run_on_cells "CREATE TABLE payment(id text PRIMARY KEY, org int NOT NULL)"
register_cells
start_ready_move
"$PYTHON" - "$(get_router_dsn 1)" "$work_directory/stop" "${CONTROL:-0}" <<'PYTHON' &
import collections, itertools, os, random, statistics, sys, threading, time, psycopg
dsn, stop_path, is_control = sys.argv[1], sys.argv[2], sys.argv[3] == "1"
durations, errors = [], collections.Counter()

def run_client(client_index):
    connection = psycopg.connect(dsn, autocommit=True, prepare_threshold=None)
    for sequence_number in itertools.takewhile(lambda _: not os.path.exists(stop_path), itertools.count()):
        identifier, start_time = f"{client_index}-{sequence_number}", time.monotonic()
        try:
            connection.execute("BEGIN")
            connection.execute("INSERT INTO payment VALUES (%s, 1)", [identifier])
            if not is_control:
                connection.execute(f"PREPARE TRANSACTION '{identifier}'")
            time.sleep(random.uniform(0.01, 0.03))
            connection.execute("COMMIT" if is_control else f"COMMIT PREPARED '{identifier}'")
            durations.append(time.monotonic() - start_time)
            time.sleep(random.uniform(0, 0.04))
        except psycopg.Error as error:
            errors[error.sqlstate] += 1
            connection.execute("ROLLBACK")

threads = [threading.Thread(target=run_client, args=[index]) for index in range(16)]
for thread in threads: thread.start()
for thread in threads: thread.join()
print(f"{len(durations)} transactions, median {statistics.median(durations) * 1000:.0f} ms, maximum {max(durations) * 1000:.0f} ms, errors {dict(errors)}")
PYTHON
client_pid=$!
sleep 3
start_seconds=$SECONDS
request_lasting_cutover 1 90s >/dev/null 2>&1
phase=$(get_move_field phase)
echo "after $((SECONDS - start_seconds)) s:"
cellshift move status 1 --json | "$PYTHON" -c 'import json, sys
for attempt in json.load(sys.stdin)["attempts"]: print("attempt", attempt["attempt"], attempt["error"] or "committed")'
touch "$work_directory/stop"; wait "$client_pid"
expect_equal "phase" moved "$phase"
finish_case
