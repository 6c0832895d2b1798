# Functions that suspend mover-1 at a failpoint. They need a binary with the build tag failpoints. Source this file after lib.sh and sessions_and_nodes.bash.

# arm_mover_suspension FAILPOINT makes the mover send itself SIGSTOP at the next hit of FAILPOINT.
arm_mover_suspension() {
  local address; address=$(tr '\0' '\n' <"/proc/$(get_node_pid mover-1)/cmdline" | grep -A1 -x -e --listen | tail -1)
  [[ $address = 127.0.0.1:* ]] && "$PYTHON" -c 'import http.client, sys
connection = http.client.HTTPConnection(sys.argv[1], timeout=60)
connection.request("PUT", "/failpoints/" + sys.argv[2], "stop")
sys.exit(connection.getresponse().status != 200)' "$address" "$1" || exit
}
is_mover_suspended() { [[ $(ps -o stat= -p "$(get_node_pid mover-1)") = T* ]]; }
resume_mover() { kill -CONT "$(get_node_pid mover-1)" || exit; }
