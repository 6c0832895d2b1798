#!/usr/bin/env bash
# The remainder of a string after COMMIT runs in an implicit transaction block. CONTROL=1 disables standby reads.
. "$(dirname "$0")/../lib.sh"
start_cluster --standbys 1; create_fixture; register_cells
standby_reads=on expected_recovery=t; [ "${CONTROL:-0}" = 1 ] && standby_reads=off expected_recovery=f
for _ in $(seq 50); do
  output=$(run_on_router "SET cellshift.edit_query_strings = on" "SET cellshift.standby_reads = $standby_reads" "BEGIN READ ONLY" \
    "SELECT inet_server_port() <> $(run_on_source "SELECT inet_server_port()")" "COMMIT; LOCK proj IN SHARE MODE" 2>&1)
  [ "${output:0:1}" = $expected_recovery ] && break; sleep 0.2
done
[ "${output:0:1}" = $expected_recovery ] || exit
expect_equal "output of the session" $expected_recovery "$output"
finish_case
