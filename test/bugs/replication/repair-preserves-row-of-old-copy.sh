#!/bin/bash
# During reverse replication, a migration moves the rows of a local table into an owned one. Some are the departed tenant's.
# Expected: the migration is refused, or the rows are in the table or preserved, also after the purge. CONTROL=1 uses a resident's rows.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
tenant=1
[ "${CONTROL:-0}" = 1 ] && tenant=2
run_on_cells "CREATE TABLE draft(id bigint PRIMARY KEY, org int NOT NULL); CREATE TABLE article(LIKE draft INCLUDING ALL)"
run_on_source "INSERT INTO draft SELECT n, $tenant FROM generate_series(1, 100) n" || exit
register_cells 'public.draft: local'
start_ready_move
run_cutover
wait_until_audit_passed

run_migration "INSERT INTO article TABLE draft; DELETE FROM draft"
sleep 10
cellshift move purge 1 --timeout 60s >/dev/null || exit
expect_equal "rows in the tables or preserved" 100 "$(run_sql "$CELL_1_DSN" "SELECT (SELECT count(*) FROM public.draft) + (SELECT count(*) FROM public.article)
  + (SELECT count(*) FROM cellshift.copy_audit_difference WHERE relation = 'public.article' AND old_rows IS NOT NULL)")"
finish_case
