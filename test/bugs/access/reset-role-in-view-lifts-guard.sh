#!/usr/bin/env bash
# A guarded role without a tenant reads a view through a router. The view's function runs RESET ROLE, and then reads the old copy of a moved tenant.
# Expected: an error, as on a direct connection. CONTROL=1 calls the function without the view.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/guarded_role.bash"
start_cluster; create_fixture
run_on_cells "CREATE FUNCTION read_counter() RETURNS int LANGUAGE plpgsql AS \$\$ BEGIN RESET ROLE; RETURN (SELECT n FROM proj WHERE id = 1); END \$\$;
  CREATE VIEW counter AS SELECT read_counter()"
register_cells
guard_app_role
# The move is refused until the router has replaced its earlier connections.
wait_until 60 cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1 || exit
stop_mover # This stops the reverse replication.
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
query="SELECT * FROM counter"
! is_control || query="SELECT read_counter()"
expect_match "direct connection" '42501$' "$(try_sql "$CELL_1_APP_DSN" "$query")"
expect_match "routed connection" '(42501|0A000)$' "$(try_sql "$(get_cell_router_dsn cell-1)" "$query")"
finish_case
