#!/usr/bin/env bash
# After its cutover, tenant 1 deletes a shared row, and reverse replication deletes the old cell's. Tenant 2 then creates a row with that key.
# Expected: the insertion succeeds, since no cell has such a row. CONTROL=1 inserts another key.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE hostname(name text PRIMARY KEY); CREATE TABLE site(id int PRIMARY KEY, org int NOT NULL, hostname text REFERENCES hostname)"
register_cells 'public.hostname: shared'
run_on_router "INSERT INTO hostname VALUES ('a.example'); INSERT INTO site VALUES (1, 1, 'a.example')" || exit
start_ready_move
run_cutover
run_on_router "DELETE FROM site WHERE id = 1; DELETE FROM hostname WHERE name = 'a.example'" || exit
wait_until 60 has_result "$CELL_1_APP_DSN" "SELECT count(*) FROM hostname" 0 || exit
name=a.example
! is_control || name=b.example
insert_hostname() { result=$(run_sql "$(get_router_dsn 2)" "INSERT INTO hostname VALUES ('$name'); INSERT INTO site VALUES (2, 2, '$name')" 2>&1); }
wait_until 8 insert_hostname
expect_equal "error of the neighbour's insertion" "" "$(head -1 <<<"$result")"
if [ -z "$result" ]; then
  cellshift move purge 1 --timeout 60s >/dev/null
  expect_equal "the neighbour's row after the purge" "$name" "$(run_sql "$(get_router_dsn 2)" "SELECT name FROM hostname")"
fi
finish_case
