#!/usr/bin/env bash
# After a backup, a migration renames the column of a parent rule, and the operator applies the matching tenancy file.
# The controllers then lose their data.
# Expected (docs/recovery.md, "The backup's age does not matter for routes"): `restore` succeeds, at the latest after
# `tenancy apply` of the current file, and tenant 1 has its route.
# CONTROL=1 takes the backup after the migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
register_cells
cellshift backup "$work_directory/authority.backup" >/dev/null || exit
run_on_cells "ALTER TABLE note RENAME proj TO project_id"
sed -i 's/column: proj,/column: project_id,/' "$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
if [ -n "${CONTROL:-}" ]; then cellshift backup "$work_directory/authority.backup" >/dev/null || exit; fi

erase_authority
cellshift restore "$work_directory/authority.backup" ||
  { apply_tenancy "$work_directory/tenancy.yaml" && cellshift restore "$work_directory/authority.backup"; }
expect_equal "exit status of restore" 0 $?
expect_equal "route of tenant 1" cell-1 "$(get_route_cell 1)"
finish_case
