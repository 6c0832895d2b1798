#!/usr/bin/env bash
# Expected: with --json, `move restore` and a failed `migrate` each print one object. CONTROL=1 runs `move status` and a successful `migrate`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster; create_fixture; register_cells; start_ready_move; run_cutover
get_json_type() { cellshift "$@" 2>/dev/null | jq -r type; }
if is_control; then move_arguments=(status 1) migrator=true; else move_arguments=(restore 1 --dsn "$CELL_1_DSN") migrator=false; fi
expect_equal "output of move ${move_arguments[0]}" object "$(get_json_type move "${move_arguments[@]}" --json)"
expect_equal "output of migrate -- $migrator" object "$(get_json_type migrate --json -- "$migrator")"
finish_case
