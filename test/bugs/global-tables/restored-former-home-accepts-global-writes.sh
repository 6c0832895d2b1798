#!/usr/bin/env bash
# After a backup of cell-1, the home of the global tables changes to cell-2. Then cell-1 is restored, while no controller runs.
# Expected (docs/recovery.md, "A restored cell"): it refuses every write without a tenant until a controller has confirmed it, so only one home accepts writes.
# CONTROL=1 takes the backup after the change.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_global_fixture
run_on_source "INSERT INTO users VALUES (1, 'old@example.com')" || exit
register_global_cells
is_control || copy_cell_files cell-1
wait_for_replica || exit
write_tenancy_file 'public.users: reference'
sed -i /global_home/d "$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
GLOBAL_HOME=cell-2
apply_tenancy_file 'public.users: global'
is_control && copy_cell_files cell-1

pause_node controller-1
restore_cell_files cell-1 "$CELL_1_DSN"
expect_equal "global write on the restored cell" refused \
  "$(run_on_source "UPDATE users SET email = 'new@example.com' RETURNING 'acknowledged'" 2>/dev/null || echo refused)"
resume_node controller-1
wait_until 30 has_result "$CELL_1_DSN" "SELECT is_home FROM cellshift.global_state" f || exit
wait_until 15 run_on_source "SELECT cellshift.wait_for_global_tables()" >/dev/null 2>&1 || record_failure "the replica on cell-1 has stopped"
echo "on the home: $(run_on_target "TABLE users")"
cellshift cell list 2>&1
finish_case
