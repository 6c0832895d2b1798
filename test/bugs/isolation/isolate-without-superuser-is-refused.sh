#!/usr/bin/env bash
# The cells use the role without superuser of docs/privileges.md, with CREATEDB, and a superuser has added the event triggers to both. Tenant 1 collides on the target.
# Expected: `--on-collision isolate` moves it, or `move plan` refuses before a database exists.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
superuser_dsns=("$CELL_1_DSN" "$CELL_2_DSN")
use_prepared_role
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (1, 3)" || exit
register_cells
for dsn in "${superuser_dsns[@]}"; do
  run_sql "$dsn" "ALTER ROLE cellshift_operator CREATEDB" "REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA pg_catalog FROM cellshift_operator" "SELECT cellshift.create_event_triggers()" >/dev/null 2>&1 || exit
done
stop_node controller-1 KILL; restart_processes # See added-event-triggers-leave-fence-outdated.sh.
wait_until 30 apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
has_current_fences() { ! cellshift move plan 1 --to cell-2 2>&1 | grep -q "Blocking (fence)"; }
wait_until 60 has_current_fences || exit
cellshift move plan 1 --to cell-2 --on-collision isolate 2>&1 | grep 'Blocking.*event triggers' && finish_case
cellshift move start 1 --to cell-2 --on-collision isolate --wait --timeout 90s >/dev/null 2>&1
echo "error: $(get_move_field error)"; cellshift cell list | cut -c1-60
expect_equal "phase" moved "$(get_move_field phase)"
finish_case
