#!/usr/bin/env bash
# A table with the tenant column is a member of an extension. Tenant 1 writes a row to it, and moves.
# Expected: the move is refused, or the tenant reads the row afterwards. Control: the table is no member of the extension.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE message(id bigint PRIMARY KEY, org int NOT NULL REFERENCES org, body text)"
is_control || run_as_admin_on_cells "CREATE EXTENSION citext" "ALTER EXTENSION citext ADD TABLE message"
register_cells
run_on_router "INSERT INTO message VALUES (1, 1, 'queued')" || { is_control && exit; finish_case; }
start_move_or_accept_refusal
run_cutover_or_accept_refusal
expect_equal "acknowledged message" queued "$(run_on_router "SELECT body FROM message WHERE org = 1")"
finish_case
