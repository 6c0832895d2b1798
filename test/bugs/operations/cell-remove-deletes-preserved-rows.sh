#!/usr/bin/env bash
# The tenants move to cell-2, which is then restored from a dump and so loses 5 acknowledged rows. The purge of cell-1 preserves those rows.
# Expected: `cell remove cell-1` refuses until the operator has deleted their records.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --cells 3; create_fixture; register_cells
{ cellshift cell drain cell-1 --wait && cellshift move audit 1 --timeout 60s && cellshift move audit 2 --timeout 60s; } >/dev/null || exit
pg_dump "$CELL_2_DSN" >"$work_directory/dump.sql" || exit
run_on_router "INSERT INTO proj(id, org, path) SELECT g, 1, 'late-' || g FROM generate_series(11, 15) g" || exit
wait_until 60 has_result "$CELL_1_DSN" "SELECT count(*) FROM proj WHERE path LIKE 'late-%'" 5 || exit

stop_node cell-2 QUIT
psql -Xq "$CELL_3_DSN" <"$work_directory/dump.sql" >/dev/null 2>&1
{ cellshift cell add cell-2 --dsn "$CELL_3_DSN" && cellshift move purge 1 --timeout 60s && cellshift move purge 2 --timeout 60s; } >/dev/null || exit
count_preserved_rows() { try_sql "$CELL_1_DSN" "SELECT count(*) FROM cellshift.copy_audit_difference WHERE old_rows::text LIKE '%late-%'"; }
[ "$(count_preserved_rows)" = 5 ] || exit

expect_match "error of cell remove" "preserves 5 rows" "$(cellshift cell remove cell-1 2>&1)"
expect_equal "preserved rows" 5 "$(count_preserved_rows)"
run_sql "$CELL_1_DSN" "DELETE FROM cellshift.copy_audit_difference"
expect_equal "error of cell remove after their deletion" "" "$(cellshift cell remove cell-1 2>&1 >/dev/null)"
finish_case
