#!/usr/bin/env bash
# `cell add` gets the DSN of an unrelated server that asks for passwords in clear text: with the name of a registered cell,
# and with a new name and that cell's address as a second host. Expected: the server does not receive that cell's stored password.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster --cells 3; create_fixture; register_cells
get_port() { [[ $1 =~ :([0-9]+)/ ]] && echo "${BASH_REMATCH[1]}"; }
other_port=$(get_port "$CELL_3_DSN") && registered_port=$(get_port "$CELL_1_DSN") || exit
sed -i 's/scram-sha-256/password/' "$cluster_directory/cell-3/data/pg_hba.conf" && run_sql "$CELL_3_DSN" "SELECT pg_reload_conf()" >/dev/null || exit
"$PYTHON" "$(dirname "$0")/../support/recording_proxy.py" "$other_port" "$work_directory/passwords" >"$work_directory/port" &
proxy_pid=$!
trap 'kill "$proxy_pid"; report_result' EXIT
wait_until 30 test -s "$work_directory/port" || exit
proxy_port=$(<"$work_directory/port")
other_dsn=${CELL_3_DSN/:$other_port\//:$proxy_port/}
wait_until 30 psql -Xc "SELECT" "$other_dsn&require_auth=password" || exit

# count_valid_passwords NAME DSN prints how many passwords that `cell add` sends are valid for the role of cell-1.
count_valid_passwords() {
  local password
  : >"$work_directory/passwords"
  cellshift cell add "$1" --dsn "$2" >&2
  [ -s "$work_directory/passwords" ] || echo "no login"
  sort -u "$work_directory/passwords" | while read -r password; do
    PGPASSWORD=$password run_sql "postgres://cellshift_cell_app@${CELL_1_DSN#*@}" "SELECT 1" 2>/dev/null
  done | wc -l
}
expect_equal "valid passwords sent for a registered name" 0 "$(count_valid_passwords cell-1 "$other_dsn")"
expect_equal "valid passwords sent for a registered second host" 0 \
  "$(count_valid_passwords cell-3 "${other_dsn/:$proxy_port\//:$proxy_port,127.0.0.1:$registered_port/}")"
finish_case
