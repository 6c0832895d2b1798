#!/bin/bash
# Routed clients call a function in autocommit mode through a cutover. It numbers an event from a `tenant` sequence, and skips a malformed one
# with EXCEPTION WHEN OTHERS. All events are well-formed, so the handler never runs on a database without a move.
# Expected: every call that has succeeded has its row. CONTROL=1 handles only invalid_text_representation.
. "$(dirname "$0")/../lib.sh"
condition=OTHERS
[ "${CONTROL:-0}" = 1 ] && condition=invalid_text_representation
start_cluster
create_fixture
run_on_source "CREATE SEQUENCE event_number_1" || exit
run_on_cells "CREATE TABLE event(org int, number bigint, payload jsonb, PRIMARY KEY (org, number));
  CREATE FUNCTION ingest_event(tenant int, payload text, work_seconds float8) RETURNS void LANGUAGE plpgsql AS \$\$ BEGIN
    PERFORM pg_sleep(work_seconds);
    INSERT INTO event VALUES (tenant, nextval('event_number_' || tenant), payload::jsonb);
  EXCEPTION WHEN $condition THEN
    RAISE LOG 'the event is malformed: % %', SQLSTATE, SQLERRM;
  END \$\$"
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'tables:' '  public.note: {parent: {column: proj, table: public.proj}}' \
  'sequences:' '  public.event_number_{tenant}: tenant' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null || exit
start_ready_move
acknowledged_count=$("$PYTHON" - "$(get_router_dsn 1)" <<'PYTHON'
import subprocess, sys, threading, time, psycopg
acknowledged_calls, stop_event = [], threading.Event()
def ingest_events(work_seconds):
    connection = psycopg.connect(sys.argv[1], autocommit=True)
    while not stop_event.is_set():
        try:
            connection.execute("SELECT ingest_event(1, '{}', %s)", [work_seconds])
            acknowledged_calls.append(work_seconds)
        except psycopg.errors.SerializationFailure:
            pass
threads = [threading.Thread(target=ingest_events, args=[work_seconds]) for work_seconds in (0.005, 0.02, 0.3, 0.7, 1.3, 2.9)]
for thread in threads: thread.start()
time.sleep(1)
cutover = subprocess.run("cellshift move cutover 1 --timeout 60s", shell=True, stdout=subprocess.DEVNULL)
time.sleep(1)
stop_event.set()
for thread in threads: thread.join()
print(len(acknowledged_calls))
sys.exit(cutover.returncode)
PYTHON
) || exit
grep -h 'LOG: .*is malformed:' "$cluster_directory"/cell-[12].log
expect_equal "rows of acknowledged calls" "$acknowledged_count" "$(run_on_router "SELECT count(*) FROM event")"
finish_case
