# Functions of the cases that kill nodes or intercept their statements. Source this file after lib.sh.
support_directory=$(cd "$(dirname "$0")/../support" && pwd)
is_control() { [ "${CONTROL:-0}" = 1 ]; }
get_pid() { head -1 "$cluster_directory/$1.pid" | grep -oE '[0-9]+' | head -1; }
get_port() { sed -E 's/.*@[^:]+:([0-9]+).*/\1/' <<<"$1"; }
# wait_until TIMEOUT_SECONDS COMMAND... repeats COMMAND until it succeeds, and returns 1 after the timeout.
wait_until() {
  local deadline=$((SECONDS + $1)); shift
  until "$@" >/dev/null 2>&1; do ((SECONDS < deadline)) || return 1; sleep 0.2; done
}
is_stopped() { flock -n -s "$cluster_directory/$1.pid" true; }
# stop_process NAME SIGNAL returns when the process has ended.
stop_process() { kill "-$2" "$(get_pid "$1")" && wait_until 60 is_stopped "$1" || exit; }
# signal_server NAME SIGNAL signals a postmaster and its children.
signal_server() { local pid; pid=$(get_pid "$1"); kill "-$2" "$pid" && kill "-$2" $(ps -o pid= --ppid "$pid") 2>/dev/null; true; }
get_route_cell() { cellshift route get "$1" --json 2>&1 | "$PYTHON" -c 'import json, sys
text = sys.stdin.read()
print(json.loads(text)["cell"] if text.startswith("{") else text.strip())'; }
# start_proxy DSN PATTERN COMMAND sets proxy_dsn. See statement_proxy.py.
start_proxy() {
  local upstream_port; upstream_port=$(get_port "$1")
  "$PYTHON" "$support_directory/statement_proxy.py" "$((${BASE_PORT:-0} ? ${BASE_PORT:-0} + 29 : 0))" "$upstream_port" "$work_directory" "$2" "$3" &
  wait_until 20 test -s "$work_directory/proxy_port" || exit
  proxy_dsn=${1/:$upstream_port/:$(cat "$work_directory/proxy_port")}
}
# add_third_cell creates the tables of create_fixture on cell-3, and registers it.
add_third_cell() {
  run_sql "$CELL_3_APP_DSN" "CREATE TABLE org(id int PRIMARY KEY);
    CREATE TABLE proj(id bigint PRIMARY KEY, org int NOT NULL, path text UNIQUE, n int DEFAULT 0, body text);
    ALTER TABLE proj ALTER body SET STORAGE EXTERNAL;
    CREATE TABLE note(id bigint PRIMARY KEY, proj bigint NOT NULL REFERENCES proj ON DELETE CASCADE)" &&
    cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null || exit
}
