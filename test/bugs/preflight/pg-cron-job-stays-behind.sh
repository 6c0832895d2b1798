#!/usr/bin/env bash
# Only the source schedules the job that sends the tenant's reminders, and the tenant collides on the target. Requires Debian's postgresql-15-cron.
# Expected: the plan names the job until the target has it. An isolated database, which cannot have the extension, needs the job too.
CELLSHIFT_PG_BIN=/usr/lib/postgresql/15/bin; export CELLSHIFT_PG_BIN
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --pg-setting shared_preload_libraries=pg_cron --pg-setting cron.database_name=app --pg-setting cron.use_background_workers=on; create_fixture
run_as_admin_on_cells "CREATE EXTENSION pg_cron; GRANT USAGE ON SCHEMA cron TO app"
register_cells
job="'send_reminders', '0 0 1 1 *', 'UPDATE proj SET n = n + 1 WHERE cellshift.is_owned(org::text)'"
run_sql "$CELL_1_DSN" "SELECT FROM cron.schedule($job)" || exit
expect_match "plan without the job" 'pg_cron job send_reminders of cell cell-1' "$(cellshift move plan 1 --to cell-2 2>&1 | grep ^Blocking)"
run_sql "$CELL_2_DSN" "SELECT FROM cron.schedule($job)" || exit
expect_equal "plan with the job" "" "$(cellshift move plan 1 --to cell-2 2>&1 | grep ^Blocking)"

run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'z')" || exit
cellshift move start 1 --to cell-2 --on-collision isolate --wait --timeout 90s >/dev/null 2>&1
expect_match "isolation without the job" 'pg_cron job send_reminders of cell cell-1' "$(get_move_field error)"
run_sql "$CELL_2_DSN" "SELECT cron.schedule_in_database(${job/send_/isolated_}, datname) FROM pg_database WHERE starts_with(datname, 'app_')" >/dev/null || exit
start_ready_move --on-collision isolate; run_cutover
expect_equal "rows of the tenant" 2 "$(run_on_router "SELECT count(*) FROM proj WHERE org = 1")"
finish_case
