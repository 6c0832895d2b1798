#!/usr/bin/env bash
# A migration gives each global row a random token, on every cell. cell-2 stops after its commit, so the run fails, and the operator follows
# the printed remedy `migrate --end`. Then cell-2 starts again.
# Expected (docs/global-tables.md, "Migrations"): the home's rows replace those that the migration has written on the replica.
# CONTROL=1 starts cell-2 before `migrate --end`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id int PRIMARY KEY, token uuid)"
run_on_source "INSERT INTO account VALUES (1)" || exit
register_cells "public.account: global"$'\n'"global_home: cell-1"
cat >"$work_directory/migration.sh" <<MIGRATION
[ \$CELLSHIFT_CELL = cell-1 ] && dsn='$CELL_1_APP_DSN' || dsn='$CELL_2_APP_DSN'
psql -Xq "\$dsn" -c 'UPDATE account SET token = gen_random_uuid()' || exit
[ \$CELLSHIFT_CELL = cell-1 ] || { kill -INT $(get_node_pid cell-2); flock -s '$cluster_directory/cell-2.pid' true; }
[ \$CELLSHIFT_CELL = cell-2 ] || psql -Xq '$CELL_2_APP_DSN' -c 'SELECT cellshift.wait_for_global_tables()' >/dev/null
MIGRATION
cellshift migrate -- bash "$work_directory/migration.sh" && exit
is_control && restart_processes
cellshift migrate --end
restart_processes

read_token() { try_sql "$1" "SELECT FROM cellshift.wait_for_global_tables()" "SELECT token FROM account" | tail -1; }
home_token=$(read_token "$CELL_1_APP_DSN")
has_home_token() { [ "$(read_token "$CELL_2_APP_DSN")" = "$home_token" ]; }
wait_until 30 has_home_token
cellshift cell list
expect_equal "token on the replica" "$home_token" "$(read_token "$CELL_2_APP_DSN")"
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null || exit
expect_equal "token that tenant 1 reads after its move" "$home_token" "$(read_token "$(get_router_dsn 1)")"
finish_case
