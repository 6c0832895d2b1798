#!/usr/bin/env bash
# A virtual generated column (PostgreSQL 18) divides by a column that is 0 in one row. The server stores that row, and fails only a read of the virtual column.
# Expected: the move copies the stored values and succeeds. If it fails or is aborted, its cleanup ends.
# CONTROL=1 has no such row.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture
run_on_cells "CREATE TABLE campaign(id int PRIMARY KEY, org int NOT NULL, clicks numeric, views int, click_rate numeric GENERATED ALWAYS AS (clicks / views))"
run_on_source "INSERT INTO campaign SELECT g, 1, 1, g FROM generate_series(1, 1000) g" || exit
[ -n "${CONTROL:-}" ] || run_on_source "INSERT INTO campaign VALUES (1001, 1, 0, 0)" || exit
register_cells; start_move
deadline=$((SECONDS + 45))
until [[ $(get_move_field phase) =~ ^(ready|failed)$ ]] || ((SECONDS > deadline)); do sleep 1; done
echo "error: $(get_move_field error); waiting for: $(get_move_field waiting_for); rows on the target: $(run_on_target "SELECT count(*) FROM campaign")"
expect_equal "phase" ready "$(get_move_field phase)"
run_on_source "UPDATE campaign SET views = 0, clicks = 2 WHERE id <= 600" "DELETE FROM campaign WHERE id = 1001" || exit
cellshift move abort 1 --timeout 120s >/dev/null 2>&1
expect_equal "phase after the abort" aborted "$(get_move_field phase)"
start_ready_move; run_cutover
run_on_router "UPDATE campaign SET clicks = 3 WHERE id <= 600" || exit
cellshift move purge 1 --timeout 120s >/dev/null 2>&1
expect_equal "phase after the purge" done "$(get_move_field phase)"
expect_equal "rows without views" 600 "$(run_on_router "SELECT count(*) FROM campaign WHERE views = 0 AND clicks = 3")"
finish_case
