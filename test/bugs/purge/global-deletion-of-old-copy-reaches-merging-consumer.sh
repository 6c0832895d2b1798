#!/usr/bin/env bash
# Tenant 1 has left the global home with --no-reverse. It assigns an issue to another user, and the former assignee is deleted, which cascades to the old copy only.
# Expected: a consumer that merges the cells, and skips replication origins, gets no deletion of the issue. CONTROL=1 purges the old copy first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/migrations.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE users(id bigint PRIMARY KEY);
  CREATE TABLE issue(id bigint PRIMARY KEY, org int NOT NULL, assignee bigint REFERENCES users ON DELETE CASCADE)"
run_on_target "INSERT INTO org VALUES (3)" || exit
run_on_source "INSERT INTO users VALUES (10), (11); INSERT INTO issue VALUES (1, 1, 10)" || exit
register_global_cells
cellshift move start 1 --to cell-2 --no-reverse --wait --timeout 120s >/dev/null || exit
wait_until_audit_passed
wait_until 60 has_result "$CELL_1_DSN" "SELECT state FROM cellshift.ownership WHERE tenant = '1'" sealed || exit
run_on_router "UPDATE issue SET assignee = 11 WHERE id = 1" || exit
if is_control; then cellshift move purge 1 >/dev/null || exit; fi
run_sql "$CELL_1_DSN" "SELECT FROM pg_create_logical_replication_slot('warehouse', 'test_decoding')" || exit
run_sql "$(get_cell_router_dsn cell-1)" "DELETE FROM users WHERE id = 10" || exit
expect_equal "deletions of the old copy without an origin" 0 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM pg_logical_slot_get_changes('warehouse', NULL, NULL, 'only-local', 'on')
  WHERE data LIKE 'table public.issue: DELETE:%'")"
finish_case
