#!/usr/bin/env bash
# Tenant 1 has moved. `cellshift migrate` creates its sequence, and a direct client of the old cell calls nextval before that run ends.
# Expected: nextval fails. CONTROL=1 calls it after the run.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../documented/helpers.bash"
start_cluster
create_fixture
register_cells $'\nsequences:' 'public.invoice_{tenant}: tenant'
start_ready_move
run_cutover
cat >"$work_directory/client" <<END
PGOPTIONS= psql -XqAt "$CELL_1_APP_DSN" -c "SELECT nextval('invoice_1')" >"$work_directory/number" 2>&1 || true
END
client_command="bash $work_directory/client"; is_control && client_command=true
DATABASE_URL=$CELL_1_APP_DSN cellshift migrate -- sh -c 'psql -Xq "$DATABASE_URL" -c "CREATE SEQUENCE invoice_1" && $0' "$client_command" || exit
if is_control; then bash "$work_directory/client"; fi
expect_match "number on the old cell" "reached maximum value" "$(cat "$work_directory/number")"
finish_case
