#!/usr/bin/env bash
# Tenant 1 has moved to cell-2, so its reverse replication runs for a day. The operator stops cell-2 and runs pg_upgrade.
# Expected (docs/coexistence.md, "pg_upgrade at the same address: Nothing"): its checks pass. It checks slots from PostgreSQL 17 on.
# CONTROL=1 purges the old copy first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 || exit
if is_control; then
  cellshift move purge 1 --timeout 60s >/dev/null 2>&1 || exit
  wait_until 30 has_result "$CELL_2_DSN" "SELECT count(*) FROM pg_replication_slots" 0 || exit
fi
stop_mover # Without this, the slot lags only by the writes of the last moment before the shutdown.
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
checksum_option=$(run_sql "$CELL_2_DSN" "SELECT '--data-checksums' WHERE current_setting('data_checksums') = 'on'")
stop_node cell-2 INT

server_directory=$cluster_directory/cell-2
sed -i '1i local all all trust' "$server_directory/data/pg_hba.conf"
run_as_server_user initdb -D "$server_directory/upgraded" -U postgres -E UTF8 --locale=C --no-sync $checksum_option >/dev/null 2>&1 || exit
run_as_server_user env -u PGHOST -C "$server_directory" pg_upgrade --check -b "$(dirname "$(command -v pg_upgrade)")" -d data -D upgraded -U postgres \
  -p "$(get_free_port 15)" -P "$(get_free_port 16)" >"$work_directory/pg_upgrade.log" 2>&1 && finish_case
tail -8 "$work_directory/pg_upgrade.log"
grep -q 'logical replication slots.*fatal' "$work_directory/pg_upgrade.log" || exit
record_failure "pg_upgrade refuses the cell"
finish_case
