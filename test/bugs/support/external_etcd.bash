# Functions of the cases with an external etcd. Source it after lib.sh. They need BASE_PORT, and use the ports from BASE_PORT + 30.
. "$(dirname "$0")/../support/operator_functions.bash"
etcd_port=$((${BASE_PORT:?} + 30))

# run_until_exit COMMAND... runs COMMAND in the background, and kills it when the case ends.
run_until_exit() {
  ("$@" >>"$work_directory/background.log" 2>&1 & pid=$!
    until [ -e "$work_directory/stop" ]; do sleep 0.2; done; kill -KILL "$pid"; wait "$pid") 2>/dev/null &
}
# call_etcd_control PATH calls the fault injection of testdata/etcd_cluster.go.
call_etcd_control() {
  "$PYTHON" -c 'import http.client, sys
connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]), timeout=60)
connection.request("GET", sys.argv[2])
sys.exit(connection.getresponse().status != 200)' $((etcd_port + 6)) "/$1"
}
# start_cluster_with_external_etcd starts a cluster whose controller has the endpoints of all three etcd members.
start_cluster_with_external_etcd() {
  (cd "$(dirname "$0")/../support" && go build -o "$work_directory/etcd_cluster" testdata/etcd_cluster.go) || exit
  run_until_exit "$work_directory/etcd_cluster" "$work_directory/etcd" "$etcd_port"
  start_cluster
  kill_process controller-1
  wait_until 60 call_etcd_control ready || exit
  run_until_exit cellshift controller --name controller-1 --listen "${CELLSHIFT_ENDPOINTS#http://}" \
    --etcd-endpoints "http://127.0.0.1:$etcd_port,http://127.0.0.1:$((etcd_port + 1)),http://127.0.0.1:$((etcd_port + 2))"
  wait_until 60 cellshift settings get || exit
}
