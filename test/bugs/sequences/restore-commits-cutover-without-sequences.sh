#!/usr/bin/env bash
# Tenant 1 numbers its tickets with a `tenant` sequence. The controller and the mover die in its cutover, after the seal and
# before the sequence's position is copied, and the controller's data is lost. The operator restores a backup.
# Expected: the cell that serves the tenant afterwards continues the numbers.
# CONTROL=1 restarts the controller with its data, and restores nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL, number bigint NOT NULL)"
run_on_source "CREATE SEQUENCE ticket_number_1" || exit
register_cells
printf '%s\n' 'sequences:' '  public.ticket_number_{tenant}: tenant' >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null && cellshift backup "$work_directory/authority.backup" >/dev/null || exit
insert_tickets() { run_on_router "INSERT INTO ticket(org, number) SELECT 1, nextval('ticket_number_1') FROM generate_series(1, 5)"; }
insert_tickets || exit

start_ready_move
insert_tickets || exit
kill_process router-1 # A router would end the attempt before the restore.
prevent_recovery
suspend_mover_after_seal
kill_process controller-1; kill_process mover-1
has_fence_state "$CELL_1_DSN" 1 sealed && has_fence_state "$CELL_2_DSN" 1 importing || exit

if [ -n "${CONTROL:-}" ]; then
  restart_processes
else
  erase_authority
  cellshift restore "$work_directory/authority.backup" || exit
fi
wait_until 30 insert_tickets || record_failure "tenant 1 is not served"
echo "owner: $(get_route_cell 1); ticket numbers: $(run_on_router "SELECT string_agg(number::text, ',' ORDER BY id) FROM ticket")"
expect_equal "repeated ticket numbers" 0 "$(run_on_router "SELECT count(*) - count(DISTINCT number) FROM ticket")"
finish_case
