#!/usr/bin/env bash
# A function assigns pg_trgm.similarity_threshold for the session, on a connection that has loaded pg_trgm. Another client then uses the router's only pooled connection.
# Expected: the first client's search still uses its threshold, and deletes the same rows as on a direct connection.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE EXTENSION pg_trgm;
  CREATE FUNCTION require_close_match() RETURNS void LANGUAGE plpgsql AS \$\$ BEGIN SET pg_trgm.similarity_threshold = 0.9; END \$\$"
run_on_source "UPDATE proj SET body = CASE id WHEN 1 THEN 'quarterly report' ELSE 'quarterly review' END" || exit
register_cells
start_extra_router --pool-size 1
search_sql="SELECT count(*) FROM proj WHERE org = 1 AND body % 'quarterly report'"
# An earlier search loads the library.
run_on_router "$search_sql" >/dev/null || exit
open_session client "$(get_router_dsn 1)"
run_in_session client "SELECT FROM require_close_match()"
expect_equal "matches before the hand-over" 1 "$(run_in_session client "$search_sql")"
expect_equal "matches of another client" 2 "$(run_on_router "$search_sql")"
expect_equal "threshold after the hand-over" 0.9 "$(run_in_session client "SHOW pg_trgm.similarity_threshold")"
expect_equal "deleted rows" 1 "$(run_in_session client "DELETE FROM proj WHERE org = 1 AND body % 'quarterly report' RETURNING id" | xargs)"
finish_case
