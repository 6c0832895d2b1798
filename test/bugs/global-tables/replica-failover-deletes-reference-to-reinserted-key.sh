#!/usr/bin/env bash
# The home deletes global row 7. cell-2 applies that, and then fails over to an asynchronous standby that lacks it, and would take a new row 7 for the old one.
# Expected (docs/global-tables.md, "Deletions"): the home refuses that key, release_global_keys frees it only when the standby has the deletion,
# and an acknowledged reference to a new row 7 survives the failover.
# CONTROL=1 lets the standby receive the deletion.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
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
run_on_source "DELETE FROM account" && wait_until 30 has_account "$CELL_2_DSN" "" || exit
! is_control || wait_until 30 has_account "$standby_dsn" "" || exit
expect_refused_key() { expect_equal "$1" "ERROR:  55000" "$(try_sql "$CELL_1_APP_DSN" "INSERT INTO account VALUES (7, 'new')")"; }
expect_refused_key "insertion after every replica has applied the deletion"

has_released_key() { has_result "$CELL_1_DSN" "SELECT cellshift.release_global_keys('account')" 0; }
reinsert_account() { run_on_source "INSERT INTO account VALUES (7, 'new')" && wait_until 30 has_account "$(get_router_dsn 3)" new; }
insert_member() { run_sql "$(get_router_dsn 3)" "INSERT INTO member VALUES (1, 3, 7)"; }
release_timeout=5; is_control && release_timeout=30
is_released=false; wait_until "$release_timeout" has_released_key && is_released=true
expect_equal "the key is released" "$(is_control && echo true || echo false)" "$is_released"
if $is_released; then reinsert_account || exit; fi

stop_node mover-1 KILL
cellshift local promote cell-2 --dir "$cluster_directory" >/dev/null || exit
if $is_released; then
  wait_until 10 insert_member || { restart_processes; wait_until 30 insert_member; } || exit
  restart_processes
else
  expect_refused_key "insertion after the failover"
  restart_processes
  wait_until 60 has_account "$standby_dsn" "" || record_failure "the promoted standby has not repeated the deletion"
  wait_until 60 has_released_key && reinsert_account && wait_until 30 insert_member || exit
fi
wait_until 60 has_account "$standby_dsn" new || exit
expect_equal "acknowledged rows of member" 1 "$(run_sql "$(get_router_dsn 3)" "SELECT count(*) FROM member")"
finish_case
