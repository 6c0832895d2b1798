#!/bin/bash
# The draft of `tenancy infer` has one rule for each type of the polymorphic table attachments: Project, and Organization (the root table).
# The application later attaches a file to a Ticket. docs/tenancy.md: "Preflight refuses a later type that is named after an owned table".
# Expected: the move is refused, or that row moves. CONTROL=1 has no attachment of the type Organization.
. "$(dirname "$0")/../lib.sh"
start_cluster
run_on_cells "CREATE TABLE organizations(id bigint PRIMARY KEY);
  CREATE TABLE projects(id bigint PRIMARY KEY, organization_id bigint NOT NULL REFERENCES organizations);
  CREATE TABLE tickets(id bigint PRIMARY KEY, organization_id bigint NOT NULL REFERENCES organizations);
  CREATE TABLE attachments(id bigint PRIMARY KEY, record_type text NOT NULL, record_id bigint NOT NULL, name text);
  CREATE INDEX ON attachments(record_type, record_id)"
run_on_source "INSERT INTO organizations VALUES (1), (2); INSERT INTO projects VALUES (1, 1); INSERT INTO tickets VALUES (1, 1);
  INSERT INTO attachments VALUES (1, 'Project', 1, 'cover')" || exit
if [ "${CONTROL:-0}" != 1 ]; then run_on_source "INSERT INTO attachments VALUES (2, 'Organization', 2, 'logo')" || exit; fi
cellshift tenancy infer --dsn "$CELL_1_DSN" --root public.organizations >"$work_directory/tenancy.yaml" || exit
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null || exit

run_on_router "INSERT INTO attachments VALUES (3, 'Ticket', 1, 'screenshot')" || exit
cellshift move plan 1 --to cell-2 >/dev/null 2>&1
echo "exit status of move plan: $?"
cellshift move start 1 --to cell-2 --wait --timeout 30s >/dev/null
echo "phase: $(get_move_field phase)"
expect_equal "attachment of the ticket" screenshot "$(run_on_router "SELECT name FROM attachments WHERE record_type = 'Ticket' AND record_id = 1")"
finish_case
