#!/usr/bin/env bash
# During the move, a direct transaction inserts a row of the shared table tag, updates its key, and only then calls check_owner for tenant 1.
# Expected: the tenant reads that row after the cutover. CONTROL=1 inserts the row with its final key, and leaves out the update.
. "$(dirname "$0")/../lib.sh"
write_statements=("INSERT INTO tag VALUES (1)" "UPDATE tag SET id = 2 WHERE id = 1")
[ "${CONTROL:-}" = 1 ] && write_statements=("INSERT INTO tag VALUES (2)")
start_cluster
create_fixture
run_on_cells "CREATE TABLE tag(id int PRIMARY KEY); ALTER TABLE proj ADD tag int REFERENCES tag"
register_cells 'public.tag: shared'
start_ready_move
run_on_source BEGIN "${write_statements[@]}" "SELECT cellshift.check_owner('1')" COMMIT >/dev/null || exit
run_cutover
expect_equal "keys of tag after the cutover" 2 "$(run_on_router "SELECT id FROM tag")"
finish_case
