#!/bin/bash
# User 5 is deleted and later created again, and a tenant on the replica references the new row. After the log has been pruned (an hour,
# or here a million entries), the home is dumped and restored on a new server without losing a commit, as for a major upgrade.
# Expected: the tenant keeps its rows. CONTROL=1 omits the earlier deletion.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster --cells 3
create_global_fixture
run_on_cells "CREATE TABLE counter(id int PRIMARY KEY, n int DEFAULT 0)"
register_global_cells 'public.counter: global'
[ "${CONTROL:-0}" = 1 ] || run_on_home "INSERT INTO users VALUES (5, 'carol@example.com')" "DELETE FROM users WHERE id = 5" || exit
has_released_keys() { [ "$(run_sql "$CELL_1_DSN" "SELECT cellshift.release_global_keys('users')")" = 0 ]; }
wait_until 30 has_released_keys || exit
run_on_home "INSERT INTO users VALUES (5, 'carol@example.com')" && wait_for_replica || exit
run_as_tenant 3 "INSERT INTO member SELECT id, 3, 5 FROM generate_series(101, 200) id" && sleep 2 || exit

run_on_source "INSERT INTO counter SELECT generate_series(1, 10000)" || exit
yes "UPDATE counter SET n = n + 1;" | head -105 | run_on_source || exit
sleep 3
wait_for_replica 90 && run_on_source "UPDATE counter SET n = 0 WHERE id = 1" && wait_for_replica || exit

# The third server, which is not registered, replaces that of cell-1.
get_postgres_dsn() { echo "${1/\/app\?//postgres?}"; }
run_sql "$(get_postgres_dsn "$CELL_3_DSN")" "DROP DATABASE app" || exit
pg_dumpall --roles-only --dbname "$CELL_1_DSN" | grep cellshift_ | psql -Xq "$(get_postgres_dsn "$CELL_3_DSN")" >/dev/null
pg_dump --create "$CELL_1_DSN" | run_sql "$(get_postgres_dsn "$CELL_3_DSN")" >/dev/null || exit
kill -INT "$(head -1 "$(run_sql "$CELL_1_DSN" "SHOW data_directory")/postmaster.pid")" && sleep 3 || exit
cellshift cell add cell-1 --dsn "$CELL_3_DSN" >/dev/null && wait_for_replica 90 || exit

cellshift cell list
expect_equal "user 5 on the replica" carol@example.com "$(run_as_tenant 3 "SELECT email FROM users WHERE id = 5")"
expect_equal "rows of tenant 3" 100 "$(run_as_tenant 3 "SELECT count(*) FROM member WHERE org = 3")"
finish_case
