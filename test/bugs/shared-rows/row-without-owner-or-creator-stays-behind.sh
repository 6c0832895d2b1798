#!/bin/bash
# Two attachments have a NULL parent. Tenant 1 inserts one before its move, and a session that names no tenant inserts the other during it.
# The tenant attaches both after the cutover. Expected: the move is refused, or both are present. Control: both are attached before the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE attachment(id bigint PRIMARY KEY, proj bigint REFERENCES proj, name text); CREATE INDEX ON attachment(proj)"
register_cells 'public.attachment: {parent: {column: proj, table: public.proj}}'
run_on_router "INSERT INTO attachment VALUES (1, NULL, 'early.pdf')" || exit
start_move_or_accept_refusal
run_on_source "INSERT INTO attachment VALUES (2, NULL, 'direct.pdf')" || exit
attach_rows() { run_on_router "UPDATE attachment SET proj = 1" || exit; }
is_control && attach_rows
run_cutover_or_accept_refusal
is_control || attach_rows
expect_equal "attachment from before the move" early.pdf "$(run_on_router "SELECT name FROM attachment WHERE id = 1")"
expect_equal "attachment of the session without a tenant" direct.pdf "$(run_on_router "SELECT name FROM attachment WHERE id = 2")"
finish_case
