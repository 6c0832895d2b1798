#!/usr/bin/env bash
# A cluster of format version 5 has purged tenant 3, and tenant 1 is moving back to the cell with the lower share. Clients insert during the upgrade.
# Expected: no insert fails, each sequence gets its share as its limits, without the purged IDs, and the move keeps the IDs increasing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/earlier_release.bash"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
use_release b444a288
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
run_as_admin_on_cells "CREATE TABLE label(id serial PRIMARY KEY, org int NOT NULL)"
run_on_source "INSERT INTO org VALUES (3)" || exit
register_cells 2>/dev/null
purged_id=$(run_on_source "INSERT INTO ticket(org) VALUES (3) RETURNING id") || exit
for tenant in 3 1; do
  { cellshift move start $tenant --to cell-2 --wait --timeout 90s && cellshift move purge $tenant --timeout 90s; } >/dev/null || exit
done
cellshift move start 1 --to cell-1 --cutover manual >/dev/null || exit
require_phase ready
cellshift move pause 1 >/dev/null || exit
echo "INSERT INTO ticket(org) VALUES (2)" >"$work_directory/insert.sql"
(until [ -e "$work_directory/has_upgraded" ] || [ -e "$work_directory/stop" ]; do pgbench -n -c 4 -R 200 -T 2 -f "$work_directory/insert.sql" "$CELL_1_APP_DSN" || exit; done >/dev/null) &
client_pid=$!

for process in controller-1 mover-1; do upgrade_process $process; done
has_limits_sql="SELECT count(*) = 2 FROM cellshift.sequence_share JOIN pg_sequence ON seqrelid = sequence_name::regclass AND seqmax = last_value AND seqmin >= first_value"
for dsn in "$CELL_1_DSN" "$CELL_2_DSN"; do
  wait_until 60 has_result "$dsn" "$has_limits_sql" t || record_failure "limits of the sequences"
  wait_until 60 has_result "$dsn" "SELECT count(*) FROM pg_trigger WHERE tgname = 'cellshift_sequences'" 0 || record_failure "triggers of format version 5"
done
expect_equal "reset to a purged ID" "ERROR:  22003" "$(try_sql "$CELL_1_APP_DSN" "SELECT setval('ticket_id_seq', $purged_id, false)")"

apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
earlier_id=$(run_on_router "INSERT INTO ticket(org) VALUES (1) RETURNING id") || exit
cellshift move resume 1 >/dev/null || exit
run_cutover
expect_equal "order of the IDs" t "$(run_on_router "INSERT INTO ticket(org) VALUES (1) RETURNING id > $earlier_id")"
touch "$work_directory/has_upgraded"
wait "$client_pid" || record_failure "an insert has failed"
finish_case
