#!/usr/bin/env bash
# After the cutover, `cellshift migrate` converts the keys of a shared table to lower case.
# Expected: it succeeds, the old cell refuses a write to the tenant's row, and the purge deletes it. CONTROL=1 updates another column.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE hostname(name text PRIMARY KEY, token text);
  CREATE TABLE site(id int PRIMARY KEY, org int NOT NULL, hostname text REFERENCES hostname ON UPDATE CASCADE)"
register_cells 'public.hostname: shared'
run_on_router "INSERT INTO hostname VALUES ('A.example', 'First'); INSERT INTO site VALUES (1, 1, 'A.example')" || exit
start_ready_move --no-reverse
run_cutover
wait_until_audit_passed
column=name
! is_control || column=token
expect_equal "error of the migration" "" "$(run_migration "UPDATE hostname SET $column = lower($column)" 2>&1 | grep -i '^error' | head -1)"
((failure_count == 0)) || finish_case
run_on_router "UPDATE hostname SET token = 'second'" || exit
expect_equal "result of a stale write on the old cell" "ERROR:  40001" "$(try_sql "$CELL_1_APP_DSN" "UPDATE hostname SET token = 'stale' RETURNING 'accepted'")"
expect_equal "error of the purge" "" "$(cellshift move purge 1 --timeout 60s 2>&1 | grep -m1 '^Error')"
expect_equal "rows on the old cell after the purge" 0 "$(run_on_source "SELECT count(*) FROM hostname")"
finish_case
