#!/usr/bin/env bash
# All links have foreign keys to the root table. After the purge has cleared has_fenced_rows, a load with disabled triggers puts a project of the departed tenant 1 on the old cell.
# A stale connection then inserts a note below it. Expected: the load or the insert is refused. Control: no load.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "ALTER TABLE proj ADD FOREIGN KEY (org) REFERENCES org"
register_cells
start_ready_move
run_cutover
cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit
is_flag_cleared() { [ "$(run_sql "$CELL_1_DSN" "SELECT prosrc FROM pg_proc WHERE oid = 'cellshift.has_fenced_rows'::regproc")" = "SELECT false" ]; }
wait_until 240 is_flag_cleared || exit
is_control || try_sql "$CELL_1_DSN" "ALTER TABLE proj DISABLE TRIGGER ALL; INSERT INTO proj(id, org) VALUES (1, 1); ALTER TABLE proj ENABLE TRIGGER ALL"
expect_match "insert of the departed tenant on the old cell" '^ERROR' "$(try_sql "$CELL_1_APP_DSN" "INSERT INTO note VALUES (1, 1)")"
finish_case
