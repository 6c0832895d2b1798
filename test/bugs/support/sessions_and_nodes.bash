# Functions for sessions, nodes and refused moves. Source this file after lib.sh.

is_control() { [ "${CONTROL:-0}" = 1 ]; }
get_node_pid() { grep -oE '[0-9]+' "$cluster_directory/$1.pid" | head -1; }
get_owner_cell() { cellshift route get "${1:-1}" --json | "$PYTHON" -c 'import json, sys; print(json.load(sys.stdin)["cell"])'; }
# get_cell_router_dsn CELL prints the router DSN that selects CELL and no tenant.
get_cell_router_dsn() { get_router_dsn "cell%3A$1"; }
# get_server_dsn DSN INDEX prints DSN with only its host number INDEX, counted from 1, and without target_session_attrs.
get_server_dsn() {
  local hosts=${1#*@}; hosts=${hosts%%/*}
  echo "${1%%@*}@$(cut -d, -f"$2" <<<"$hosts")/app?sslmode=disable"
}
# get_free_port OFFSET prints BASE_PORT + OFFSET, or a free port if BASE_PORT is not set.
get_free_port() {
  if ((${BASE_PORT:-0} > 0)); then echo $((BASE_PORT + $1)); return; fi
  "$PYTHON" -c 'import socket; listener = socket.socket(); listener.bind(("127.0.0.1", 0)); print(listener.getsockname()[1])'
}
# try_sql DSN SQL... is run_sql with each error printed to standard output as "ERROR:  SQLSTATE".
try_sql() {
  local dsn=$1 arguments=() statement; shift
  for statement; do arguments+=(-c "$statement"); done
  psql -XqAt -v ON_ERROR_STOP=1 -v VERBOSITY=sqlstate "$dsn" "${arguments[@]}" 2>&1
}
# wait_until TIMEOUT_SECONDS COMMAND... repeats COMMAND until it succeeds, and returns 1 at the timeout.
wait_until() {
  local deadline=$((SECONDS + $1)); shift
  until "$@"; do ((SECONDS < deadline)) || return 1; sleep 0.1; done
}
# has_result DSN SQL EXPECTED succeeds if SQL prints EXPECTED.
has_result() { [ "$(try_sql "$1" "$2")" = "$3" ]; }
# is_waiting_for PATTERN succeeds if waiting_for of tenant 1 matches the regular expression PATTERN.
is_waiting_for() { get_move_field waiting_for | grep -qE "$1"; }
# expect_match LABEL PATTERN ACTUAL checks ACTUAL against the regular expression PATTERN.
expect_match() { if [[ $3 =~ $2 ]]; then echo "ok: $1 [$3]"; else record_failure "$1: expected a match of [$2], got [$3]"; fi; }

# accept_refused_move ends the case. It passes if the move has failed or waits with a reason, and cell-1 still owns tenant 1.
accept_refused_move() {
  local reason; reason=$(get_move_field error)$(get_move_field waiting_for)
  echo "the move has not proceeded: $reason"
  if is_control || [ -z "$reason" ] || [[ $reason == "the target to catch up"* ]] || [ "$(get_owner_cell)" != cell-1 ]; then exit; fi
  # A script that sets expected_refusal, a regular expression, accepts only that cause.
  [ -z "${expected_refusal:-}" ] || expect_match "cause of the refusal" "$expected_refusal" "$reason"
  finish_case
}
start_move_or_accept_refusal() {
  start_move "$@"
  cellshift move wait 1 --phase ready --timeout 90s >/dev/null 2>&1 || accept_refused_move
}
run_cutover_or_accept_refusal() { request_lasting_cutover 1 40s >/dev/null 2>&1 || accept_refused_move; }
# request_cutover returns without waiting for the cutover.
request_cutover() { request_lasting_cutover 1 1s >/dev/null 2>&1; }
wait_for_move_or_accept_refusal() { cellshift move wait 1 --timeout 40s >/dev/null 2>&1 || accept_refused_move; }

# open_session NAME DSN starts a psql session that lasts until close_session or the end of the case.
open_session() {
  : >"$work_directory/$1.input"; : >"$work_directory/$1.output"
  (tail -n +1 -f -s 0.05 --pid=$$ "$work_directory/$1.input" 2>/dev/null |
    psql -XqAt -v VERBOSITY=sqlstate "$2" >>"$work_directory/$1.output" 2>&1 &) </dev/null >/dev/null 2>&1
  send_to_session "$1" ''; read_from_session "$1" || exit
}
close_session() { echo '\q' >>"$work_directory/$1.input"; }
# send_to_session NAME SQL returns without waiting. psql sends each statement of SQL separately.
send_to_session() { : >"$work_directory/$1.output"; printf '%s\n' "${2:+$2;}" '\echo END_OF_RESULT' >>"$work_directory/$1.input"; }
# read_from_session NAME [TIMEOUT_SECONDS] prints the result of the last send_to_session.
read_from_session() {
  local status=0
  wait_until "${2:-60}" grep -qE 'END_OF_RESULT|connection to server' "$work_directory/$1.output" || { echo "timeout"; status=1; }
  grep -v END_OF_RESULT "$work_directory/$1.output"; return $status
}
run_in_session() { send_to_session "$1" "$2"; read_from_session "$1"; }

# start_extra_router FLAG... starts a router with FLAG, and makes ROUTER_1_DSN name it.
start_extra_router() {
  local port; port=$(get_free_port 19)
  (cellshift router --listen "127.0.0.1:$port" --users-file "$cluster_directory/router-users" "$@" >"$work_directory/router.log" 2>&1 &
    until [ -e "$work_directory/stop" ]; do sleep 0.2; done; kill -KILL $!) &
  ROUTER_1_DSN="${ROUTER_1_DSN%%@*}@127.0.0.1:$port/app?sslmode=disable"
  wait_until 30 has_result "$(get_router_dsn 1)" "SELECT 1" 1 || exit
}
# pause_node NAME sends SIGSTOP to a process of the cluster and to its children, until resume_node or the end of the case.
pause_node() {
  local pid pids; pid=$(get_node_pid "$1")
  kill -STOP "$pid" || exit
  pids="$pid $(ps -o pid= --ppid "$pid" | xargs)"
  kill -STOP $pids 2>/dev/null; echo "$pids" >"$work_directory/$1.paused"
  (while [ -e "$work_directory/$1.paused" ]; do [ -e "$work_directory/stop" ] && resume_node "$1"; sleep 0.2; done) &
}
resume_node() { kill -CONT $(cat "$work_directory/$1.paused") 2>/dev/null; rm -f "$work_directory/$1.paused"; }
is_process_gone() { ! ps -o stat= -p "$1" | grep -qv Z; }
# stop_node NAME SIGNAL sends SIGNAL to a process of the cluster, and waits for its exit.
stop_node() { local pid; pid=$(get_node_pid "$1"); kill "-$2" "$pid" && wait_until 60 is_process_gone "$pid" || exit; }
# run_python ARGUMENT... runs standard input as a program that can import the modules of this directory.
run_python() { PYTHONPATH=$(dirname "$0")/../support "$PYTHON" -B - "$@"; }
# start_partitionable_router is start_extra_router with a proxy before the controller. partition_router ends that proxy.
start_partitionable_router() {
  local proxy_port; proxy_port=$(get_free_port 18)
  ("$PYTHON" "$(dirname "$0")/../support/tcp_proxy.py" "$proxy_port" "${CELLSHIFT_ENDPOINTS##*:}" 2>/dev/null &
    until [ -e "$work_directory/stop" ] || [ -e "$work_directory/partition" ]; do sleep 0.1; done
    { kill -KILL $!; wait $!; } 2>/dev/null; touch "$work_directory/proxy_stopped") &
  CELLSHIFT_ENDPOINTS=http://127.0.0.1:$proxy_port start_extra_router
}
partition_router() { touch "$work_directory/partition"; sleep 1; }
# withhold_code_analysis makes cell-1 discard the coordinator's analyses, so that routers keep theirs after a migration.
withhold_code_analysis() {
  run_sql "$CELL_1_DSN" "CREATE FUNCTION public.discard_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'" \
    "CREATE TRIGGER discard_row BEFORE INSERT ON cellshift.code_summary FOR EACH ROW EXECUTE FUNCTION public.discard_row()" || exit
}
