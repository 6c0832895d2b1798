#!/usr/bin/env bash
# The controllers lose their data, and start empty as in docs/recovery.md. A scheduled `cellshift backup` runs before the operator's restore.
# Expected: it fails, and the file still restores both cells.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster; create_fixture; register_cells
cellshift backup "$work_directory/authority.backup" >/dev/null || exit
erase_authority
cellshift backup "$work_directory/authority.backup" && record_failure "the backup of an empty authority has succeeded"
cellshift restore "$work_directory/authority.backup" >/dev/null || exit
expect_equal "restored cells" 2 "$(cellshift cell list | grep -c '^cell-')"
finish_case
