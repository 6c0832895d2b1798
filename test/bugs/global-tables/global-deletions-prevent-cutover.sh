#!/usr/bin/env bash
# A clean-up job deletes unreferenced global users on the home, 1,000 per second, each in its own transaction. Tenant 1 moves out of the home.
# Expected: the cutover succeeds within 90 s. CONTROL=1 updates the same rows at the same rate.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE users(id int PRIMARY KEY, is_blocked boolean); CREATE TABLE membership(user_id int REFERENCES users ON DELETE CASCADE, org int, PRIMARY KEY (user_id, org))"
run_on_source "INSERT INTO users SELECT generate_series(1, 100000); INSERT INTO membership VALUES (100000, 1)" || exit
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'global_home: cell-1' 'tables:' \
  '  public.note: {parent: {column: proj, table: public.proj}}' '  public.users: global' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null || exit
start_ready_move
"$PYTHON" - "$CELL_1_APP_DSN" "$work_directory/stop" "${CONTROL:-0}" "${ROWS_PER_SECOND:-1000}" <<'PYTHON' &
import os, sys, time, psycopg
home, start_time = psycopg.connect(sys.argv[1], autocommit=True), time.monotonic()
for user_id in range(1, 100000):
    if os.path.exists(sys.argv[2]):
        break
    home.execute("UPDATE users SET is_blocked = true WHERE id = %s" if sys.argv[3] == "1" else "DELETE FROM users WHERE id = %s", [user_id])
    time.sleep(max(0, start_time + user_id / int(sys.argv[4]) - time.monotonic()))
PYTHON
sleep 3
request_lasting_cutover 1 90s >/dev/null 2>&1
echo "waiting for: $(get_move_field waiting_for)"
expect_equal "phase" moved "$(get_move_field phase)"
touch "$work_directory/stop"; wait
finish_case
