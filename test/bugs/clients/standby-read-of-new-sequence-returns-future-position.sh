#!/usr/bin/env bash
# A session with cellshift.standby_reads=on runs SELECT * on a new sequence. The log, and so a standby, is up to 32 values ahead of the primary.
# The tenancy file declares tenant sequences, so the creation of another sequence does not make the router reread the cell's code.
# Expected: the position that nextval has returned, which a read on the primary also gives. CONTROL=1 omits the setting.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../documented/helpers.bash"
start_cluster --standbys 1
create_fixture
register_cells $'\nsequences:\n  public.ticket_number_{tenant}: tenant'
setting="SET cellshift.standby_reads = on" timeout_seconds=240 attempt_count=0
is_control && setting="SET cellshift.standby_reads = off" timeout_seconds=5
run_on_router "$setting" "TABLE org" >/dev/null || exit
# A slow barrier sends a read to the primary, and the router can reread the code for another reason, so each attempt has a new sequence.
has_other_position() {
  local sequence_name=invoice_number_$((++attempt_count)) row
  run_on_cells "CREATE SEQUENCE $sequence_name"
  issued_value=$(run_on_router "SELECT nextval('$sequence_name')") && row=$(run_on_router "$setting" "SELECT * FROM $sequence_name") || return
  position=${row%%|*}
  [ "$position" != "$issued_value" ]
}
wait_until $timeout_seconds has_other_position
echo "attempts: $attempt_count"
expect_equal "position with standby reads" "$issued_value" "$position"
finish_case
