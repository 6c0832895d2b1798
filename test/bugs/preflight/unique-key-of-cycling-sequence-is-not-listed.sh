#!/usr/bin/env bash
# A unique key's column takes its default from a CYCLE sequence, which gets no share. The tenancy file declares only the primary keys.
# Expected: the move is refused until that key is declared, or the cells issue different values. CONTROL=1 omits CYCLE.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
cycle_option=CYCLE
is_control && cycle_option=
start_cluster
create_fixture
run_on_cells "CREATE SEQUENCE ticket_number AS integer $cycle_option;
  CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL, number int NOT NULL UNIQUE DEFAULT nextval('ticket_number'))"
run_on_source "INSERT INTO ticket(org) VALUES (2), (2)" || exit
register_cells
echo 'unique_per_cell: ["* (id)", "public.proj (path)"]' >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
cellshift move plan 1 --to cell-2 --declarations 2>&1 | grep -F 'public.ticket (number)' && finish_case
start_ready_move
run_cutover
resident_numbers=$(run_on_source "INSERT INTO ticket(org) VALUES (2), (2)" "SELECT number FROM ticket WHERE org = 2") || exit
tenant_numbers=$(run_on_router "INSERT INTO ticket(org) SELECT 1 FROM generate_series(1, 4) RETURNING number") || exit
expect_equal "values of the unique key on both cells" "" "$(printf '%s\n' "$resident_numbers" "$tenant_numbers" | sort | uniq -d | xargs)"
finish_case
