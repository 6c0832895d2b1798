#!/usr/bin/env bash
# An audit trigger on the target is ENABLE ALWAYS for one round, and is an ordinary trigger again before the mover's restarted run checks the triggers.
# A suspension of the mover ensures that order. Expected: each write has one audit row after the cutover. CONTROL=1 keeps the trigger ordinary.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE audit(id bigserial PRIMARY KEY, org int NOT NULL, path text);
  CREATE FUNCTION record_audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit(org, path) VALUES (NEW.org, NEW.path); RETURN NULL; END';
  CREATE TRIGGER record_audit AFTER INSERT ON proj FOR EACH ROW EXECUTE FUNCTION record_audit()"
register_cells
start_ready_move

insert_project() { wait_until 60 run_on_router "INSERT INTO proj(id, org, path) VALUES ($1, 1, 'path-$1')" || exit; }
duplicate_count_sql="SELECT count(*) - count(DISTINCT path) FROM audit WHERE org = 1"
sequence_sql="SELECT last_value, is_called FROM audit_id_seq"
if is_control; then insert_project 10; else
  # A catalog check can cancel a round before its commit, so the trigger must fire in three. No rollback undoes its nextval.
  for ((project_id = 10, fired_count = 0; fired_count < 3; project_id++)); do
    ((project_id < 25)) || exit
    sequence_state=$(run_sql "$CELL_2_DSN" "$sequence_sql") || exit
    arm_mover_suspension start/after-import
    # The transaction commits once the round waits for its lock.
    run_on_target "ALTER TABLE proj ENABLE ALWAYS TRIGGER record_audit; DO \$\$ BEGIN
      WHILE NOT EXISTS (SELECT FROM pg_locks WHERE relation = 'proj'::regclass AND mode = 'RowExclusiveLock' AND NOT granted)
        AND clock_timestamp() < statement_timestamp() + interval '20 s' LOOP PERFORM pg_sleep(0.005); END LOOP; END \$\$" &
    migration_pid=$!
    wait_until 20 has_result "$CELL_2_DSN" "SELECT count(*) FROM pg_locks WHERE relation = 'proj'::regclass AND mode = 'ShareRowExclusiveLock' AND granted" 1
    insert_project $project_id
    wait "$migration_pid" && wait_until 60 is_mover_suspended || exit
    # The suspended mover may not yet have closed the session of a cancelled round.
    run_sql "$CELL_2_DSN" "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE relation = 'proj'::regclass AND mode = 'RowExclusiveLock'" >/dev/null &&
      run_on_target "ALTER TABLE proj ENABLE TRIGGER record_audit" || exit
    duplicate_count=$(run_sql "$CELL_2_DSN" "$duplicate_count_sql") || exit
    has_result "$CELL_2_DSN" "$sequence_sql" "$sequence_state" || ((++fired_count))
    resume_mover
    ((duplicate_count > 0)) && break
    wait_until 60 has_result "$CELL_2_DSN" "SELECT count(*) FROM proj WHERE id = $project_id" 1 || exit
    require_phase ready
  done
fi
run_cutover
duplicate_count=$(run_on_router "$duplicate_count_sql") || exit
expect_equal "writes with two audit rows" 0 "$duplicate_count"
finish_case
