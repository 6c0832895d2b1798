#!/usr/bin/env bash
# The authority is restored from a backup, as docs/recovery.md describes. A tenant then moves. Later controller-3 restarts with an old disk
# that is from before that restore, as when its volume is mounted again or reset to a snapshot. The two others keep running, and have a quorum.
# Expected: controller-3 catches up before it answers, no controller exits, and every acknowledged change stays.
# CONTROL=1 gives it an old disk from just after the restore. ELECTION_COUNT=3 gives the first authority a higher Raft term, which ends the quorum of all three.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster --controllers 3; create_fixture; register_cells
cellshift backup "$work_directory/backup" >/dev/null || exit
for ((election = 0; election < ${ELECTION_COUNT:-0}; election++)); do
  for index in 1 2 3; do kill_process "controller-$index"; done; restart_processes
done
get_watermark() { jq '.watermarks["controller-3"]' "$1/member.json"; }
has_watermark() { (($(get_watermark "$cluster_directory/controller-3") >= $1)); }
# The first authority must have run for longer than the restored one will. Its watermark counts the seconds.
wait_until 80 has_watermark 45 || exit
for index in 1 2 3; do kill_process "controller-$index"; done
mv "$cluster_directory/controller-3" "$work_directory/old_disk"; rm -rf "$cluster_directory"/controller-[12]
restart_processes
cellshift restore "$work_directory/backup" >/dev/null || exit
if [ -n "${CONTROL:-}" ]; then
  kill_process controller-3; rm -rf "$work_directory/old_disk"; cp -a "$cluster_directory/controller-3" "$work_directory/old_disk"; restart_processes
  wait_until 20 has_watermark $(($(get_watermark "$work_directory/old_disk") + 4)) || exit
fi
{ cellshift move start 1 --to cell-2 --wait && cellshift settings set --max-moves 7; } >/dev/null || exit

kill_process controller-3; rm -rf "$cluster_directory/controller-3"; mv "$work_directory/old_disk" "$cluster_directory/controller-3"
timeout 30 cellshift local start --dir "$cluster_directory" >/dev/null
for url in $(tr , '\n' <<<"$CELLSHIFT_ENDPOINTS" | tac); do
  expect_equal "route of tenant 1: $url" cell-2 "$(ask_controller "$url" route get 1 --json | jq -r .cell)"
  ((failure_count == 0 || ${ELECTION_COUNT:-0} == 0)) || continue
  expect_equal "phase of its move: $url" moved "$(ask_controller "$url" move status 1 --json | jq -r .phase)"
  expect_equal "max-moves: $url" 7 "$(ask_controller "$url" settings get --json | jq -r .max_moves)"
done
expect_equal "stopped processes" "" "$(cellshift local status --dir "$cluster_directory" --json | jq -r '.. | select(.running? == false) | .name')"
finish_case
