#!/usr/bin/env bash
# Three tenants cut over one after the other, the second one into the cell that the third one leaves. Less than a twentieth of
# the integer range is granted, so the third tenant's IDs must keep increasing. CONTROL=1 omits the second cutover.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
# The undeclared column external_id gives the bigint sequence the shares of an integer one.
run_on_cells "CREATE TABLE integer_event(id serial PRIMARY KEY, org int NOT NULL);
  CREATE TABLE bigint_event(id bigserial PRIMARY KEY, org int NOT NULL, external_id int)"
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells
start_move
{ cellshift move start 2 --to cell-2 --cutover manual && cellshift move start 3 --to cell-1 --cutover manual; } >/dev/null || exit
for tenant in 1 2 3; do cellshift move wait "$tenant" --phase ready --timeout 60s >/dev/null 2>&1 || exit; done

insert_event() { run_on_router "INSERT INTO $1_event(org) VALUES (1) RETURNING id"; }
cellshift move cutover 2 --timeout 60s >/dev/null 2>&1 || exit
[ "${CONTROL:-}" = 1 ] || cellshift move cutover 3 --timeout 60s >/dev/null 2>&1 || exit
declare -A earlier_ids
for key_type in integer bigint; do earlier_ids[$key_type]=$(insert_event $key_type) || exit; done
run_cutover
for key_type in integer bigint; do
  later_id=$(insert_event $key_type) || exit
  ((later_id > earlier_ids[$key_type])) || record_failure "$key_type ID after the cutover: expected more than ${earlier_ids[$key_type]}, got $later_id"
done
finish_case
