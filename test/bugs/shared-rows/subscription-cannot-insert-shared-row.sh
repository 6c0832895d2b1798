#!/usr/bin/env bash
# A superuser's subscription fills a shared table of a cell, before and during a move.
# Expected: a published row arrives. CONTROL=1 declares the table local.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
table_sql="CREATE TABLE users(id int PRIMARY KEY, email text)"
run_on_cells "$table_sql"
kind='{kind: shared, unreferenced: stay}'; is_control && kind=local
register_cells "public.users: $kind"
publisher_dsn=${CELL_2_DSN/\/app\?//postgres?}
run_sql "$publisher_dsn" "$table_sql" "CREATE PUBLICATION directory FOR TABLE users" || exit
run_sql "$CELL_1_DSN" "CREATE SUBSCRIPTION directory CONNECTION '$publisher_dsn' PUBLICATION directory WITH (copy_data = false)" 2>/dev/null || exit
run_sql "$publisher_dsn" "INSERT INTO users VALUES (1, 'a@example.com')" || exit
wait_until 60 has_result "$CELL_1_DSN" "SELECT EXISTS (TABLE users) OR apply_error_count > 0 FROM pg_stat_subscription_stats" t || exit
grep -rh --include='*.log' 'deferred trigger' "$cluster_directory" | head -1
expect_equal "replicated rows" 1 "$(run_on_source "SELECT count(*) FROM users")"
((failure_count == 0)) || finish_case

# During a move, it inserts more than 32 rows, and reuses a key of the tenant.
start_ready_move
run_on_router "INSERT INTO users VALUES (2)" "DELETE FROM users WHERE id = 2" || exit
run_sql "$publisher_dsn" "INSERT INTO users SELECT generate_series(2, 100)" || exit
wait_until 60 has_result "$CELL_1_DSN" "SELECT count(*) FROM users" 100
expect_equal "replicated rows during a move" 100 "$(run_on_source "SELECT count(*) FROM users")"
run_cutover
expect_equal "rows on the target" 0 "$(run_on_target "SELECT count(*) FROM users")"
finish_case
