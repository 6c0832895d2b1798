#!/bin/bash
# The cells have no event triggers, and proj may have rows without a tenant. Under `cellshift migrate`, its owner column is replaced as the fence's hint says:
# add, backfill, rename both. The old column stays for a later release. Expected: a child of a row that never had a tenant can be inserted.
# CONTROL=1 drops the old column.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
start_cluster
create_fixture
run_on_cells "ALTER TABLE proj ALTER org DROP NOT NULL"
run_on_source "INSERT INTO proj(id) VALUES (9)" || exit
use_prepared_role
register_cells $'\nreferences: [{from: public.proj, column: org, to: none}]'
waive_event_triggers
start_ready_move
run_cutover
wait_until_audit_passed
migration=("ALTER TABLE proj ADD org_new bigint; UPDATE proj SET org_new = org" "ALTER TABLE proj RENAME org TO org_old; ALTER TABLE proj RENAME org_new TO org")
[ "${CONTROL:-0}" != 1 ] || migration+=("ALTER TABLE proj DROP org_old")
run_migration "${migration[@]}" || exit
expect_equal "error of the insertion" "" "$(run_on_source "INSERT INTO note VALUES (9, 9)" 2>&1 | head -1)"
finish_case
