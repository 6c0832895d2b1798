# Functions that hand a cell of the local cluster over to Patroni, with a Raft store on loopback. Requires sessions_and_nodes.bash.
command -v patroni >/dev/null || { echo "patroni is not installed"; exit; }
patroni_pids=()

stop_patroni() {
  local index
  # The store is the first process, and ends last.
  for ((index = ${#patroni_pids[@]} - 1; index >= 0; index--)); do kill "${patroni_pids[index]}" && wait "${patroni_pids[index]}"; done
  { $is_complete && ((failure_count == 0)); } || tail -n 25 "$work_directory"/patroni-*.log
}
trap 'stop_patroni; report_result' EXIT

# start_patroni_process PROGRAM NAME OWNER_FILE runs PROGRAM with the configuration of NAME, as the owner of OWNER_FILE.
start_patroni_process() {
  local user_options=()
  ((EUID != 0)) || user_options=(--reuid "$(stat -c %u "$3")" --regid "$(stat -c %g "$3")" --clear-groups)
  (cd / && exec setpriv "${user_options[@]}" --pdeathsig TERM "$1" "$work_directory/patroni-$2.yaml") >"$work_directory/patroni-$2.log" 2>&1 &
  patroni_pids+=($!)
}

# start_patroni CELL DSN restarts both servers of CELL, which has DSN and one standby, under Patroni.
start_patroni() {
  local cell=$1 dsn=$2 store_address=127.0.0.1:$(get_free_port $((60 + 3 * ${1#cell-}))) store_directory=$work_directory/raft-$1 server_number=0 server server_dsn password
  password=${dsn#*://*:} password=${password%%@*}
  stop_node "$cell" INT
  stop_node "$cell-standby-1" INT
  chmod o+x "$cluster_directory"
  install -d -o "$(stat -c %u "$cluster_directory/$cell")" "$store_directory" || exit
  echo "raft: {self_addr: '$store_address', data_dir: $store_directory}" >"$work_directory/patroni-$cell-store.yaml"
  start_patroni_process patroni_raft_controller "$cell-store" "$cluster_directory/$cell"
  for server in "$cell" "$cell-standby-1"; do
    server_number=$((server_number + 1)) server_dsn=$(get_server_dsn "$dsn" $server_number)
    local address=${server_dsn#*@} api_address=127.0.0.1:$(get_free_port $((60 + 3 * ${cell#cell-} + server_number)))
    address=${address%%/*}
    cat >"$work_directory/patroni-$server.yaml" <<EOF
scope: $cell
name: $server
raft: {partner_addrs: ['$store_address']}
restapi: {listen: '$api_address', connect_address: '$api_address'}
watchdog: {mode: 'off'}
bootstrap:
  dcs:
    ttl: 300
    loop_wait: 1
    retry_timeout: 120
    ignore_slots: [{type: logical, plugin: pgoutput, database: app}]
    postgresql:
      parameters: {wal_level: logical, max_connections: 400, max_wal_senders: 64, max_replication_slots: 64, max_prepared_transactions: 32, max_locks_per_transaction: 256}
postgresql:
  listen: '$address'
  connect_address: '$address'
  data_dir: $cluster_directory/$server/data
  bin_dir: $("$PYTHON" -c 'import json, sys; print(json.load(open(sys.argv[1]))["cells"][0]["servers"][0]["bin_directory"])' "$cluster_directory/cluster.json")
  pgpass: $cluster_directory/$server/pgpass
  authentication:
    superuser: {username: postgres, password: $password}
    replication: {username: postgres, password: $password}
EOF
    start_patroni_process patroni "$server" "$cluster_directory/$server"
    wait_until 120 has_result "$server_dsn" "SELECT NOT pg_is_in_recovery() OR EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming')" t || exit
  done
}

# request_switchover CELL DSN succeeds if the standby of CELL is its primary, and otherwise asks Patroni for that.
request_switchover() {
  has_result "$(get_server_dsn "$2" 2)" "SELECT pg_is_in_recovery()" f && return
  patronictl --config-file "$work_directory/patroni-$1.yaml" switchover "$1" --master "$1" --candidate "$1-standby-1" --force >>"$work_directory/patroni-client.log" 2>&1
  return 1
}
# switch_over CELL DSN returns when the first primary of CELL follows its former standby.
switch_over() {
  wait_until 120 request_switchover "$1" "$2" &&
    wait_until 120 has_result "$(get_server_dsn "$2" 1)" "SELECT status FROM pg_stat_wal_receiver" streaming || exit
}
