#!/usr/bin/env bash
# PgBouncer pools transactions in front of the router. A client of tenant 1 and one of tenant 3, which is on another cell, each run SET cellshift.tenant, as the Rails guide does.
# Expected: the first client then reads its two projects, or gets an error. Control: session pooling. Requires pgbouncer.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
pgbouncer_path=$(PATH=$PATH:/usr/sbin command -v pgbouncer) || exit
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells
pool_mode=transaction; is_control && pool_mode=session
port=$(get_free_port 18) router_port=${ROUTER_1_DSN##*:} password=${ROUTER_1_DSN%%@*}
echo "\"app\" \"${password##*:}\"" >"$work_directory/users.txt"
printf '%s\n' '[databases]' "* = host=127.0.0.1 port=${router_port%%/*}" '[pgbouncer]' 'listen_addr = 127.0.0.1' "listen_port = $port" 'unix_socket_dir =' \
  'auth_type = scram-sha-256' "auth_file = $work_directory/users.txt" "pool_mode = $pool_mode" >"$work_directory/pgbouncer.ini"
user_flags=(); ((EUID == 0)) && user_flags=(-u nobody)
("$pgbouncer_path" "${user_flags[@]}" "$work_directory/pgbouncer.ini" >/dev/null 2>&1 &
  until [ -e "$work_directory/stop" ]; do sleep 0.2; done; kill -KILL $!) &
dsn="$password@127.0.0.1:$port/app?sslmode=disable"
wait_until 20 has_result "$dsn" "SELECT 1" 1 || exit
open_session first "$dsn"; open_session second "$dsn"
errors=$(run_in_session first "SET cellshift.tenant = '1'")$(run_in_session second "SET cellshift.tenant = '3'")
[ -z "$errors" ] || { echo "SET was refused: $errors"; finish_case; }
expect_match "projects of tenant 1" '^(2|ERROR.*)$' "$(run_in_session first "SELECT count(*) FROM proj WHERE org = 1")"
finish_case
