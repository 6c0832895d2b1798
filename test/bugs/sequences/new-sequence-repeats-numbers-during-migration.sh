#!/usr/bin/env bash
# Tenant 1 has moved. `cellshift migrate` creates its sequence, and a direct client of the old cell calls nextval before that run ends.
# Expected: the run cannot create it there, so nextval fails.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells $'\nsequences:' 'public.invoice_{tenant}: tenant'
start_ready_move
run_cutover
cat >"$work_directory/client" <<END
PGOPTIONS= psql -XqAt "$CELL_1_APP_DSN" -c "SELECT nextval('invoice_1')" >"$work_directory/number" 2>&1 || true
END
DATABASE_URL=$CELL_1_APP_DSN cellshift migrate -- sh -c 'psql -Xq "$DATABASE_URL" -c "CREATE SEQUENCE invoice_1"; bash "$0"' "$work_directory/client" || exit
expect_match "number on the old cell" "does not exist" "$(cat "$work_directory/number")"
finish_case
