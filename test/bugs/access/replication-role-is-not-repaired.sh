#!/usr/bin/env bash
# While the controller runs, the replication role of cell-1 loses its login. No process restarts.
# Expected (docs/privileges.md): the controllers repair the role, or give REPLICATION to the cell's role, and a move from cell-1 proceeds.
# TRIGGER=hba (default) narrows pg_hba.conf to the superuser, the application and the cell's role. TRIGGER=password and TRIGGER=drop change the role.
# CONTROL=1 also admits the replication role, and does not change it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
sleep 3 # The cell's monitor checks the role once, at its start.
replication_role='"cellshift_cell_app$replication"' admitted_roles=postgres,app,cellshift_cell_app
is_control && TRIGGER=hba admitted_roles+=,$replication_role
case ${TRIGGER:-hba} in
hba)
  echo "host all $admitted_roles all scram-sha-256" >"$cluster_directory/cell-1/data/pg_hba.conf"
  run_sql "$CELL_1_DSN" "SELECT pg_reload_conf(), pg_sleep(1)" >/dev/null ;;
password) run_sql "$CELL_1_DSN" "ALTER ROLE $replication_role PASSWORD 'rotated'" ;;
drop) run_sql "$CELL_1_DSN" "DROP OWNED BY $replication_role; DROP ROLE $replication_role" ;;
esac || exit
start_move
require_phase ready 45s
run_cutover
finish_case
