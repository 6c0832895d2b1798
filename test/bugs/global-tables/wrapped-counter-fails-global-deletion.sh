#!/usr/bin/env bash
# The home keeps an old copy of tenant 1, which a global deletion has changed over 2^31 transactions ago. Another global user is deleted,
# and a trigger of the cascade updates the tenant's row. Expected: the deletion succeeds, as the first one did.
# CONTROL=1 leaves the counter just after the first deletion's transaction.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/wraparound.bash"
start_cluster; create_fixture
run_on_cells "CREATE TABLE users(id int PRIMARY KEY); CREATE TABLE member(org int REFERENCES org, user_id int REFERENCES users ON DELETE CASCADE, PRIMARY KEY (org, user_id));
  CREATE FUNCTION count_removal() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE proj SET n = n + 1 WHERE org = OLD.org; RETURN NULL; END';
  CREATE TRIGGER count_removal AFTER DELETE ON member FOR EACH ROW EXECUTE FUNCTION count_removal()"
run_on_source "INSERT INTO users VALUES (1), (2); INSERT INTO member VALUES (1, 1), (1, 2)" || exit
register_cells $'public.users: global\nglobal_home: cell-1'
start_ready_move --no-reverse; run_cutover
cellshift move audit 1 --timeout 60s >/dev/null || exit
wait_until 60 has_fence_state "$CELL_1_DSN" 1 sealed || exit
run_on_source "DO \$\$ BEGIN FOR i IN 1 .. 30000 LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END \$\$" || exit
run_on_source "DELETE FROM users WHERE id = 1" || exit
wrap_transaction_counter cell-1 $((${CONTROL:-0} ? 50000 : 5000))
wait_until 60 run_on_source "UPDATE proj SET n = 0 WHERE id = 3" || exit
expect_equal "error of the second deletion" "" "$(run_on_source "DELETE FROM users WHERE id = 2" 2>&1 | head -1)"
finish_case
