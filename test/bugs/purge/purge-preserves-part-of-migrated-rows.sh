#!/usr/bin/env bash
# A migration moves the values of a local table into the rows of two old copies, beyond the size limit of the preserved rows.
# Expected: the purge of tenant 1 needs a waiver. Tenant 2 has moved on, so no audit reaches its copy, and its purge preserves every row.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster --cells 3
create_fixture
row_count=6000
run_on_cells "CREATE TABLE attachment(id bigint PRIMARY KEY, payload text)"
run_on_source "INSERT INTO proj(id, org) SELECT id, 1 + id % 2 FROM generate_series(101, 100 + 2 * $row_count) id;
  INSERT INTO attachment SELECT id, md5(id::text) FROM proj WHERE id > 100" || exit
pg_dump --schema-only "$CELL_2_APP_DSN" | run_sql "$CELL_3_APP_DSN" >/dev/null || exit
register_cells 'public.attachment: local'
cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null || exit
move_tenant() { cellshift move start "$1" --to "$2" --max-streams 1 --unthrottled --wait --timeout 90s >/dev/null && cellshift move audit "$1" --timeout 90s >/dev/null || exit; }
move_tenant 1 cell-2; move_tenant 2 cell-2; move_tenant 2 cell-3
arm_failpoint mover-1 audit/reduce-size-limit enable
run_migration "UPDATE proj SET body = payload FROM attachment WHERE attachment.id = proj.id; DELETE FROM attachment" </dev/null || exit

# count_payloads TENANT prints the number of its values that cell-1 has in the old copy or among the preserved rows.
count_payloads() {
  run_sql "$CELL_1_DSN" "SELECT count(DISTINCT body) FROM (TABLE proj UNION ALL SELECT preserved.* FROM cellshift.copy_audit_difference, unnest(old_rows::proj[]) preserved) rows WHERE org = $1"
}
# The purge starts after the repair, or after the audit that prevents it.
is_decided() { has_result "$CELL_1_DSN" "SELECT count(body) FROM proj WHERE org = 1" 0 || cellshift move status 1 | grep -q "copy audit *failed"; }
wait_until 120 is_decided || exit
expect_match "purge of tenant 1" 'size limit.*--waive' "$(cellshift move purge 1 --timeout 120s 2>&1 | tail -3)"
expect_equal "values of tenant 1" "$row_count" "$(count_payloads 1)"
cellshift move audit 1 --waive >/dev/null && cellshift move purge 1 --timeout 120s >/dev/null && cellshift move purge 2 --timeout 120s >/dev/null || exit
expect_equal "values of tenant 2" "$row_count" "$(count_payloads 2)"
expect_equal "rows of the old copies" 0 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM proj")"
finish_case
