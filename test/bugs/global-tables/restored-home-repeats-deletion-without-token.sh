#!/bin/bash
# User 5 is deleted and created again, and a tenant on the replica references the new row. The home prunes its log but for the tombstone, whose
# token the replica lacks, as after an earlier release. The home is dumped and restored on a new server. Expected: the tenant keeps its row.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster --cells 3
create_global_fixture
register_global_cells
run_on_home "INSERT INTO users VALUES (5, 'carol@example.com')" && wait_for_replica 60 && run_on_home "DELETE FROM users WHERE id = 5" || exit
has_released_keys() { [ "$(run_sql "$CELL_1_DSN" "SELECT cellshift.release_global_keys('users')")" = 0 ]; }
wait_until 60 has_released_keys || exit
run_on_home "INSERT INTO users VALUES (5, 'carol@example.com')" && wait_for_replica 60 || exit
run_as_tenant 3 "INSERT INTO member VALUES (1, 3, 5)" || exit

has_pruned_log() {
  [ "$(run_sql "$CELL_1_DSN" "SELECT FROM cellshift.maintain_global_log('0', 0, '30 days')" "SELECT bool_and(is_tombstone) FROM cellshift.global_change" | xargs)" = t ]
}
wait_until 60 has_pruned_log && run_sql "$CELL_2_DSN" "DELETE FROM cellshift.global_change" || exit

# The third server, which is not registered, replaces that of cell-1.
get_postgres_dsn() { echo "${1/\/app\?//postgres?}"; }
run_sql "$(get_postgres_dsn "$CELL_3_DSN")" "DROP DATABASE app" || exit
pg_dumpall --roles-only --dbname "$CELL_1_DSN" | grep cellshift_ | psql -Xq "$(get_postgres_dsn "$CELL_3_DSN")" >/dev/null
pg_dump --create "$CELL_1_DSN" | run_sql "$(get_postgres_dsn "$CELL_3_DSN")" >/dev/null || exit
is_home_stopped() { ! run_sql "$CELL_1_DSN" "SELECT" >/dev/null 2>&1; }
kill -INT "$(head -1 "$(run_sql "$CELL_1_DSN" "SHOW data_directory")/postmaster.pid")" && wait_until 60 is_home_stopped || exit
cellshift cell add cell-1 --dsn "$CELL_3_DSN" >/dev/null || exit

wait_until 60 run_on_home "INSERT INTO users VALUES (6, 'dave@example.com') ON CONFLICT DO NOTHING" || exit
has_later_user() { [ "$(run_sql "$CELL_2_DSN" "SELECT count(*) FROM users WHERE id = 6")" = 1 ]; }
wait_until 90 has_later_user || exit
expect_equal "rows of tenant 3" 1 "$(run_sql "$CELL_2_DSN" "SELECT count(*) FROM member")"
finish_case
