#!/usr/bin/env bash
# Before its copy audit has ended, tenant 1 gives a row the unique path that tenant 2 has on the old cell, and keeps updating that row. Nobody requests a revert.
# Expected: the audit ends, and the purge deletes the old copy. CONTROL=1 takes another path.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
# The audit of these rows outlasts a round.
run_on_source "INSERT INTO note SELECT generate_series(1, 50000), 2; ANALYZE note" || exit
register_cells
start_ready_move
path=c
! is_control || path=d
# The first update follows the activation within 10 ms.
{ run_on_target "DO \$\$ BEGIN WHILE NOT cellshift.is_owned('1') AND clock_timestamp() < statement_timestamp() + interval '60 s' LOOP PERFORM pg_sleep(0.01); COMMIT; END LOOP;
    WHILE clock_timestamp() < statement_timestamp() + interval '200 s' LOOP
      PERFORM cellshift.check_owner('1'); UPDATE proj SET path = '$path', n = n + 1 WHERE id = 1; COMMIT; PERFORM pg_sleep(0.01);
    END LOOP; END \$\$"; } >/dev/null 2>&1 &
run_cutover
cellshift move purge 1 --timeout 60s >/dev/null 2>&1
expect_equal "error of the repeated purge" "" "$(cellshift move purge 1 --timeout 60s 2>&1 | grep -m1 '^Error')"
finish_case
