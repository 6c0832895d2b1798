#!/usr/bin/env bash
# The cells use the role without superuser of docs/privileges.md, with CREATEDB and a waiver of the event triggers. Tenant 1 collides on the target.
# Expected: `--on-collision isolate` moves it. CONTROL=1 omits the role's optional grants on functions of pg_catalog.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../migrations/common.bash"
start_cluster
create_fixture
superuser_dsns=("$CELL_1_DSN" "$CELL_2_DSN")
use_prepared_role
for dsn in "${superuser_dsns[@]}"; do
  run_sql "$dsn" "ALTER ROLE cellshift_operator CREATEDB" || exit
  [ "${CONTROL:-0}" = 0 ] || run_sql "$dsn" "REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA pg_catalog FROM cellshift_operator" || exit
done
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (1, 3)" || exit
register_cells
waive_event_triggers
cellshift move start 1 --to cell-2 --on-collision isolate --wait --timeout 90s >/dev/null 2>&1
get_move_field error | head -2
expect_equal "phase" moved "$(get_move_field phase)"
finish_case
