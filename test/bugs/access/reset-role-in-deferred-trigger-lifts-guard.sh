#!/usr/bin/env bash
# A guarded role without a tenant inserts into a local table, whose deferred trigger runs RESET ROLE and then reads a tenant's table.
# Expected: an error through a router, as on a direct connection. That table can hold an old copy.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/guarded_role.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE report(project_count bigint);
  CREATE FUNCTION count_projects() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RESET ROLE; UPDATE report SET project_count = (SELECT count(*) FROM proj); RETURN NULL; END';
  CREATE CONSTRAINT TRIGGER count_projects AFTER INSERT ON report INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION count_projects()"
register_cells 'public.report: local'
guard_app_role
wait_until 60 has_result "$(get_cell_router_dsn cell-1)" "SELECT count(*) FROM proj" "ERROR:  42501" || exit
statements=(BEGIN "INSERT INTO report DEFAULT VALUES" COMMIT)
expect_equal "direct connection" "ERROR:  42501" "$(try_sql "$CELL_1_APP_DSN" "${statements[@]}")"
expect_match "routed connection" '^ERROR:  (42501|0A000)$' "$(try_sql "$(get_cell_router_dsn cell-1)" "${statements[@]}")"
finish_case
