#!/usr/bin/env bash
# The cells are added with the role without superuser of docs/privileges.md. A superuser then runs `SELECT cellshift.create_event_triggers()` on both,
# as that page and preflight's remedy say. Expected: the tenant can move. CONTROL=1 waives the event triggers instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../documented/helpers.bash"
. "$(dirname "$0")/../migrations/common.bash"
start_cluster
create_fixture
superuser_dsns=("$CELL_1_DSN" "$CELL_2_DSN")
use_prepared_role
register_cells
if is_control; then
  waive_event_triggers
else
  for dsn in "${superuser_dsns[@]}"; do run_sql "$dsn" "SELECT cellshift.create_event_triggers()" >/dev/null 2>&1 || exit; done
fi
cellshift tenancy apply "$work_directory/tenancy.yaml" >/dev/null || exit
cellshift move start 1 --to cell-2 >/dev/null || exit
require_phase moved 45s
finish_case
