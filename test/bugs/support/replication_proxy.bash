# Functions that cut off a standby of cell-1. Source this file after sessions_and_nodes.bash. An INDEX is a position in CELL_1_APP_DSN, counted from 1.

get_server_port() { get_server_dsn "$CELL_1_APP_DSN" "$1" | sed -E 's/.*@[^:]+:([0-9]+).*/\1/'; }
# start_replication_proxy STANDBY_INDEX UPSTREAM_INDEX makes the standby stream from the upstream server through a proxy, whose process is replication_proxy_pid.
start_replication_proxy() {
  local admin_dsn proxy_port conninfo
  admin_dsn=$(get_server_dsn "$CELL_1_DSN" "$1") proxy_port=$(get_free_port 39)
  "$PYTHON" "$(dirname "$0")/../support/tcp_proxy.py" "$proxy_port" "$(get_server_port "$2")" 2>/dev/null &
  replication_proxy_pid=$!
  disown
  (until [ -e "$work_directory/stop" ]; do sleep 0.2; done; kill -KILL "$replication_proxy_pid") &
  wait_until 30 pg_isready -q -h 127.0.0.1 -p "$proxy_port" || exit
  conninfo=$(run_sql "$admin_dsn" "SHOW primary_conninfo") || exit
  # The long timeout keeps the standby unaware of the cut on a slow machine too.
  run_sql "$admin_dsn" "ALTER SYSTEM SET primary_conninfo = \$\$$conninfo host=127.0.0.1 port=$proxy_port target_session_attrs=any\$\$" \
    "ALTER SYSTEM SET primary_slot_name = ''" "ALTER SYSTEM SET wal_receiver_timeout = '10min'" "SELECT FROM pg_reload_conf()" || exit
  wait_until 60 has_result "$admin_dsn" "SELECT sender_port FROM pg_stat_wal_receiver WHERE status = 'streaming'" "$proxy_port" || exit
}
suspend_replication_proxy() { kill -STOP "$replication_proxy_pid" || exit; }
# wait_for_standby INDEX returns when the standby has replayed the primary's commits.
wait_for_standby() {
  local position; position=$(run_on_source "SELECT pg_current_wal_flush_lsn()") || exit
  wait_until 60 has_result "$(get_server_dsn "$CELL_1_APP_DSN" "$1")" "SELECT pg_last_wal_replay_lsn() >= '$position'" t || exit
}
# has_standby_seal INDEX [ADMIN_DSN] succeeds if the standby has replayed the seal of tenant 1.
has_standby_seal() { has_result "$(get_server_dsn "${2:-$CELL_1_DSN}" "$1")" "SELECT cellshift.get_state('1') NOT IN ('active', 'exporting')" t; }
# read_from_standby INDEX prints the result of a guarded read of tenant 1.
read_from_standby() { try_sql "$(get_server_dsn "$CELL_1_APP_DSN" "$1")" "SELECT n FROM cellshift.check_owner('1'), proj WHERE id = 1"; }
expect_current_standby_read() {
  run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
  expect_match "guarded read on the standby" '^(1|ERROR:  40001)$' "$(read_from_standby "$1")"
}
