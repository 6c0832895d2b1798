#!/usr/bin/env bash
# A row security policy admits every row if the setting app.project is unassigned (NULL). A client of tenant 2 runs SET LOCAL of that setting on the only pooled connection.
# Expected: a client of tenant 1 that never assigns it reads the same rows before and after. Control: the other client assigns another setting.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "ALTER TABLE proj ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
  CREATE POLICY project_scope ON proj USING (path = coalesce(current_setting('app.project', true), path))"
register_cells
start_extra_router --pool-size 1
open_session client "$(get_router_dsn 1)"
query="SELECT count(*) FROM proj WHERE org = 1"
expect_equal "row count before" 2 "$(run_in_session client "$query")"
setting_name=app.project; is_control && setting_name=app.other
run_sql "$(get_router_dsn 2)" "BEGIN" "SET LOCAL $setting_name = 'c'" "SELECT FROM proj" "COMMIT" || exit
expect_equal "row count after" 2 "$(run_in_session client "$query")"
finish_case
