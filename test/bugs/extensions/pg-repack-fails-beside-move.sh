#!/usr/bin/env bash
# pg_repack copies all rows of a table into a work table, also those of an import or an old copy. Requires Debian's postgresql-15-repack.
# Expected: it succeeds on both cells before and after the cutover, and the fence still refuses the copy's tenant.
CELLSHIFT_PG_BIN=/usr/lib/postgresql/15/bin; export CELLSHIFT_PG_BIN
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture
run_as_admin_on_cells "CREATE EXTENSION pg_repack"
run_on_source "INSERT INTO proj(id, org) SELECT g, 1 + g % 2 FROM generate_series(10, 2000) g" || exit
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) SELECT g, 3 FROM generate_series(100000, 101000) g" || exit
register_cells
# run_repack DSN prints the errors.
run_repack() {
  [[ $1 =~ //([^:]+):([^@]+)@([^:]+):([0-9]+)/app ]] || exit # pg_repack accepts no URL.
  PGPASSWORD=${BASH_REMATCH[2]} pg_repack --username "${BASH_REMATCH[1]}" --host "${BASH_REMATCH[3]}" --port "${BASH_REMATCH[4]}" \
    --dbname app --table public.proj --wait-timeout 300 2>&1 | grep -E 'ERROR|WARNING|DETAIL'
}
# check_repack LABEL DSN
check_repack() {
  local file_sql="SELECT pg_relation_filenode('proj')" file
  file=$(run_sql "$2" "$file_sql")
  expect_equal "errors on $1" "" "$(run_repack "$2")"
  expect_equal "new file on $1" t "$(run_sql "$2" "$file_sql <> $file")"
}
start_writer "UPDATE proj SET n = n + 1 WHERE id = 1"
start_ready_move
check_repack "the source before the cutover" "$CELL_1_DSN"
check_repack "the target before the cutover" "$CELL_2_DSN"

# pg_repack waits for this transaction with its trigger in place, which must not stop the rounds or admit the tenant's writes.
open_session blocker "$CELL_2_APP_DSN"
run_in_session blocker "BEGIN; SELECT FROM org" >/dev/null
run_repack "$CELL_2_DSN" >"$work_directory/repack_errors" &
repack_pid=$!
wait_until 120 has_result "$CELL_2_DSN" "SELECT count(*) FROM pg_trigger WHERE tgname = 'repack_trigger'" 1 || exit
run_on_router "UPDATE proj SET body = 'during' WHERE id = 2" || exit
wait_until 120 has_result "$CELL_2_DSN" "SELECT body FROM proj WHERE id = 2" during || record_failure "no round during pg_repack"
expect_match "write to the import" "does not own" "$(run_on_target "UPDATE proj SET n = 0 WHERE id = 2" 2>&1)"
close_session blocker; wait "$repack_pid"
expect_equal "errors of the delayed run" "" "$(cat "$work_directory/repack_errors")"

run_cutover 180s
check_repack "the old copy" "$CELL_1_DSN"
check_repack "the target after the cutover" "$CELL_2_DSN"
stop_writer
expect_match "write to the old copy" "does not own" "$(run_on_source "UPDATE proj SET n = 0 WHERE id = 2" 2>&1)"
expect_equal "acknowledged increments" "$acknowledged_count" "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
expect_equal "rows of the tenant" 998/during "$(run_on_router "SELECT count(*) || '/' || max(body) FROM proj WHERE org = 1")"
finish_case
