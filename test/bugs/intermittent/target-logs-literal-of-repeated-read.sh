#!/usr/bin/env bash
# Routers repeat a tenant's reads on the target to warm its cache, with a statement_timeout of 500 ms. A read that succeeds for its client takes longer.
# Expected: its literal is in no server's log. CONTROL=1 makes the read fast.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --pg-setting effective_cache_size=1MB
create_fixture
run_on_source "INSERT INTO proj(id, org, body) SELECT id, 1, repeat(md5(id::text), 30) FROM generate_series(100, 10000) id" "ANALYZE proj" || exit
register_cells
start_ready_move
row_count=3000; is_control && row_count=1
start_writer "SELECT count(*) FROM proj a, proj b WHERE a.org = 1 AND b.id < 100 + $row_count AND (a.id + b.id)::text <> 'private-literal'"
sleep 1
request_cutover
require_phase moved 90s
stop_writer
expect_equal "log entries with the literal" 0 "$(cat "$cluster_directory"/cell-*.log | grep -c private-literal)"
finish_case
