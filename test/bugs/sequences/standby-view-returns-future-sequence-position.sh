#!/usr/bin/env bash
# A session with cellshift.standby_reads=on reads a sequence's position through a view. The log, and so a standby, is up to 32 values ahead of the primary.
# Expected: the position that nextval has returned, which a later read on the primary also gives. CONTROL=1 omits the setting.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --standbys 1
create_fixture
run_on_cells "CREATE SEQUENCE invoice_number; CREATE VIEW invoice_position AS SELECT last_value AS position FROM invoice_number"
register_cells
setting="SET cellshift.standby_reads = $([ "${CONTROL:-}" = 1 ] && echo off || echo on)"
issued_value=$(run_on_router "SELECT nextval('invoice_number')") || exit
# A slow barrier sends a read to the primary, so the read is repeated.
has_other_position() { position=$(run_on_router "$setting" "TABLE invoice_position") && [ "$position" != "$issued_value" ]; }
wait_until 60 has_other_position
expect_equal "position with standby reads" "$issued_value" "$position"
finish_case
