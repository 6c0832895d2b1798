#!/usr/bin/env bash
# A cold backup of cell-1 from before the move of tenant 1 is copied back into its data directory. Only the files that differ are
# copied, as `rsync -a --delete` does. The controller is stopped meanwhile.
# Expected (docs/recovery.md, "a copy of the data directory's files"): the cell refuses all tenants until a controller has sealed tenant 1.
# CONTROL=1 copies every file.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
register_cells
sleep 1
data_directory=$cluster_directory/cell-1/data backup_directory=$work_directory/backup
run_as_server_user pg_ctl -D "$data_directory" -m fast stop >/dev/null && cp -a "$data_directory" "$backup_directory" || exit
restart_processes
cellshift move start 1 --to cell-2 --wait --timeout 90s >/dev/null && run_on_router "UPDATE proj SET n = 100 WHERE id = 1" || exit

kill_process controller-1
run_as_server_user pg_ctl -D "$data_directory" -m immediate stop >/dev/null || exit
(cd "$data_directory" && find . -depth -mindepth 1) | while read -r name; do
  if [ ! -e "$backup_directory/$name" ]; then
    rm -rf "${data_directory:?}/$name"
  elif [ -f "$data_directory/$name" ] && { [ -n "${CONTROL:-}" ] || ! cmp -s "$backup_directory/$name" "$data_directory/$name"; }; then
    rm "$data_directory/$name"
  fi
done
cp -an "$backup_directory/." "$data_directory" 2>/dev/null
trap 'run_as_server_user pg_ctl -D "$data_directory" -m immediate stop >/dev/null 2>&1; report_result' EXIT
run_as_server_user pg_ctl -D "$data_directory" -l "$data_directory/log" -w start >/dev/null || exit

result=$(run_on_source "BEGIN; SELECT FROM cellshift.check_owner('1'); UPDATE proj SET n = n + 1 WHERE id = 1 RETURNING n; COMMIT" 2>/dev/null | xargs)
expect_equal "result of a guarded write on the restored cell (n is 100 on the owner)" "" "$result"
finish_case
