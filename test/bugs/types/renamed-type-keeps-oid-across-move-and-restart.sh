#!/usr/bin/env bash
# An enum and a view are renamed, and a composite type gains an attribute. The tenant then moves, and the router and the controller restart.
# Expected: new connections see the OIDs that a pool has cached before the migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE price AS (net int); CREATE VIEW summary AS SELECT 1 AS n"
register_cells
expected=$(run_on_router "SELECT 'mood[]'::regtype::oid, 'price'::regtype::oid, 'summary'::regtype::oid") || exit
run_on_cells "ALTER TYPE mood RENAME TO temper; ALTER TYPE price ADD ATTRIBUTE tax int; ALTER VIEW summary RENAME TO report"
query="SELECT 'temper[]'::regtype::oid, 'price'::regtype::oid, 'report'::regtype::oid"
expect_equal "OIDs after the migration" "$expected" "$(run_on_router "$query")"
start_ready_move
run_cutover
wait_until 60 has_result "$(get_router_dsn 1)" "$query" "$expected"
expect_equal "OIDs after the move" "$expected" "$(run_on_router "$query")"
stop_node router-1 KILL
stop_node controller-1 KILL
restart_processes
wait_until 60 has_result "$(get_router_dsn 1)" "SELECT 1" 1 || exit
expect_equal "OIDs after the restart" "$expected" "$(run_on_router "$query")"
finish_case
