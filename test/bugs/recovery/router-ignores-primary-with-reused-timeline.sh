#!/usr/bin/env bash
# cell-1 fails over from its first host to its second, which starts timeline 2. Later it is restored on the first host, from a base backup of timeline 1.
# Expected (docs/recovery.md, "A restored cell"): once a controller has confirmed the server, a running router serves the cell's tenants again.
# CONTROL=1 restarts the router after the restore.
. "$(dirname "$0")/../lib.sh"
get_pid() { grep -oE '[0-9]+' "$cluster_directory/$1.pid" | head -1; }
stop_process() { local pid; pid=$(get_pid "$1"); kill "-$2" "$pid" || exit; while ps -o stat= -p "$pid" | grep -qv Z; do sleep 0.1; done; }
wait_for_router() { local deadline=$((SECONDS + $1)); until result=$(run_on_router "SELECT count(*) FROM proj WHERE org = 1" 2>&1) || ((SECONDS > deadline)); do sleep 0.5; done; }
start_cluster --standbys 1 --replication async; create_fixture; register_cells
data_directory=$cluster_directory/cell-1/data; owner=$(stat -c %U "$data_directory")
pg_basebackup -d "$CELL_1_DSN" -D "$work_directory/backup" -c fast -N || exit
cellshift local promote cell-1 --dir "$cluster_directory" >/dev/null || exit
wait_for_router 30; [ "$result" = 2 ] || exit
stop_process cell-1-standby-1 INT; stop_process cell-1 INT
rm -rf "$data_directory"; mv "$work_directory/backup" "$data_directory"; chown -R "$owner" "$data_directory"
(cd /; runuser -u "$owner" -- pg_ctl -D "$data_directory" -l "$data_directory/restore.log" start >/dev/null) || exit
head -1 "$data_directory/postmaster.pid" >"$work_directory/restored.pid"
(until [ -e "$work_directory/stop" ]; do sleep 0.2; done; kill -QUIT "$(cat "$work_directory/restored.pid")" 2>/dev/null) &
for _ in {1..30}; do run_on_source "UPDATE proj SET n = n + 1 WHERE id = 1" 2>/dev/null && break; sleep 1; done
[ "$(run_on_source "SELECT n FROM proj WHERE id = 1")" = 1 ] || exit
if [ -n "${CONTROL:-}" ]; then
  stop_process router-1 TERM; router_address=${ROUTER_1_DSN#*@}
  (cellshift router --listen "${router_address%%/*}" --users-file "$cluster_directory/router-users" >/dev/null 2>&1 &
    until [ -e "$work_directory/stop" ]; do sleep 0.2; done; kill -KILL $!) &
fi
wait_for_router 30
cellshift cell list | head -3
expect_equal "the tenant's query through the router" 2 "$result"
finish_case
