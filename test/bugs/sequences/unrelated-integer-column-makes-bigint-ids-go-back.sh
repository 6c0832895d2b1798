#!/usr/bin/env bash
# A bigserial key has reached 600 million, and another table has the integer column external_id, which references nothing.
# The tenant's bigint IDs must keep increasing in its first move. CONTROL=1 omits that column.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE event(id bigserial PRIMARY KEY, org int NOT NULL)"
[ "${CONTROL:-}" = 1 ] || run_on_cells "ALTER TABLE proj ADD external_id int"
# Tenant 3 moves from cell-2 to cell-1, which was added first and so has the lower share.
run_on_target "INSERT INTO org VALUES (3)" || exit
run_on_source "SELECT setval('event_id_seq', 600000000); INSERT INTO event(org) VALUES (1)" >/dev/null || exit
register_cells
insert_event() { run_sql "$(get_router_dsn 3)" "INSERT INTO event(org) VALUES (3) RETURNING id"; }
earlier_id=$(insert_event) || exit
{ cellshift move start 3 --to cell-1 && cellshift move wait 3 --phase moved --timeout 60s; } >/dev/null 2>&1 || exit
later_id=$(insert_event) || exit
((later_id > earlier_id)) || record_failure "ID after the cutover: expected more than $earlier_id, got $later_id"
finish_case
