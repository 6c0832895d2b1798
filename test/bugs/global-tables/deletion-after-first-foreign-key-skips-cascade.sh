#!/usr/bin/env bash
# A migration adds the first foreign key to the global users, with ON DELETE CASCADE. The application deletes a user right after the last cell's commit.
# Expected: the deletion is refused or reaches the replica's tenants, and they can reference new users. CONTROL=1 deletes the user 10 s later.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture
run_on_cells "CREATE TABLE users(id int PRIMARY KEY)"
run_on_source "INSERT INTO users VALUES (1), (2)" || exit
register_cells $'public.users: global\nglobal_home: cell-1'
start_ready_move; run_cutover; cellshift move purge 1 >/dev/null || exit
run_migrator() {
  local dsn=CELL_${CELLSHIFT_CELL#cell-}_APP_DSN
  psql -Xq -v ON_ERROR_STOP=1 "${!dsn}" -c "ALTER TABLE proj ADD owner_id int REFERENCES users ON DELETE CASCADE; UPDATE proj SET owner_id = id WHERE org = 1" || return
  [[ $CELLSHIFT_CELL = cell-2 && ${CONTROL:-0} = 0 ]] || return 0
  PGOPTIONS= psql -Xq "$CELL_1_APP_DSN" -c "DELETE FROM users WHERE id = 1" || true # The application's session, which is not the migration's.
}
export -f run_migrator
cellshift migrate -- bash -c run_migrator || record_failure "result of the migration"
is_control && { sleep 10; run_on_source "DELETE FROM users WHERE id = 1" || exit; }
run_on_source "INSERT INTO users VALUES (3)" || exit
wait_until 90 has_result "$CELL_2_APP_DSN" "SELECT count(*) FROM users WHERE id = 3" 1
echo "users on the replica: $(run_on_target "SELECT array_agg(id ORDER BY id) FROM users"); $(cellshift cell list | awk '$1 == "cell-2" { print "state:", $NF }')"
expect_equal "error of a reference to a new user" "" "$(run_on_router "INSERT INTO proj(id, org, owner_id) VALUES (10, 1, 3)" 2>&1 | head -1)"
expect_equal "projects of user 1" "$(run_on_source "SELECT count(*) FROM users WHERE id = 1")" "$(run_on_router "SELECT count(*) FROM proj WHERE org = 1 AND owner_id = 1")"
finish_case
