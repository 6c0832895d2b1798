#!/usr/bin/env bash
# During the move, routed statements of tenant 1 call a function and a DO block that run RESET ALL and then insert a row of the shared table tag.
# Expected: the cutover waits and names the declaration. CONTROL=1 leaves out RESET ALL.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
reset_sql='RESET ALL;'
[ "${CONTROL:-}" = 1 ] && reset_sql=
start_cluster
create_fixture
run_on_cells "CREATE TABLE tag(id int PRIMARY KEY); ALTER TABLE proj ADD tag int REFERENCES tag;
  CREATE FUNCTION add_tag() RETURNS void LANGUAGE plpgsql AS 'BEGIN $reset_sql INSERT INTO tag VALUES (1); END'"
register_cells 'public.tag: shared'
start_ready_move
run_on_router "SELECT add_tag()" "DO 'BEGIN $reset_sql INSERT INTO tag VALUES (2); END'" >/dev/null || exit
if ! is_control; then
  request_cutover
  wait_until 60 is_waiting_for 'public.tag: \{kind: shared, unreferenced: stay\}' || record_failure "reason of the wait"
  finish_case
fi
run_cutover
expect_equal "rows of tag after the cutover" 2 "$(run_on_router "SELECT count(*) FROM tag")"
finish_case
