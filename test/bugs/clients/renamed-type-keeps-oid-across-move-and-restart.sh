#!/usr/bin/env bash
# An enum is renamed, and a composite type gains an attribute. The tenant then moves, and the router and the controller restart.
# Expected: new connections see the OIDs that a pool has cached before the migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../documented/helpers.bash"
start_cluster
create_fixture
run_on_cells "CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE price AS (net int)"
register_cells
expected=$(run_on_router "SELECT 'mood[]'::regtype::oid, 'price'::regtype::oid") || exit
# The coordinator publishes a cell's connections with its first sample of the types.
has_samples() { [ "$(cellshift cell list --json | grep -o '"budget"' | wc -l)" = 2 ]; }
wait_until 60 has_samples || exit
run_on_cells "ALTER TYPE mood RENAME TO temper; ALTER TYPE price ADD ATTRIBUTE tax int"
query="SELECT 'temper[]'::regtype::oid, 'price'::regtype::oid"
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
