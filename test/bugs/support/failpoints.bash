# Functions that suspend a node at a failpoint. They need a binary with the build tag failpoints. Source this file after lib.sh and sessions_and_nodes.bash.

# arm_failpoint NODE FAILPOINT ACTION sets the ACTION of FAILPOINT in NODE.
arm_failpoint() {
  local address; address=$(tr '\0' '\n' <"/proc/$(get_node_pid "$1")/cmdline" | grep -A1 -x -e --listen | tail -1)
  [[ $address = 127.0.0.1:* ]] && "$PYTHON" -c 'import http.client, sys
connection = http.client.HTTPConnection(sys.argv[1], timeout=60)
connection.request("PUT", "/failpoints/" + sys.argv[2], sys.argv[3])
sys.exit(connection.getresponse().status != 200)' "$address" "$2" "$3" || exit
}
# arm_suspension NODE FAILPOINT makes NODE send itself SIGSTOP at the next hit of FAILPOINT.
arm_suspension() { arm_failpoint "$1" "$2" stop; }
arm_mover_suspension() { arm_suspension mover-1 "$1"; }
# prevent_recovery suspends the controller before it ends an attempt, which it does at the attempt's pause timeout.
prevent_recovery() { arm_suspension controller-1 controller/before-recovery-decide; }
is_mover_suspended() { [[ $(ps -o stat= -p "$(get_node_pid mover-1)") = T* ]]; }
resume_mover() { kill -CONT "$(get_node_pid mover-1)" || exit; }
# suspend_mover_after_seal starts the cutover of tenant 1, and returns when the source is sealed, the target drained and the mover suspended.
suspend_mover_after_seal() {
  # After prevent_recovery, a slow attempt that ends at its drain timeout could have no successor.
  arm_failpoint mover-1 cutover/extend-timeouts enable
  arm_mover_suspension cutover/after-seal
  cellshift move cutover 1 --no-wait >/dev/null 2>&1 &
  local request_pid=$!
  wait_until 60 is_mover_suspended || exit
  kill "$request_pid" 2>/dev/null # It would wait for a suspended controller.
}
