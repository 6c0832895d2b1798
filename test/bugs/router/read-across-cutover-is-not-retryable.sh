#!/usr/bin/env bash
# An autocommit SELECT of a read-only function with dynamic SQL spans a cutover. An unrelated table has a deferrable trigger.
# Expected: the read succeeds, as router.md says of an autocommit read. It must not get the non-retryable 55000.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE FUNCTION count_projects(condition text) RETURNS bigint LANGUAGE plpgsql AS \$\$ DECLARE row_count bigint;
    BEGIN EXECUTE 'SELECT count(*) FROM proj WHERE ' || condition INTO row_count; RETURN row_count; END \$\$;
  CREATE FUNCTION check_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'; CREATE TABLE gate(id int PRIMARY KEY)"
run_on_cells "CREATE CONSTRAINT TRIGGER check_note AFTER INSERT ON note DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_note()"
register_cells 'public.gate: local'
start_ready_move
# The lock keeps the read running on the source until the cutover has ended.
open_session blocker "$CELL_1_APP_DSN"
run_in_session blocker "BEGIN; LOCK gate"
open_session client "$(get_router_dsn 1)"
send_to_session client "SELECT count_projects('org = 1 AND NOT EXISTS (SELECT FROM gate)')"
wait_until 20 has_result "$CELL_1_DSN" "SELECT count(*) FROM pg_locks WHERE relation = 'gate'::regclass AND NOT granted" 1 || exit
run_cutover
run_in_session blocker COMMIT
expect_equal "result of the read" 2 "$(read_from_session client)"
finish_case
