#!/usr/bin/env bash
# --cancel-writers-after terminates a writer whose COMMIT waits for the synchronous standby, which makes the commit visible.
# After a failover, the next read must not be older. CONTROL=1 omits --cancel-writers-after.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/synchronous_standby.bash"
start_cluster --standbys 1
create_fixture
register_cells
if [ "${CONTROL:-}" = 1 ]; then start_ready_move; else start_ready_move --cancel-writers-after 1s; fi
run_on_router BEGIN "UPDATE proj SET n = 2 WHERE id = 1" \
  "\\! until [ -e $work_directory/commit -o -e $work_directory/stop ]; do sleep 0.02; done" COMMIT &
sleep 1
request_lasting_cutover 1 2500ms >/dev/null 2>&1
suspend_replication
touch "$work_directory/commit"
wait_for_synchronous_wait
sleep 10
first_read=$(run_on_router "SELECT n FROM proj WHERE id = 1")
fail_over_source
for _ in {1..5}; do second_read=$(run_on_router "SELECT n FROM proj WHERE id = 1") && break; done
[ -n "$second_read" ] || exit
((second_read >= ${first_read:-0})) || record_failure "read $first_read before the failover, and $second_read after it"
finish_case
