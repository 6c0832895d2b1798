#!/usr/bin/env bash
# The target's tablespace has 48 MB, the cell has no --capacity, and tenant 1 has about 100 MB. A resident inserts rows during the move.
# Expected: the move is refused or fails, and no write of the resident fails. Control: the tenant has 1 MB. Requires a mount namespace.
if [ -z "${HAS_MOUNT_NAMESPACE:-}" ]; then unshare --mount true || exit 2; HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0"; fi
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
volume_directory=$work_directory/volume
mkdir "$volume_directory" && mount -t tmpfs -o size=48m,mode=700 tmpfs "$volume_directory" && chown --reference="$cluster_directory/cell-2/data" "$volume_directory" || exit
trap 'touch "$work_directory/stop"; cellshift local down --dir "$cluster_directory" >/dev/null 2>&1; umount -l "$volume_directory"; report_result' EXIT
create_fixture
run_sql "$CELL_2_DSN" "CREATE TABLESPACE small LOCATION '$volume_directory'" "GRANT CREATE ON TABLESPACE small TO PUBLIC" "ALTER TABLE proj SET TABLESPACE small" "INSERT INTO org VALUES (3)" || exit
last_id=100000; is_control && last_id=1000
run_on_source "INSERT INTO proj(id, org, body) SELECT id, 1, repeat(md5(id::text), 30) FROM generate_series(100, $last_id) id" "ANALYZE proj" || exit
register_cells
(for ((project_id = 1000000; ; project_id++)); do
  [ -e "$work_directory/stop" ] && break
  echo "INSERT INTO proj(id, org, body) VALUES ($project_id, 3, repeat('x', 8000));"; sleep 0.01
done | psql -XqAt -v VERBOSITY=sqlstate "$(get_router_dsn 3)" >"$work_directory/resident_errors" 2>&1) &
cellshift move start 1 --to cell-2 --wait --timeout 120s >/dev/null 2>&1
echo "phase $(get_move_field phase): $(get_move_field error)"
expect_equal "errors of the resident" "" "$(sort "$work_directory/resident_errors" | uniq -c | xargs)"
finish_case
