# Functions that restore a cell from a copy of its files. Source this file after lib.sh and sessions_and_nodes.bash.

# copy_cell_files CELL stops the cell, copies its data directory, and starts it again.
copy_cell_files() {
  stop_node "$1" INT
  cp -a "$cluster_directory/$1/data" "$work_directory/backup" || exit
  restart_processes
}
# restore_cell_files CELL ADMIN_DSN starts only that cell from the copy. It runs until the end of the case.
restore_cell_files() {
  local data_directory=$cluster_directory/$1/data user_command=()
  stop_node "$1" INT
  rm -rf "$data_directory" && mv "$work_directory/backup" "$data_directory" || exit
  ((EUID == 0)) && user_command=(setpriv --reuid "$(stat -c %u "$data_directory")" --regid "$(stat -c %g "$data_directory")" --clear-groups)
  ("${user_command[@]}" postgres -D "$data_directory" >/dev/null 2>&1 &
    until [ -e "$work_directory/stop" ]; do sleep 0.2; done; kill -QUIT $(jobs -pr) 2>/dev/null; wait) &
  wait_until 30 has_result "$2" "SELECT 1" 1 || exit
}
# stop_restored_cell CELL ends the server of restore_cell_files, so that restart_processes can start it.
stop_restored_cell() { local pid; pid=$(head -1 "$cluster_directory/$1/data/postmaster.pid") && kill -INT "$pid" && wait_until 60 is_process_gone "$pid" || exit; }
# lose_later_commits CELL ADMIN_DSN restarts the cell from the copy of its files, while the mover is down.
lose_later_commits() { stop_node mover-1 KILL; restore_cell_files "$1" "$2"; stop_restored_cell "$1"; restart_processes; }
