#!/usr/bin/env bash
# A cell's share of a sequence is replaced, by a move to that cell, between pg_dump's snapshot and its read of the sequence's position.
# --snapshot only makes that interval long enough. Expected: the dump restores. CONTROL=1 takes the snapshot after the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
register_cells 2>/dev/null
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null && cellshift move audit 1 >/dev/null || exit
open_session dump "$CELL_1_DSN"
export_snapshot() { snapshot=$(run_in_session dump "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT pg_export_snapshot()") || exit; }
is_control || export_snapshot
cellshift move revert 1 --timeout 60s >/dev/null || exit
is_control && export_snapshot
pg_dump --snapshot "$snapshot" "$CELL_1_DSN" >"$work_directory/dump.sql" || exit
run_sql "$CELL_1_DSN" "CREATE DATABASE restored" || exit
expect_equal "errors of the restore" "" "$(run_sql "${CELL_1_DSN/\/app\?//restored?}" <"$work_directory/dump.sql" 2>&1 >/dev/null | grep ERROR)"
finish_case
