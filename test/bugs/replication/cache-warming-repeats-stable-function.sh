#!/usr/bin/env bash
# The tenant exceeds the target's effective_cache_size, so routers repeat its reads there. A STABLE function counts its calls through dblink in another database.
# Expected: the count equals the number of the client's calls. Control: the function is VOLATILE.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --pg-setting effective_cache_size=1MB
create_fixture
counter_dsn=${CELL_1_DSN/\/app\?//postgres?}
run_sql "$counter_dsn" "CREATE TABLE call(id int)" || exit
run_as_admin_on_cells "CREATE EXTENSION dblink"
volatility=STABLE; is_control && volatility=VOLATILE
run_on_cells "CREATE FUNCTION meter_call() RETURNS text LANGUAGE plpgsql $volatility AS \$\$ BEGIN RETURN dblink_exec('$counter_dsn', 'INSERT INTO call VALUES (1)'); END \$\$"
run_on_source "INSERT INTO proj(id, org, body) SELECT id, 1, repeat(md5(id::text), 30) FROM generate_series(100, 10000) id" "ANALYZE proj" || exit
register_cells
start_ready_move
start_writer "SELECT meter_call() FROM proj WHERE id = 1"
request_cutover
require_phase moved 90s
stop_writer
expect_equal "calls" "$acknowledged_count" "$(run_sql "$counter_dsn" "SELECT count(*) FROM call")"
finish_case
