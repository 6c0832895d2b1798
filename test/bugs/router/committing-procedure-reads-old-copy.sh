#!/usr/bin/env bash
# A routed procedure of tenant 1 counts the tenant's projects in a new transaction every 100 ms. The tenant is cut over and purged meanwhile.
# Expected: the call fails, or every count is 2. Control: no cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE PROCEDURE get_minimum_count(INOUT row_count bigint) LANGUAGE plpgsql AS \$\$ BEGIN
    FOR iteration IN 1..400 LOOP
      SELECT count(*) INTO row_count FROM proj WHERE org = 1;
      EXIT WHEN row_count < 2;
      PERFORM pg_sleep(0.1); COMMIT;
    END LOOP; END \$\$"
register_cells
start_ready_move
open_session client "$(get_router_dsn 1)"
send_to_session client "CALL get_minimum_count(NULL)"
sleep 1
is_control || { cellshift move cutover 1 --timeout 60s && cellshift move purge 1 --timeout 60s; } >/dev/null 2>&1
expect_match "project count" '^(2|(ERROR|FATAL).*)$' "$(read_from_session client 90)"
finish_case
