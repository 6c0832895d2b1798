#!/bin/bash
# Tenant 1 has moved away from the home, which keeps its old copy. A trigger on member maintains the counter org.member_count.
# Expected: the home can still delete a user who is a member of tenant 1, and the owner runs the cascade.
# CONTROL=1 purges the old copy first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells 'ALTER TABLE org ADD member_count int DEFAULT 1;
  CREATE FUNCTION count_member() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE org SET member_count = member_count - 1 WHERE id = OLD.org; RETURN NULL; END $$;
  CREATE TRIGGER count_member AFTER DELETE ON member FOR EACH ROW EXECUTE FUNCTION count_member()'
register_global_cells
run_on_home "INSERT INTO users VALUES (1, 'a@example.com')" && run_as_tenant 1 "INSERT INTO member VALUES (1, 1, 1)" || exit
start_ready_move --no-reverse
run_cutover
sleep 15
if [ "${CONTROL:-0}" = 1 ]; then cellshift move purge 1 --timeout 60s >/dev/null || exit; fi

expect_equal "deletion on the home" "" "$(wait_until 15 run_on_home "DELETE FROM users WHERE id = 1" 2>"$work_directory/error" || head -1 "$work_directory/error")"
wait_for_replica
expect_equal "members of tenant 1" 0 "$(run_as_tenant 1 "SELECT member_count FROM org WHERE id = 1")"
finish_case
