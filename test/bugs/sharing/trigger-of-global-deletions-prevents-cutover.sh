#!/usr/bin/env bash
# A job on the home deletes a global user every 20 ms, and a trigger counts each deletion in a row of tenant 1, which has 100,000 notes to verify.
# Expected: the cutover of tenant 1 succeeds within 40 s. CONTROL=1 counts in a row of tenant 2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/global_fixture.bash"
start_cluster
create_global_fixture
tenant=1; [ "${CONTROL:-0}" = 1 ] && tenant=2
run_on_cells "ALTER TABLE org ADD deletion_count int DEFAULT 0;
  CREATE FUNCTION count_deletion() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN UPDATE org SET deletion_count = deletion_count + 1 WHERE id = $tenant; RETURN NULL; END \$\$;
  CREATE TRIGGER count_deletion AFTER DELETE ON users FOR EACH ROW EXECUTE FUNCTION count_deletion()"
run_on_source "INSERT INTO users SELECT id, id FROM generate_series(1, 20000) id; INSERT INTO note SELECT generate_series(1, 100000), 1" || exit
register_global_cells
start_ready_move
(until [ -e "$work_directory/stop" ]; do
  run_on_source <<<'DELETE FROM users WHERE id = (SELECT min(id) FROM users) \watch 0.02' >/dev/null 2>&1
done) &
has_replicated_deletion() { [ "$(run_on_target "SELECT min(id) > 10 FROM users")" = t ]; }
wait_until 60 has_replicated_deletion || exit
cellshift move cutover 1 --timeout 40s >/dev/null 2>&1
echo "waiting for: $(get_move_field waiting_for)$(get_move_field error)"
expect_equal "phase" moved "$(get_move_field phase)"
finish_case
