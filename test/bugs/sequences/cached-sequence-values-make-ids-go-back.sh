#!/usr/bin/env bash
# A bigint sequence has CACHE 1000, and a resident's transaction that has used it is open while the mover raises the target's share.
# The moved tenant's IDs must keep increasing on every backend of the target. CONTROL=1 commits that transaction before the cutover.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE event(id bigint GENERATED ALWAYS AS IDENTITY (CACHE 1000) PRIMARY KEY, org int NOT NULL)"
# Tenant 3 moves from cell-2 to cell-1, which was added first and so has the lower share.
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells
{ cellshift move start 3 --to cell-1 --cutover manual && cellshift move wait 3 --phase ready --timeout 60s; } >/dev/null 2>&1 || exit

insert_event() { run_sql "$(get_router_dsn "$1")" "INSERT INTO event(org) VALUES ($1) RETURNING id"; }
insert_event 2 >/dev/null || exit # The router's pooled backend on cell-1 now has cached values.
earlier_id=$(insert_event 3) || exit

run_on_source <<SQL &
BEGIN;
INSERT INTO event(org) VALUES (2);
\! touch $work_directory/open; until [ -e $work_directory/stop ]; do sleep 0.1; done
COMMIT;
SQL
resident_pid=$!
commit_resident() { touch "$work_directory/stop"; wait "$resident_pid"; }
until [ -e "$work_directory/open" ]; do kill -0 "$resident_pid" || exit; sleep 0.1; done
[ "${CONTROL:-}" != 1 ] || commit_resident
# The cutover may wait for the resident's transaction.
request_lasting_cutover 3 20s >/dev/null 2>&1
commit_resident
cellshift move wait 3 --phase moved --timeout 60s >/dev/null 2>&1 || exit

later_id=$(insert_event 3) || exit
((later_id > earlier_id)) || record_failure "ID after the cutover: expected more than $earlier_id, got $later_id"
finish_case
