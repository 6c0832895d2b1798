#!/usr/bin/env bash
# The deletion of a `reference` row on the target cascades to a project of the imported copy, and ON DELETE SET NULL clears the parent of that project's attachment.
# The move is then aborted. Expected: the deletion is refused, or the target keeps no row of tenant 1. Control: no deletion.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE kind(id int PRIMARY KEY); INSERT INTO kind VALUES (1); ALTER TABLE proj ADD kind int REFERENCES kind ON DELETE CASCADE;
  CREATE TABLE attachment(id bigint PRIMARY KEY, proj bigint REFERENCES proj ON DELETE SET NULL, body text); CREATE INDEX ON attachment(proj)"
run_on_source "UPDATE proj SET kind = 1 WHERE id = 1; INSERT INTO attachment VALUES (1, 1, 'private')" || exit
register_cells 'public.kind: reference' 'public.attachment: {parent: {column: proj, table: public.proj}}'
start_move_or_accept_refusal
is_control || try_sql "$CELL_2_APP_DSN" "DELETE FROM kind"
sleep 5
echo "phase $(get_move_field phase): $(get_move_field error)"
cellshift move abort 1 --timeout 60s >/dev/null 2>&1
expect_match "phase" '^(aborted|failed)$' "$(get_move_field phase)"
expect_equal "attachments on the target" "" "$(run_on_target "SELECT body FROM attachment")"
finish_case
