#!/usr/bin/env bash
# Tenant 1 numbers its tickets with a `tenant` sequence, and moves to cell-2. cell-2 is recovered from its WAL archive to a point
# inside the cutover: after the drain record, and before the sequence's position.
# Expected: the tenant is refused there, as after any lost move, or its numbers continue.
# CONTROL=1 includes the record of the sequence's position.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
data_directory=$cluster_directory/cell-2/data archive_directory=$work_directory/archive
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL, number bigint NOT NULL)"
run_on_source "CREATE SEQUENCE ticket_number_1" || exit
register_cells $'\nsequences:\n  public.ticket_number_{tenant}: tenant' 2>/dev/null
mkdir -m 777 "$archive_directory"
run_sql "$CELL_2_DSN" "ALTER SYSTEM SET archive_mode = on" "ALTER SYSTEM SET archive_command = 'cp %p $archive_directory/%f'" || exit
copy_cell_files cell-2
insert_tickets() { run_on_router "INSERT INTO ticket(org, number) SELECT 1, nextval('ticket_number_1') FROM generate_series(1, 5)"; }
wait_until 30 insert_tickets || exit
start_lsn=$(run_sql "$CELL_2_DSN" "SELECT pg_current_wal_lsn()")
start_ready_move
run_cutover
read -r end_lsn relation_path < <(run_sql "$CELL_2_DSN" "SELECT pg_current_wal_flush_lsn() || ' ' || pg_relation_filepath('ticket_number_1')")
sequence_lsn=$(pg_waldump -p "$data_directory/pg_wal" -s "$start_lsn" -e "$end_lsn" -r Sequence | grep "${relation_path#base}" | tail -1 | grep -oP 'lsn: \K[^,]+') || exit

stop_node cell-2 INT # The shutdown archives the last segment.
rm -rf "$data_directory" && mv "$work_directory/backup" "$data_directory" || exit
printf '%s\n' "restore_command = 'cp $archive_directory/%f %p'" "recovery_target_lsn = '$sequence_lsn'" \
  "recovery_target_inclusive = ${CONTROL:-0}" "recovery_target_action = promote" >>"$data_directory/postgresql.auto.conf"
touch "$data_directory/recovery.signal" && chown --reference "$data_directory" "$data_directory/recovery.signal" || exit
restart_processes
if wait_until 30 insert_tickets; then
  echo "ticket numbers: $(run_on_router "SELECT string_agg(number::text, ',' ORDER BY id) FROM ticket")"
  expect_equal "repeated ticket numbers" 0 "$(run_on_router "SELECT count(*) - count(DISTINCT number) FROM ticket")"
else
  expect_match "state of cell-2" "lost a committed move" "$(cellshift cell list)"
fi
finish_case
