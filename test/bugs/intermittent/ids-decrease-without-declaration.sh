#!/usr/bin/env bash
# A cutover has prepared the target's share of an integer sequence, and waits for a writer. The source's next shares then pass a quarter of the range.
# Expected: the tenant's IDs keep increasing, or the cutover waits for unordered_sequences. CONTROL=1 grants those shares before the cutover's request.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id serial PRIMARY KEY, org int NOT NULL)"
register_cells 2>/dev/null
start_ready_move
# setval stands for the neighbours' inserts, and stays inside each share.
has_used_quarter() { (($(run_on_source "SELECT setval(seqrelid, greatest(pg_sequence_last_value(seqrelid), seqmax - 100000)) FROM pg_sequence WHERE seqrelid = 'ticket_id_seq'::regclass") > 537000000)); }
use_shares() { wait_until 60 has_used_quarter && sleep 2 && earlier_id=$(run_on_router "INSERT INTO ticket(org) VALUES (1) RETURNING id") || exit; }
is_control && use_shares
open_session writer "$(get_router_dsn 1)"
run_in_session writer "BEGIN; UPDATE proj SET n = 1 WHERE id = 1"
cellshift move cutover 1 --no-wait >/dev/null || exit
is_control || { wait_until 30 is_waiting_for 'transaction' && use_shares || exit; }
run_in_session writer "COMMIT"
if ! cellshift move wait 1 --timeout 15s >/dev/null 2>&1; then
  expect_match "cause of the wait" unordered_sequences "$(get_move_field waiting_for)$(get_move_field error)"
  finish_case
fi
later_id=$(run_on_router "INSERT INTO ticket(org) VALUES (1) RETURNING id") || exit
((later_id > earlier_id)) || record_failure "order of the IDs: $earlier_id before the cutover, and $later_id after it"
finish_case
