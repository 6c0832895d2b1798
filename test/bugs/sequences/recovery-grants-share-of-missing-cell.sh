#!/usr/bin/env bash
# cell-1 has once restarted after a move. Tenant 1 moves to cell-2, and inserts a row there. The authority is lost, and recovered without a backup.
# Tenant 2 inserts a row between the two `cell add` commands. Expected (docs/sequences.md: "no range is granted twice"): the IDs differ, and tenant 1 can return.
# CONTROL=1 inserts after the recovery.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE item(id bigserial PRIMARY KEY, org int NOT NULL)"
run_on_target "INSERT INTO org VALUES (3)" || exit
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'tables:' '  public.note: {parent: {column: proj, table: public.proj}}' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" &&
  cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null 2>&1 || exit
insert_item() { run_sql "$(get_router_dsn "$1")" "INSERT INTO item(org) VALUES ($1) RETURNING id"; }
move_tenant() { cellshift move start "$1" --to "$2" --wait --timeout 60s >/dev/null || exit; }
move_tenant 3 cell-1
get_share() { run_sql "$CELL_1_DSN" "SELECT first_value FROM cellshift.sequence_share"; }
has_new_share() { local share; share=$(get_share) && [ "$share" != "$previous_share" ]; }
previous_share=$(get_share) || exit
kill -INT "$(get_pid cell-1)" && wait_until 60 flock -n -s "$cluster_directory/cell-1.pid" true && restart_processes && wait_until 90 has_new_share || exit
move_tenant 1 cell-2
first_id=$(insert_item 1) || exit

erase_authority
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN"; } >/dev/null || exit
finish_recovery() { cellshift cell add cell-2 --dsn "$CELL_2_DSN" --finish-recovery >/dev/null 2>&1 || exit; }
[ "${CONTROL:-0}" != 1 ] || finish_recovery
second_id=$(insert_item 2) || exit
[ "${CONTROL:-0}" = 1 ] || finish_recovery
[ "$first_id" != "$second_id" ] || record_failure "both cells have issued one ID: $first_id"
cellshift move start 1 --to cell-1 --wait --timeout 60s >/dev/null 2>"$work_directory/error" || record_failure "the return of tenant 1: $(head -3 "$work_directory/error")"
finish_case
