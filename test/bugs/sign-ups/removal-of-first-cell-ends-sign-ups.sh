#!/usr/bin/env bash
# The operator empties and removes the first cell, as in docs/first-move.md, with a tenancy file without sign_up_cells.
# Expected: `cell remove` refuses, or a remaining cell accepts chosen keys. CONTROL=1 names cell-2 under sign_up_cells first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
default_declarations_file=$work_directory/declarations.yaml
grep -v '^sign_up_cells' "$(dirname "$0")/../../testcluster/default_declarations.yaml" >"$default_declarations_file"
start_cluster
create_fixture
register_cells 2>/dev/null
if is_control; then echo 'sign_up_cells: [cell-2]' >>"$work_directory/tenancy.yaml"; apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit; fi
{ cellshift cell drain cell-1 --to cell-2 --wait && cellshift cell purge cell-1; } >/dev/null 2>&1 || exit
cellshift cell remove cell-1 || finish_case
wait_until 15 has_result "$CELL_2_APP_DSN" "INSERT INTO org VALUES (7)" "" ||
  record_failure "sign-up on the only cell: $(try_sql "$CELL_2_APP_DSN" "INSERT INTO org VALUES (7)"), and \`cell list\` says $(cellshift cell list | awk 'END { print $NF }')"
finish_case
