#!/usr/bin/env bash
# cell-2 restarts cleanly while its global replication cannot proceed. No global row has ever been deleted, and the foreign key forbids it.
# CAUSE=home (the default) stops the home. CAUSE=schema leaves a migration half done, with the home and the mover running.
# Expected: a tenant of cell-2 can reference a row that its cell has. CONTROL=1 omits the restart.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE account(id int PRIMARY KEY, name varchar(3));
  CREATE TABLE member(id int PRIMARY KEY, org int NOT NULL, account int NOT NULL REFERENCES account)"
run_on_source "INSERT INTO account VALUES (7, 'old')" && run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells "public.account: global"$'\n'"global_home: cell-1"
wait_until 30 has_result "$(get_router_dsn 3)" "INSERT INTO member VALUES (1, 3, 7)" "" || exit
wait_until 30 has_result "$CELL_2_APP_DSN" "SELECT cellshift.wait_for_global_tables()" "" || exit
if [ "${CAUSE:-home}" = home ]; then pause_node cell-1; else
  run_on_source "ALTER TABLE account ALTER name TYPE text; INSERT INTO account VALUES (8, 'longer')" || exit
fi
if ! is_control; then
  data_directory=$(run_sql "$CELL_2_DSN" "SHOW data_directory") || exit
  as_owner=(); ((EUID != 0)) || as_owner=(runuser -u "$(stat -c %U "$data_directory")" --)
  (cd / && "${as_owner[@]}" "$(command -v pg_ctl)" restart -s -w -m fast -D "$data_directory" -l "$data_directory/restart.log") || exit
  trap '(cd / && "${as_owner[@]}" "$(command -v pg_ctl)" stop -s -m fast -D "$data_directory"); report_result' EXIT
fi
wait_until 30 has_result "$(get_router_dsn 3)" "INSERT INTO proj(id, org) VALUES (30, 3)" "" || exit
expect_equal "error of the reference" "" "$(try_sql "$(get_router_dsn 3)" "INSERT INTO member VALUES (2, 3, 7)")"
finish_case
