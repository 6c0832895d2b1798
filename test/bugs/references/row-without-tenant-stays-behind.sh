#!/usr/bin/env bash
# During the move, tenant 1 inserts an attachment with a NULL parent through the router, as an upload that precedes its form does. It attaches the row after the cutover.
# Expected: the insert or the cutover is refused, or the attachment is present. Control: the row is attached before the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE attachment(id bigint PRIMARY KEY, proj bigint REFERENCES proj, name text); CREATE INDEX ON attachment(proj)"
register_cells 'public.attachment: {parent: {column: proj, table: public.proj}}'
start_move_or_accept_refusal
run_on_router "INSERT INTO attachment VALUES (1, NULL, 'report.pdf')" || finish_case
attach_row() { run_on_router "UPDATE attachment SET proj = 1 WHERE id = 1" || exit; }
is_control && attach_row
run_cutover_or_accept_refusal
is_control || attach_row
expect_equal "acknowledged attachment" report.pdf "$(run_on_router "SELECT name FROM attachment WHERE id = 1")"
finish_case
