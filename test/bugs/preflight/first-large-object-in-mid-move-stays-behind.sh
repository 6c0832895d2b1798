#!/usr/bin/env bash
# After preflight, the tenant creates the cell's first large object, and stores its OID in a text column, as Hibernate does for `@Lob String`.
# Expected: the cutover waits until no large object is left.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture; register_cells; start_ready_move
run_on_router "UPDATE proj SET body = lo_from_bytea(0, 'contract') WHERE id = 1" || exit
has_result_of_gate() { [[ $(get_move_field phase)$(get_move_field waiting_for) =~ ^moved|large\ objects ]]; }
request_cutover; wait_until 60 has_result_of_gate
expect_equal "owner with a large object" cell-1 "$(get_owner_cell)"
run_on_router "UPDATE proj SET body = convert_from(lo_get(body::oid), 'UTF8') WHERE id = 1; SELECT lo_unlink(oid) FROM pg_largeobject_metadata" >/dev/null
require_phase moved
expect_equal "content after the move" contract "$(run_on_router "SELECT body FROM proj WHERE id = 1")"
finish_case
