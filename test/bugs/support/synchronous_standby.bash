# Functions for a cluster with one synchronous standby per cell.
# get_server_pid CELL IS_STANDBY prints the postmaster's process ID. IS_STANDBY is True or False.
get_server_pid() {
  cellshift local status --dir "$cluster_directory" --json | "$PYTHON" -c 'import json, sys
print(next(p["pid"] for p in json.load(sys.stdin)["processes"] if p.get("cell") == sys.argv[1] and str(bool(p.get("standby"))) == sys.argv[2]))' "$@"
}
# kill_server PID sends SIGKILL to a postmaster and its children.
kill_server() { kill -STOP "$1" && kill -KILL $(cat "/proc/$1/task/$1/children") "$1"; }
# wait_for_synchronous_wait returns when a commit of the role app on cell-1 waits for the standby.
wait_for_synchronous_wait() {
  for _ in {1..100}; do
    [ "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'SyncRep'")" != 0 ] && return
    sleep 0.05
  done
  exit
}
# suspend_replication suspends the physical WAL sender of cell-1, which is equivalent to a partition from the standby.
suspend_replication() {
  sender_pid=$(run_sql "$CELL_1_DSN" "SELECT pid FROM pg_stat_replication WHERE sync_state <> 'async'") && kill -STOP "$sender_pid" || exit
}
fail_over_source() {
  kill_server "$(get_server_pid cell-1 False)"
  cellshift local promote cell-1 --dir "$cluster_directory" >/dev/null || exit
}
