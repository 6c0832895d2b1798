#!/usr/bin/env bash
# The tables' owner may dump the schema cellshift. With the target's token it could unseal the source of a committed attempt, if the mover then stalled for 2 s.
# Expected: it cannot read the token before a void.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/failpoints.bash"
start_cluster
create_fixture
register_cells
start_ready_move
prevent_recovery
suspend_mover_after_seal
expect_equal "readable tokens" 0 "$(try_sql "$CELL_2_APP_DSN" "SELECT count(void_token) FROM cellshift.lease WHERE voided_attempt IS DISTINCT FROM token_attempt")"
finish_case
