#!/usr/bin/env bash
# The volume of the controller's data directory becomes full, and operators keep running commands.
# Expected: the controller refuses them, and works again when space is free. Control: the volume is not filled. Requires a mount namespace.
if [ -z "${HAS_MOUNT_NAMESPACE:-}" ]; then unshare --mount true || exit 2; HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0"; fi
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
stop_node controller-1 TERM
volume_directory=$cluster_directory/controller-1
mv "$volume_directory" "$work_directory/data" && mkdir "$volume_directory" && mount -t tmpfs -o size=256m,mode=700 tmpfs "$volume_directory" || exit
trap 'cellshift local down --dir "$cluster_directory" >/dev/null 2>&1; umount -l "$volume_directory"; report_result' EXIT
cp -a "$work_directory/data/." "$volume_directory" || exit
restart_processes
is_control || head -c 256M /dev/zero >"$volume_directory/filler" 2>/dev/null
for iteration in $(seq 100); do
  { cat "$work_directory/tenancy.yaml"; echo "# $iteration $(head -c 150000 /dev/urandom | base64 -w0)"; } >"$work_directory/padded.yaml"
  timeout 20 cellshift tenancy apply "$work_directory/padded.yaml" >/dev/null 2>&1 || break
done
rm -f "$volume_directory/filler"
sleep 2
is_process_gone "$(get_node_pid controller-1)" && record_failure "the controller has exited: $(tail -3 "$cluster_directory/controller-1.log" | cut -c1-300)"
finish_case
