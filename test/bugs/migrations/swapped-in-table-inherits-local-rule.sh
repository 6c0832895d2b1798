#!/bin/bash
# The table event belongs to tenants through default_columns. Before any move, a migration rebuilds it: it fills event_new, which the
# tenancy file marks as `local` while it is incomplete, and then drops event and gives event_new that name.
# Expected: the file has no entry for event, so a later move takes the tenant's 100 events along. CONTROL=1 does not list event_new.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE event(id int PRIMARY KEY, org int NOT NULL); CREATE TABLE event_new(id bigint PRIMARY KEY, org int NOT NULL)"
if [ "${CONTROL:-0}" = 1 ]; then register_cells; else register_cells 'public.event_new: local'; fi
run_on_router "INSERT INTO event SELECT n, 1 FROM generate_series(1, 100) n" || exit
run_migration "INSERT INTO event_new TABLE event; DROP TABLE event; ALTER TABLE event_new RENAME TO event" || exit
apply_tenancy "$work_directory/tenancy.yaml" || exit

if cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null; then echo "the move has succeeded"; fi
expect_equal "events of the tenant after the move" 100 "$(run_on_router "SELECT count(*) FROM event WHERE org = 1")"
finish_case
