#!/bin/bash
# The mover that replicates the global tables loses its link to the controllers, but not to the cells, and another mover gets the job.
# The home then updates 200,000 users, which takes a mover more than 2 s to apply. Expected: the replica catches up.
# CONTROL=1 kills the first mover instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", n int DEFAULT 0"
run_on_source "INSERT INTO users SELECT id, md5(id::text) FROM generate_series(1001, 201000) id" || exit
register_global_cells
wait_for_replica 60 || exit

stop_mover
"$PYTHON" "$(dirname "$0")/../support/address_proxy.py" "${CELLSHIFT_ENDPOINTS##*/}" ${BASE_PORT:+$((BASE_PORT + 18))} >"$work_directory/proxy_port" &
proxy_pid=$!
trap 'kill -KILL $proxy_pid ${mover_pid:-} 2>/dev/null; report_result' EXIT
wait_until 5 test -s "$work_directory/proxy_port" || exit
CELLSHIFT_ENDPOINTS=${CELLSHIFT_ENDPOINTS%:*}:$(cat "$work_directory/proxy_port") \
  cellshift mover --name first --listen "127.0.0.1:$((${BASE_PORT:-0} ? ${BASE_PORT:-0} + 19 : 0))" >"$work_directory/mover.log" 2>&1 &
mover_pid=$!
wait_for_replica 30 || exit
restart_processes
kill -KILL $proxy_pid; proxy_pid=
if [ "${CONTROL:-0}" = 1 ]; then kill -KILL $mover_pid; mover_pid=; fi
sleep 5
wait_for_replica 30 || exit

run_on_home "UPDATE users SET n = 1" || exit
start_time=$SECONDS
wait_for_replica 90
echo "waited $((SECONDS - start_time)) s"
expect_working_replica
finish_case
