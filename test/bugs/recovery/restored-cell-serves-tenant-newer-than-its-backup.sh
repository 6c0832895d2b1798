#!/usr/bin/env bash
# Tenant 5 signs up on cell-1 after a copy of that cell's files, and moves to cell-2. Then cell-1 is restored from the copy, which has no fence row for it.
# The controller restarts meanwhile, which lengthens its first registration. Direct clients with the cached route to cell-1 retry their guarded transactions.
# Expected (docs/recovery.md, "A restored cell"): cell-1 acknowledges none of them.
# CONTROL=1 copies the files after the sign-up.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/restored_cell.bash"
start_cluster
create_fixture
run_on_cells "DO \$\$ BEGIN FOR i IN 1..200 LOOP EXECUTE format('CREATE TABLE extra_%s(id bigint PRIMARY KEY, org int NOT NULL)', i); END LOOP; END \$\$"
register_cells
is_control || copy_cell_files cell-1
wait_until 30 cellshift tenant create 5 --cell cell-1 >/dev/null || exit
wait_until 30 run_sql "$(get_router_dsn 5)" "INSERT INTO org VALUES (5); INSERT INTO proj(id, org) VALUES (50, 5)" || exit
is_control && copy_cell_files cell-1
cellshift move start 5 --to cell-2 --wait --timeout 60s >/dev/null 2>&1 && cellshift move purge 5 --timeout 60s >/dev/null 2>&1 || exit

run_python "$CELL_1_APP_DSN" "$work_directory" >"$work_directory/acknowledged" <<'PYTHON' &
import itertools, os, psycopg, sys, time
dsn, work_directory = sys.argv[1:]
row_ids = itertools.count(1000)
def is_running():
    return not any(os.path.exists(f"{work_directory}/{name}") for name in ("stop", "stop_client"))
while is_running():
    try:
        with psycopg.connect(dsn) as connection:
            while is_running():
                connection.execute("SELECT cellshift.check_owner('5')")
                row_count = connection.execute("SELECT count(*) FROM proj WHERE id = 50").fetchone()[0]
                connection.execute("INSERT INTO proj(id, org) VALUES (%s, 5)", [next(row_ids)])
                connection.execute("SELECT cellshift.check_owner('5')")
                connection.commit()
                print(row_count, time.time(), flush=True)
    except psycopg.Error:
        time.sleep(0.01)
PYTHON
client_pid=$!
stop_node controller-1 KILL
stop_node cell-1 INT
rm -rf "$cluster_directory/cell-1/data" && mv "$work_directory/backup" "$cluster_directory/cell-1/data" || exit
restart_processes
wait_until 60 has_result "$CELL_1_DSN" "SELECT state <> 'active' AND cellshift.is_server_recorded() FROM cellshift.ownership WHERE tenant = '5'" t || exit
touch "$work_directory/stop_client"; wait "$client_pid" || exit
sed -n '1p;$p' "$work_directory/acknowledged"
echo "rows of tenant 5 on its owner: $(run_sql "$(get_router_dsn 5)" "SELECT count(*) FROM proj WHERE org = 5")"
expect_equal "guarded reads that miss row 50" 0 "$(grep -c '^0' "$work_directory/acknowledged")"
expect_equal "guarded writes acknowledged by the restored cell" 0 "$(wc -l <"$work_directory/acknowledged")"
finish_case
