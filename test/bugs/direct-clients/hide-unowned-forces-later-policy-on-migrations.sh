#!/bin/bash
# The table job has `hide_unowned`. A later migration enables row security on it, without FORCE, with a policy for the application's web role.
# The next migration, as the table's owner, replaces a column: add, backfill, drop. No move runs.
# Expected: the backfill sees every row (docs/coexistence.md), and a file without the option undoes FORCE. CONTROL=1 has no `hide_unowned`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_as_admin_on_cells "CREATE ROLE web"
run_on_cells "CREATE TABLE job(id bigint PRIMARY KEY, org int NOT NULL, arguments text)"
run_on_source "INSERT INTO job VALUES (1, 1, '[1]'), (2, 2, '[2]')" || exit
is_hidden=true
[ "${CONTROL:-0}" = 1 ] && is_hidden=false
register_cells "public.job: {column: org, hide_unowned: $is_hidden}"

run_migration "ALTER TABLE job ENABLE ROW LEVEL SECURITY; CREATE POLICY tenant_isolation ON job TO web USING (org = current_setting('cellshift.tenant')::int)" || exit
sleep 3
if run_migration "ALTER TABLE job ADD COLUMN payload jsonb; UPDATE job SET payload = arguments::jsonb; ALTER TABLE job DROP COLUMN arguments"; then
  expect_equal "payloads, read by a superuser" "[1],[2]" "$(run_sql "$CELL_1_DSN" "SELECT string_agg(coalesce(payload::text, 'NULL'), ',' ORDER BY id) FROM job")"
fi
sed -i 's/hide_unowned: true/hide_unowned: false/' "$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" || exit
expect_equal "rows that the owner sees without hide_unowned" 2 "$(run_on_source "SELECT count(*) FROM job")"
finish_case
