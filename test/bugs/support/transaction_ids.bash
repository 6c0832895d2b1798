# Functions of the cases about old transaction IDs. Source this file after lib.sh.
. "$(dirname "$0")/../support/operator_functions.bash"

# freeze_databases ADMIN_DSN does what autovacuum does against wraparound. A frozen row keeps its xmin.
freeze_databases() {
  run_sql "$1" "ALTER DATABASE template0 ALLOW_CONNECTIONS true" && vacuumdb --quiet --all --freeze --maintenance-db "$1" || exit
}
# advance_transaction_id CELL ADMIN_DSN COUNT leaves the cell as after COUNT * 2^30 transactions, from a counter below 2^30.
advance_transaction_id() {
  local data_directory=$cluster_directory/$1/data step next_id
  for step in $(seq "$3"); do
    next_id=$((step * 2 ** 30 + 2 ** 20))
    freeze_databases "$2"
    kill -INT "$(get_pid "$1")" && wait_until 60 flock -n -s "$cluster_directory/$1.pid" true || exit
    run_as_server_user truncate -s 256K "$data_directory/pg_xact/$(printf %04X $((next_id % 2 ** 32 / 2 ** 20)))" &&
      run_as_server_user pg_resetwal -e $((next_id / 2 ** 32)) -x $((next_id % 2 ** 32)) "$data_directory" >/dev/null || exit
    restart_processes
  done
  freeze_databases "$2"
}
