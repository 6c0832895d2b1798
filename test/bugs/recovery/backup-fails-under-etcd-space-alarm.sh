#!/usr/bin/env bash
# The external etcd reaches its quota. It raises NOSPACE, and then serves reads but no writes. The operator saves the authority before repairing it.
# Expected: `cellshift backup` succeeds, since every record is readable.
# CONTROL=1 leaves the quota unused.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/external_etcd.bash"
start_cluster_with_external_etcd
create_fixture
register_cells
[ -n "${CONTROL:-}" ] || call_etcd_control fill || exit
wait_until 30 cellshift route get 1 || exit
timeout 60 cellshift backup "$work_directory/authority.backup"
expect_equal "exit status of backup" 0 $?
finish_case
