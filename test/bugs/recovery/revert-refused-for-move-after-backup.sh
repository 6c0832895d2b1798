#!/usr/bin/env bash
# The operator takes a backup, and tenant 1 then makes its first move, with a remap. The backup is restored.
# Expected: `move revert` returns the tenant to cell-1 with its old IDs. CONTROL=1 takes the backup after the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
run_on_cells "CREATE TABLE org(id int PRIMARY KEY); CREATE TABLE proj(id bigserial PRIMARY KEY, org int NOT NULL);
  CREATE TABLE note(id bigserial PRIMARY KEY, proj bigint NOT NULL REFERENCES proj)"
run_on_source "INSERT INTO org VALUES (1); INSERT INTO proj(org) VALUES (1)" && run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(org) VALUES (3)" || exit
register_cells 'public.proj: {column: org, remap: true}'
cellshift backup "$work_directory/authority.backup" >/dev/null || exit
cellshift move start 1 --to cell-2 --on-collision remap --wait --timeout 60s >/dev/null || exit
if [ -n "${CONTROL:-}" ]; then cellshift backup "$work_directory/authority.backup" >/dev/null || exit; fi

erase_authority
cellshift restore "$work_directory/authority.backup" || exit
has_listed_old_copy() { cellshift cell list --json | "$PYTHON" -c 'import json, sys; sys.exit(not json.load(sys.stdin)["cells"][0]["old_copy_tenants"])'; }
wait_until 30 has_listed_old_copy || exit
cellshift move revert 1 --timeout 60s >/dev/null
expect_equal "owner after move revert" cell-1 "$(get_route_cell 1)"
expect_equal "ID after move revert" 1 "$(run_on_router "SELECT id FROM proj WHERE org = 1")"
finish_case
