#!/usr/bin/env bash
# After the source's backup, tenant 1 begins to reference an older shared row, and moves with it. The owner releases its assignments, and the source is restored.
# Expected: the source refuses a write of that row, and accepts one of a neighbour's once the owner has answered. CONTROL=1 takes the backup after the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id bigint PRIMARY KEY, password text); CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, account bigint REFERENCES account)"
run_on_source "INSERT INTO account VALUES (1, 'first'), (2, 'neighbour'); INSERT INTO member VALUES (2, 2, 2)" || exit
register_cells 'public.account: {kind: shared, unreferenced: stay}'
if ${copies_during_move:-false}; then start_ready_move; fi
if ${copies_during_seal:-false}; then
  # The trigger keeps the controller from unsealing the source before the backup.
  run_sql "$CELL_1_DSN" "CREATE FUNCTION cellshift.refuse_unseal() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE EXCEPTION ''the test delays the unseal''; END'" \
    "CREATE TRIGGER refuse_unseal BEFORE UPDATE ON cellshift.ownership FOR EACH ROW WHEN (OLD.state = 'sealed' AND NEW.state = 'exporting') EXECUTE FUNCTION cellshift.refuse_unseal()" || exit
  arm_mover_suspension cutover/after-seal
  cellshift move cutover 1 --no-wait >/dev/null && wait_until 120 is_mover_suspended || exit
  pg_basebackup --dbname "$CELL_1_DSN" --pgdata "$work_directory/backup" --checkpoint fast --no-sync && chown -R --reference "$cluster_directory/cell-1/data" "$work_directory/backup" || exit
  run_sql "$CELL_1_DSN" "DROP FUNCTION cellshift.refuse_unseal CASCADE" 2>/dev/null || exit
elif ! is_control; then
  copy_cell_files cell-1
fi
wait_until 90 run_on_router "INSERT INTO member VALUES (1, 1, 1)" || exit
if ${copies_during_seal:-false}; then resume_mover; require_phase moved 120s; fi
${copies_during_move:-false} || start_ready_move
${copies_during_seal:-false} || run_cutover
cellshift move purge 1 --timeout 90s >/dev/null || exit
wait_until 60 has_result "$CELL_2_DSN" "SELECT count(*) FROM cellshift.row_assignment" 0 || exit
is_control && rm -rf "$work_directory/backup" && copy_cell_files cell-1
if ${pauses_owner:-false}; then pause_node cell-2; fi
restore_cell_files cell-1 "$CELL_1_DSN"
wait_until 60 has_result "$CELL_1_DSN" "SELECT cellshift.is_server_recorded()" t || exit
check_departed_row() {
  expect_match "write of the shared row on the old cell" '^ERROR:  40001$' \
    "$(try_sql "$CELL_1_APP_DSN" "INSERT INTO account VALUES (1, 'second') ON CONFLICT (id) DO UPDATE SET password = 'second' RETURNING password")"
}
check_departed_row
if ${pauses_owner:-false}; then resume_node cell-2; fi
wait_until 90 run_on_source "UPDATE account SET password = 'changed' WHERE id = 2" || record_failure "write of the neighbour's shared row"
check_departed_row
finish_case
