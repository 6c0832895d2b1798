#!/usr/bin/env bash
# Two existing shards keep their IDs apart with MINVALUE and MAXVALUE: cell-1 has the first billion values, and cell-2 the second.
# Expected: after `cell add` of both, cell-1 can issue 20 million IDs, unless `cell add` refuses. CONTROL=1 declares only START on cell-2, and no limits.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
run_on_target "ALTER SEQUENCE ticket_id_seq START 1000000000 RESTART" || exit
if ! is_control; then
  run_on_source "ALTER SEQUENCE ticket_id_seq MAXVALUE 999999999" && run_on_target "ALTER SEQUENCE ticket_id_seq MINVALUE 1000000000 MAXVALUE 1999999999" || exit
fi
run_on_source "INSERT INTO ticket(org) VALUES (1)" && run_on_target "INSERT INTO org VALUES (3); INSERT INTO ticket(org) VALUES (3)" || exit
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'tables:' '  public.note: {parent: {column: proj, table: public.proj}}' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN"; } >/dev/null || exit
cellshift cell add cell-2 --dsn "$CELL_2_DSN" || finish_case
start_id=$(run_on_router "INSERT INTO ticket(org) VALUES (1) RETURNING id") || exit
# setval stands for the inserts of a busy cell, and stays inside each share.
has_issued_enough() { (($(run_on_source "SELECT setval(seqrelid, least(seqmax, $start_id + 20000000)) FROM pg_sequence WHERE seqrelid = 'ticket_id_seq'::regclass") >= start_id + 20000000)); }
wait_until 25 has_issued_enough ||
  record_failure "IDs of cell-1: they end at $(run_on_source "SELECT last_value FROM ticket_id_seq"), from $start_id: $(try_sql "$(get_router_dsn 1)" "INSERT INTO ticket(org) VALUES (1) RETURNING id")"
run_sql "$CELL_1_DSN" "TABLE cellshift.sequence_limit"
finish_case
