#!/usr/bin/env bash
# A trigger on a tenants' table updates a global row, in a block with a handler for OTHERS. That works while the tenant is on the home. The tenant then moves.
# Expected: the insertion fails, or the global row has its update.
# CONTROL=1 omits the handler.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
handler="EXCEPTION WHEN OTHERS THEN RETURN NULL;"
[ "${CONTROL:-0}" = 1 ] && handler=
start_cluster
create_global_fixture ", membership_count int DEFAULT 0"
run_on_cells "CREATE FUNCTION count_membership() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN UPDATE users SET membership_count = membership_count + 1 WHERE id = NEW.user_id; RETURN NULL; $handler END';
  CREATE TRIGGER count_membership AFTER INSERT ON member FOR EACH ROW EXECUTE FUNCTION count_membership();
  COMMENT ON TRIGGER count_membership ON member IS 'cellshift:no_global_writes'" # Without this wrong declaration, preflight refuses the move.
register_global_cells
run_on_home "INSERT INTO users VALUES (1, 'ann@example.com')" || exit
run_as_tenant 1 "INSERT INTO member VALUES (1, 1, 1)" || exit
cellshift move start 1 --to cell-2 --wait --timeout 90s >/dev/null || exit
run_as_tenant 1 "INSERT INTO member VALUES (2, 1, 1)" 2>/dev/null
expect_equal "count in the global row" "$(run_as_tenant 1 "SELECT count(*) FROM member WHERE org = 1")" "$(run_on_home "SELECT membership_count FROM users")"
finish_case
