#!/usr/bin/env bash
# An earlier release has set up `hide_unowned` on the tables job and task. The application gives task a policy for its web role before the upgrade, and job one after it.
# A migration then replaces a column of each: add, backfill, drop. Expected: no value is lost. FORCE on task can be the application's, so it stays,
# and the migration is refused until the printed remedy has run. RELEASE selects the earlier release.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
. "$(dirname "$0")/../support/earlier_release.bash"
use_release "${RELEASE:-54ffe4b}"
start_cluster
create_fixture
run_as_admin_on_cells "CREATE ROLE web"
run_on_cells "CREATE TABLE job(id bigint PRIMARY KEY, org int NOT NULL, arguments text); CREATE TABLE task(LIKE job INCLUDING ALL)"
run_on_source "INSERT INTO job VALUES (1, 1, '[1]'), (2, 2, '[2]'); INSERT INTO task TABLE job" || exit
register_cells "public.job: {column: org, hide_unowned: true}" "public.task: {column: org, hide_unowned: true}"
format_policy() { echo "ALTER TABLE $1 ENABLE ROW LEVEL SECURITY; CREATE POLICY tenant_isolation ON $1 TO web USING (org = current_setting('cellshift.tenant')::int)"; }
format_backfill() { echo "UPDATE $1 SET payload = arguments::jsonb; ALTER TABLE $1 DROP arguments"; }
run_on_cells "ALTER TABLE job ADD payload jsonb; ALTER TABLE task ADD payload jsonb; $(format_policy task)"

upgrade_process controller-1
upgrade_process mover-1
wait_until 60 has_current_fence "$CELL_1_DSN" && wait_until 60 has_current_fence "$CELL_2_DSN" || exit
wait_until 60 cellshift cell add cell-1 --dsn "$CELL_1_DSN" && wait_until 60 cellshift cell add cell-2 --dsn "$CELL_2_DSN" || exit
run_on_cells "ALTER TABLE task ADD priority int"
expect_equal "FORCE that can be the application's" t "$(run_on_source "SELECT relforcerowsecurity FROM pg_class WHERE oid = 'task'::regclass")"

migration="$(format_policy job); $(format_backfill job); $(format_backfill task)"
if ! output=$(run_migration "$migration" 2>&1); then
  echo "$output"
  remedy=$(grep -om1 'ALTER TABLE public.task NO FORCE ROW LEVEL SECURITY' <<<"$output") || exit
  run_on_cells "$remedy"
  run_migration "$migration" || exit
fi
for table in job task; do
  expect_equal "payloads of $table" "[1],[2]" "$(run_sql "$CELL_1_DSN" "SELECT string_agg(coalesce(payload::text, 'NULL'), ',' ORDER BY id) FROM $table")"
done
finish_case
