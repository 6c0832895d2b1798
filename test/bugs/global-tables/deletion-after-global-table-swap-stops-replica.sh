#!/usr/bin/env bash
# A migration partitions the global users, by copying them into a table that takes their name. The application deletes a user right after the home's commit.
# The deletion must reach the replica's tenants, and they must still reference new users. CONTROL=1 deletes the user once the new table has its triggers.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture
run_on_cells "CREATE TABLE users(id int PRIMARY KEY); CREATE TABLE member(org int REFERENCES org, user_id int REFERENCES users ON DELETE CASCADE, PRIMARY KEY (org, user_id))"
run_on_source "INSERT INTO users VALUES (1), (2); INSERT INTO member VALUES (1, 1), (1, 2)" || exit
register_cells $'public.users: global\nglobal_home: cell-1'
start_ready_move; run_cutover; cellshift move purge 1 >/dev/null || exit
export migration="SET client_min_messages = warning; CREATE TABLE new_users(LIKE users INCLUDING ALL) PARTITION BY RANGE (id); CREATE TABLE users_1 PARTITION OF new_users DEFAULT;
  LOCK users; INSERT INTO new_users TABLE users; DROP TABLE users CASCADE; ALTER TABLE new_users RENAME TO users;
  ALTER TABLE member ADD FOREIGN KEY (user_id) REFERENCES users ON DELETE CASCADE"
run_migrator() {
  local dsn=CELL_${CELLSHIFT_CELL#cell-}_APP_DSN
  psql -Xq -v ON_ERROR_STOP=1 "${!dsn}" -c "$migration" || return
  [[ $CELLSHIFT_CELL = cell-1 && -z ${CONTROL:-} ]] || return 0
  PGOPTIONS= psql -Xq "${!dsn}" -c "DELETE FROM users WHERE id = 1" # The application's session, which is not the migration's.
}
export -f run_migrator
cellshift migrate -- bash -c run_migrator || record_failure "result of the migration"
until [ "$(run_on_source "SELECT count(*) FROM pg_trigger WHERE tgrelid = 'users'::regclass AND tgname = 'cellshift_global_key'")" = 1 ]; do sleep 0.2; done
[ -z "${CONTROL:-}" ] || run_on_source "DELETE FROM users WHERE id = 1" || exit
run_on_source "INSERT INTO users VALUES (3)" || exit
deadline=$((SECONDS + 90))
until run_on_target "SELECT cellshift.wait_for_global_tables()" >/dev/null 2>&1 || ((SECONDS > deadline)); do sleep 0.2; done
expect_equal "error of a reference to a new user" "" "$(run_on_router "INSERT INTO member VALUES (1, 3)" 2>&1 | head -1)"
expect_equal "memberships of the deleted user" 0 "$(run_on_router "SELECT count(*) FROM member WHERE org = 1 AND user_id = 1")"
finish_case
