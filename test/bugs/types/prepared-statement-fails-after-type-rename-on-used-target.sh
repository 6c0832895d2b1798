#!/usr/bin/env bash
# A session reads an enum on cell-1, follows its tenant to cell-2, and prepares a statement. The result's type is renamed, and the tenant moves back.
# Expected: the statement still runs. CONTROL=1 omits the read on cell-1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/renamed_row_type.bash"
start_cluster_with_view
is_control || [ "$(run_in_session client "SELECT 'red'::color FROM proj WHERE id = 1")" = red ] || exit
start_ready_move
cut_over_session
prepare_statement
rename_view
cellshift move start 1 --to cell-1 --cutover manual >/dev/null || exit
require_phase ready
cut_over_session
expect_equal "result after the move" "(1)" "$(execute_statement)"
finish_case
