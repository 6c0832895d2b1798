#!/usr/bin/env bash
# A session with cellshift.standby_reads=on runs SELECT * on a new sequence. The log, and so a standby, is up to 32 values ahead of the primary.
# The tenancy file declares tenant sequences, so the creation of another sequence does not make the router reread the cell's code.
# Expected: the position that nextval has returned, which a read on the primary also gives. CONTROL=1 omits the setting.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --standbys 1
create_fixture
register_cells $'\nsequences:\n  public.ticket_number_{tenant}: tenant'
setting="SET cellshift.standby_reads = on" expected_recovery_state=t
is_control && setting="SET cellshift.standby_reads = off" expected_recovery_state=f
standby_dsn=$(get_server_dsn "$CELL_1_APP_DSN" 2)
# A slow barrier, or an outdated analysis of the cell's code, sends a read to the primary. So the read is repeated until the standby serves those before and after it.
read_position() {
  local rows
  rows=($(run_on_router "$setting" "SELECT pg_is_in_recovery()" "SELECT * FROM $1" "SELECT pg_is_in_recovery()")) || return
  echo "${rows[1]%%|*}" >>"$work_directory/$1"
  [ "${rows[0]}${rows[2]}" = "$expected_recovery_state$expected_recovery_state" ]
}
run_on_router "$setting" "TABLE org" >/dev/null || exit
for sequence_name in invoice_number_{1..3}; do
  run_on_cells "CREATE SEQUENCE $sequence_name"
  issued_value=$(run_on_router "SELECT nextval('$sequence_name')") || exit
  wait_until 120 has_result "$standby_dsn" "SELECT last_value > $issued_value FROM $sequence_name" t && wait_until 120 read_position "$sequence_name" || exit
  expect_equal "position with standby reads" "$issued_value" "$(sort -u "$work_directory/$sequence_name" | xargs)"
done
finish_case
