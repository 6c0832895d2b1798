#!/usr/bin/env bash
# Steps 1 and 2 of "Back up and restore" in docs/recovery.md: the controller runs with an empty data directory. Routers keep their routes.
# Expected (docs/global-tables.md): a tenant on a replica can still reference a new global row, as it can while no controller runs.
# CONTROL=1 leaves the controller stopped.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
register_global_cells
wait_for_replica || exit
if [ -n "${CONTROL:-}" ]; then kill_process controller-1; else erase_authority; fi
sleep 8 # The mover connects to the controller.
run_on_home "INSERT INTO users VALUES (900, 'new@example.com')" || exit
expect_equal "a tenant on cell-2 references a new user" "" "$(run_as_tenant 3 "INSERT INTO member VALUES (900, 3, 900)" 2>&1 | head -1)"
finish_case
