#!/usr/bin/env bash
# A migration renames an empty table and its integer sequence, as Rails' rename_table does, on three cells.
# Expected: a tenant can then move to cell-1, since no ID has been issued. CONTROL=1 renames only the table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --cells 3
create_fixture
run_on_cells "CREATE TABLE ticket(id serial PRIMARY KEY, org int NOT NULL)"
pg_dump --schema-only --no-owner "$CELL_1_APP_DSN" | run_sql "$CELL_3_APP_DSN" >/dev/null || exit
register_cells 2>/dev/null
cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null 2>&1 || exit
run_sql "$CELL_3_APP_DSN" "INSERT INTO org VALUES (4)" || exit
wait_until 90 has_result "$(get_router_dsn 4)" "SELECT 1" 1 || exit
sequence_name=public.issue_id_seq rename_sql="ALTER TABLE ticket RENAME TO issue; ALTER SEQUENCE ticket_id_seq RENAME TO issue_id_seq"
if is_control; then sequence_name=public.ticket_id_seq rename_sql="ALTER TABLE ticket RENAME TO issue"; fi
# The wait for each share fixes the order of the grants.
for dsn in "$CELL_1_DSN" "$CELL_2_DSN" "$CELL_3_DSN"; do
  run_sql "$dsn" "$rename_sql" || exit
  wait_until 90 has_result "$dsn" "SELECT count(*) FROM cellshift.sequence_share WHERE sequence_name = '$sequence_name'" 1 || exit
  run_sql "$dsn" "SELECT sequence_name, first_value, last_value FROM cellshift.sequence_share ORDER BY 2"
done
output=$(cellshift move start 4 --to cell-1 --wait --timeout 90s 2>&1) || record_failure "move after the migration: $(grep -m1 sequences: <<<"$output")"
finish_case
