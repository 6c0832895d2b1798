#!/usr/bin/env bash
# A purge on a replica sleeps inside its DELETE, while it holds row locks. A global deletion cascades to one of those rows.
# Expected: the replica stays current, so the resident tenant 2 can reference a new user. CONTROL=1 deletes a user without memberships.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
GLOBAL_HOME=cell-2
start_cluster --pg-setting shared_buffers=16MB
create_global_fixture
# Each of the tenant's rows has its own page, as in a table of many tenants.
run_on_cells "CREATE INDEX ON member(org); CREATE INDEX ON member(user_id); INSERT INTO users SELECT n, n FROM generate_series(1, 3) n"
run_on_source "ALTER TABLE member SET (fillfactor = 10)" "INSERT INTO member SELECT n, CASE WHEN n % 15 = 0 THEN 1 ELSE 2 END, CASE WHEN n % 1500 = 0 THEN 1 ELSE 2 END FROM generate_series(1500, 300000) n" "VACUUM ANALYZE member" || exit
apply_tenancy_file 'public.users: global'
{ cellshift cell add cell-2 --dsn "$CELL_2_DSN" && cellshift cell add cell-1 --dsn "$CELL_1_DSN"; } >/dev/null || exit
start_ready_move
run_cutover
# The throttle paces a purge only on a cell with clients.
echo 'UPDATE proj SET n = n + 1 WHERE id = 3' >"$work_directory/load.sql"
wait_until_audit_passed
pgbench -n -R 100 -T 120 -f "$work_directory/load.sql" "$(get_router_dsn 2)" >/dev/null 2>&1 &
load_pid=$!
cellshift move purge 1 --timeout 120s >/dev/null 2>&1 &
purge_pid=$!
has_deletion_started() {
  ! kill -0 "$purge_pid" 2>/dev/null || [ "$(run_sql "$CELL_1_DSN" "SELECT count(*) > 0 FROM pg_stat_activity WHERE state = 'active'
    AND query LIKE '%DELETE%member%' AND pid <> pg_backend_pid() AND query_start < now() - interval '0.5 s'")" = t ]
}
wait_until 100 has_deletion_started
run_on_home "DELETE FROM users WHERE id = $((${CONTROL:-0} ? 3 : 1))" "INSERT INTO users VALUES (4, 'new')" || exit
expect_equal "error of the resident's reference to a new user" "" "$(run_as_tenant 2 "INSERT INTO member VALUES (1, 2, 4)" 2>&1 | head -1)"
echo "phase: $(get_move_field phase)"
kill "$load_pid" "$purge_pid" 2>/dev/null
finish_case
