#!/usr/bin/env bash
# A guarded role without a tenant inserts into a local table, whose trigger runs RESET ROLE, reads a tenant's table, and assigns the earlier role again.
# Expected: an error through a router, as on a direct connection. That table can hold an old copy.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/guarded_role.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE report(project_count bigint);
  CREATE FUNCTION count_projects() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE earlier_role text := current_user;
    BEGIN RESET ROLE; NEW.project_count := (SELECT count(*) FROM proj); PERFORM set_config(''role'', earlier_role, true); RETURN NEW; END';
  CREATE TRIGGER count_projects BEFORE INSERT ON report FOR EACH ROW EXECUTE FUNCTION count_projects()"
register_cells 'public.report: local'
guard_app_role
wait_until 60 has_result "$(get_cell_router_dsn cell-1)" "SELECT count(*) FROM proj" "ERROR:  42501" || exit
insert_sql="INSERT INTO report DEFAULT VALUES RETURNING project_count"
expect_equal "direct connection" "ERROR:  42501" "$(try_sql "$CELL_1_APP_DSN" "$insert_sql")"
expect_match "routed connection" '^ERROR:  (42501|0A000)$' "$(try_sql "$(get_cell_router_dsn cell-1)" "$insert_sql")"
finish_case
