#!/usr/bin/env bash
# After its move, tenant 1 inserts an immutable row and a reference to it, which reach the old copy. The owner is restored to an earlier time.
# Expected: the old cell preserves both rows, and `move restore` writes both to the owner.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE blob(hash text PRIMARY KEY, body text); ALTER TABLE proj ADD blob text REFERENCES blob"
register_cells 'public.blob: {kind: shared, immutable: true}'
cellshift move start 1 --to cell-2 --wait --timeout 90s >/dev/null && cellshift move audit 1 --timeout 90s >/dev/null || exit
run_on_router "INSERT INTO blob VALUES ('earlier', 'kept')" || exit
copy_cell_files cell-2
wait_until 60 run_on_router "INSERT INTO blob VALUES ('later', 'lost'); INSERT INTO proj(id, org, blob) VALUES (10, 1, 'later')" &&
  wait_until 90 has_result "$CELL_1_DSN" "SELECT (SELECT count(*) FROM blob), blob FROM proj WHERE id = 10" "2|later" || exit
lose_later_commits cell-2 "$CELL_2_DSN"
wait_until 90 has_result "$CELL_1_DSN" "SELECT count(*) FROM proj WHERE id = 10" 0 && cellshift move audit 1 --timeout 90s >/dev/null || exit
expect_equal "preserved keys" "public.blob{later} public.proj{10}" "$(run_sql "$CELL_1_DSN" "SELECT relation || key::text FROM cellshift.copy_audit_difference ORDER BY 1" | xargs)"

cellshift move restore 1 --dsn "$CELL_1_DSN" --timeout 90s
cellshift move restore 1 --dsn "$CELL_1_DSN" --timeout 90s --confirm all
expect_equal "restored rows" lost "$(run_sql "$CELL_2_DSN" "SELECT blob.body FROM proj JOIN blob ON hash = proj.blob WHERE id = 10")"
finish_case
