#!/usr/bin/env bash
# An authority starts with one controller, and `member add` extends it to three. As docs/recovery.md allows, the first controller keeps its
# flag --peers, which names only itself. Later it loses its disk, and restarts while the two others run and have a quorum.
# Expected: it catches up before it answers, and is a member again. CONTROL=1 restarts it with the other members in --peers.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster; create_fixture; register_cells
founder_url=$CELLSHIFT_ENDPOINTS founder_peer_url=$(cellshift member list --json | jq -r '.members[0].peer_url')
# start_controller NAME API_URL PEER_URL PEERS runs a controller until the case ends, and restarts it as systemd does.
start_controller() {
  until [ -e "$work_directory/stop" ]; do
    cellshift controller --name "$1" --data-dir "$work_directory/$1" --listen "${2#http://}" --peer-listen "${3#http://}" --peers "$4" >>"$work_directory/$1.log" 2>&1 &
    until [ -e "$work_directory/stop" ] || is_process_gone $!; do sleep 0.2; done
    kill -KILL $! 2>/dev/null; wait $! 2>/dev/null
  done &
}
for index in 2 3; do
  name=c$index api_url=http://127.0.0.1:$(get_free_port $((30 + index))) peer_url=http://127.0.0.1:$(get_free_port $((32 + index)))
  peers=$(cellshift member add "$name" --peer-url "$peer_url" --json | jq -er .peers) || exit
  start_controller "$name" "$api_url" "$peer_url" "$peers"
  wait_until 40 curl -sf "$api_url/readyz" || exit
  CELLSHIFT_ENDPOINTS+=,$api_url
done
is_follower() { [ "$(cellshift member list --json | jq '.members[] | select(.name == "controller-1") | .leader')" = false ]; }
kill_process controller-1; wait_until 20 is_follower || exit; restart_processes
cellshift move start 1 --to cell-2 --wait >/dev/null || exit

kill_process controller-1
[ -n "${CONTROL:-}" ] || peers=controller-1=$founder_peer_url
start_controller controller-1 "$founder_url" "$founder_peer_url" "$peers"
wait_until 20 curl -sf "$founder_url/readyz"
expect_equal "route of tenant 1 at the first controller" "Tenant 1 is on cell-2 (epoch 2)." "$(ask_controller "$founder_url" route get 1 2>&1 | head -1)"
expect_equal "members at the first controller" 3 "$(ask_controller "$founder_url" member list --json | jq '.members | length')"
((failure_count == 0)) || grep -E 'level=(ERROR|WARN)|^panic' "$work_directory/controller-1.log" | cut -c1-200 | sed -n '1p;$p'
finish_case
