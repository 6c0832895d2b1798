#!/bin/bash
# The cells are added with a role without superuser, so they have no event triggers. The table job has `hide_unowned`. A migration adds a policy for the
# application's web role, without FORCE. The next migration, as the table's owner, replaces a column: add, backfill, drop. No move runs.
# Expected: a migration is refused, or the backfill sees every row. If the option is refused, the case first applies the printed remedy. CONTROL=1 adds the cells as the superuser.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_as_admin_on_cells "CREATE ROLE web"
run_on_cells "CREATE TABLE job(id bigint PRIMARY KEY, org int NOT NULL, arguments text)"
run_on_source "INSERT INTO job VALUES (1, 1, '[1]'), (2, 2, '[2]')" || exit
superuser_dsn=$CELL_1_DSN target_superuser_dsn=$CELL_2_DSN
[ "${CONTROL:-0}" = 1 ] || use_prepared_role
register_cells
echo "  public.job: {column: org, hide_unowned: true}" >>"$work_directory/tenancy.yaml"
if ! output=$(apply_tenancy "$work_directory/tenancy.yaml" 2>&1); then
  remedy=$(grep -om1 'SELECT cellshift[a-z_.]*()' <<<"$output") || exit
  run_sql "$superuser_dsn" "$remedy" && run_sql "$target_superuser_dsn" "$remedy" && apply_tenancy "$work_directory/tenancy.yaml" || exit
fi

run_migration "ALTER TABLE job ENABLE ROW LEVEL SECURITY; CREATE POLICY tenant_isolation ON job TO web USING (org = current_setting('cellshift.tenant')::int)" || finish_case
run_migration "ALTER TABLE job ADD COLUMN payload jsonb; UPDATE job SET payload = arguments::jsonb; ALTER TABLE job DROP COLUMN arguments" || finish_case
expect_equal "payloads, read by a superuser" "[1],[2]" "$(run_sql "$superuser_dsn" "SELECT string_agg(coalesce(payload::text, 'NULL'), ',' ORDER BY id) FROM job")"
finish_case
