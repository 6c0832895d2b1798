#!/usr/bin/env bash
# The home deletes global row 7 and inserts another with that key. cell-2 applies both, and then fails over to an asynchronous standby that lacks them.
# Before a mover runs again, a tenant of cell-2 references row 7 through the router.
# Expected (docs/global-tables.md, "Promises"): that write, which the new primary has acknowledged, stays.
# CONTROL=1 lets the standby receive both changes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../documented/helpers.bash"
start_cluster --standbys 1 --replication async
create_fixture
run_on_cells "CREATE TABLE account(id int PRIMARY KEY, name text);
  CREATE TABLE member(id int PRIMARY KEY, org int NOT NULL, account int NOT NULL REFERENCES account ON DELETE CASCADE)"
run_on_source "INSERT INTO account VALUES (7, 'old')" && run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells "public.account: global"$'\n'"global_home: cell-1"
standby_dsn=$(get_server_dsn "$CELL_2_DSN" 2)
has_account() { has_result "$1" "SELECT name FROM account" "$2"; }
wait_until 30 has_account "$standby_dsn" old || exit
if ! is_control; then
  run_sql "$standby_dsn" "ALTER SYSTEM SET primary_conninfo = ''" "SELECT pg_reload_conf()" >/dev/null &&
    wait_until 30 has_result "$standby_dsn" "SELECT count(*) FROM pg_stat_wal_receiver" 0 &&
    run_sql "$standby_dsn" "ALTER SYSTEM RESET primary_conninfo" || exit # This takes effect only at the next reload.
fi
run_on_source "DELETE FROM account" && wait_until 30 run_on_source "INSERT INTO account VALUES (7, 'new')" && wait_until 30 has_account "$CELL_2_DSN" new || exit
! is_control || wait_until 30 has_account "$standby_dsn" new || exit

stop_node mover-1 KILL
cellshift local promote cell-2 --dir "$cluster_directory" >/dev/null || exit
insert_member() { run_sql "$(get_router_dsn 3)" "INSERT INTO member VALUES (1, 3, 7)"; }
if wait_until 10 insert_member; then restart_processes; else restart_processes; wait_until 30 insert_member || exit; fi
wait_until 60 has_account "$standby_dsn" new || exit
expect_equal "acknowledged rows of member" 1 "$(run_sql "$(get_router_dsn 3)" "SELECT count(*) FROM member")"
finish_case
