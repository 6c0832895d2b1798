#!/usr/bin/env bash
# The retention of pg_partman keeps expired partitions as tables, so an older cell has tables that a newer one never had. Requires Debian's postgresql-15-partman.
# Expected: the plan prints their declarations. During a move, new partitions, the retention and partition_data_time work on both cells.
CELLSHIFT_PG_BIN=/usr/lib/postgresql/15/bin; export CELLSHIFT_PG_BIN
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster; create_fixture
run_as_admin_on_cells "CREATE SCHEMA partman AUTHORIZATION app; CREATE EXTENSION pg_partman SCHEMA partman; GRANT ALL ON ALL TABLES IN SCHEMA partman TO app"
run_on_cells "CREATE TABLE event(id bigint, org int NOT NULL, created_at timestamptz NOT NULL, PRIMARY KEY (id, created_at)) PARTITION BY RANGE (created_at)"
run_on_source "SELECT partman.create_parent('public.event', 'created_at', 'native', 'daily', p_start_partition => (current_date - 10)::text)" \
  "INSERT INTO event SELECT g, 1 + g % 2, now() - (g % 9) * interval '1 day' FROM generate_series(1, 1000) g" \
  "INSERT INTO event SELECT 1000 + g, 1 + g % 2, now() - (30 + g % 3) * interval '1 day' FROM generate_series(1, 60) g" >/dev/null || exit
run_on_target "SELECT partman.create_parent('public.event', 'created_at', 'native', 'daily', p_start_partition => (current_date - 6)::text)" >/dev/null || exit
register_cells
# run_maintenance ASSIGNMENTS
run_maintenance() { run_on_cells "UPDATE partman.part_config SET infinite_time_partitions = true, $1; SELECT partman.run_maintenance()" >/dev/null; }
run_maintenance "retention = '5 days'"
expect_match "plan" "appears to be a detached partition of public.event" "$(cellshift move plan 1 --to cell-2 2>&1)"
cellshift move plan 1 --to cell-2 --declarations >>"$work_directory/tenancy.yaml" 2>/dev/null
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
start_ready_move

restart_count=$(grep -c 'the schema changed' "$cluster_directory/mover-1.log")
run_maintenance "premake = 8"
run_on_router "INSERT INTO event VALUES (2000, 1, now() + interval '7 days')" || exit
run_on_router "INSERT INTO event VALUES (2002, 1, now())" || exit
wait_until 120 has_result "$CELL_2_DSN" "SELECT count(*) FROM event WHERE id >= 2000" 2 || record_failure "no round after the new partitions"
expect_equal "restarts after new partitions" "$restart_count" "$(grep -c 'the schema changed' "$cluster_directory/mover-1.log")"

# Both cells detach partitions with rows of the tenant, which then move as tables of their own.
run_maintenance "retention = '2 days'"
detached=$(run_on_source "SELECT 'event_p' || to_char(current_date - 4, 'YYYY_MM_DD')")
expect_equal "errors of partition_data_time" "" "$(run_migration "SELECT partman.partition_data_time('public.event', 10)" 2>&1 | grep ERROR)"
expect_equal "rows of the default partitions" 0/0 "$(run_on_source "SELECT count(*) FROM event_default")/$(run_on_target "SELECT count(*) FROM event_default")"
((failure_count == 0)) || finish_case
run_cutover 60s
expect_equal_tables event "$detached"
expect_equal "repairs" 0 "$(grep -c 'verification found differences' "$cluster_directory/mover-1.log")"
finish_case
