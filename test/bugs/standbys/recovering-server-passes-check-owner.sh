#!/usr/bin/env bash
# cell-1 gets a point-in-time recovery to before the move of tenant 1, while the controllers are stopped. A direct client
# reconnects while the server is still in recovery, and keeps its session across the promotion.
# Expected: `check_owner` refuses the departed tenant, during and after the recovery.
# CONTROL=1 connects only after the promotion.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster --pg-setting wal_keep_size=256MB
data_directory=$cluster_directory/cell-1/data
create_fixture
register_cells
sleep 2
stop_process cell-1 INT
cp -a "$data_directory" "$work_directory/backup" || exit
restart_processes
run_sql "$CELL_1_DSN" "SELECT pg_create_restore_point('before_move')" >/dev/null || exit
start_ready_move
run_cutover
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit
stop_process controller-1 KILL
stop_process cell-1 INT
mv "$data_directory" "$data_directory.old" && cp -a "$work_directory/backup" "$data_directory" || exit
printf '%s\n' "restore_command = 'cp $data_directory.old/pg_wal/%f %p'" "recovery_target_name = 'before_move'" >>"$data_directory/postgresql.auto.conf"
install -o "$(stat -c %U "$data_directory")" /dev/null "$data_directory/recovery.signal" || exit
as_owner=(); if ((EUID == 0)); then as_owner=(runuser -u "$(stat -c %U "$data_directory")" --); fi
trap '(cd / && "${as_owner[@]}" pg_ctl -D "$data_directory" -m immediate stop) >/dev/null 2>&1; report_result' EXIT
(cd / && "${as_owner[@]}" pg_ctl -D "$data_directory" -l "$data_directory/recovery.log" -w start) >/dev/null || exit
results=$("$PYTHON" - "$CELL_1_APP_DSN" "$CELL_1_DSN" "${CONTROL:-0}" <<'PYTHON'
import sys, time
import psycopg

application_dsn, admin_dsn, is_control = sys.argv[1], sys.argv[2], sys.argv[3] == "1"

def open_session(dsn):
    return psycopg.connect(dsn, autocommit=True, target_session_attrs="any")

def read_guarded(connection):
    try:
        with connection.transaction():
            connection.execute("SELECT cellshift.check_owner('1')")
            return "n=%d" % connection.execute("SELECT n FROM proj WHERE id = 1").fetchone()
    except psycopg.errors.SerializationFailure:
        return "refused"

session, admin = open_session(application_dsn), open_session(admin_dsn)
print("refused" if is_control else [read_guarded(session) for _ in range(10)][-1])
while admin.execute("SELECT pg_get_wal_replay_pause_state()").fetchone()[0] != "paused":
    time.sleep(0.1)
admin.execute("SELECT pg_promote()")
print(read_guarded(session), read_guarded(open_session(application_dsn)))
PYTHON
) || exit
read -r during_recovery after_promotion new_session <<<"$(xargs <<<"$results")"
expect_equal "read during the recovery (the owner has n=7)" refused "$during_recovery"
expect_equal "read in the same session after the promotion" refused "$after_promotion"
expect_equal "read in a new session after the promotion" refused "$new_session"
finish_case
