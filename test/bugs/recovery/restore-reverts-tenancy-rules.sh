#!/usr/bin/env bash
# After a backup, the operator extends the rule of table comment with a second any_of entry. The controllers lose their data,
# the operator restores the backup by the five steps of docs/recovery.md, and moves tenant 1.
# Expected: the owner has every comment of the tenant, or the restore or the move is refused until the current tenancy file is applied.
# CONTROL=1 takes the backup after the rule was extended.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE comment(id bigint PRIMARY KEY, proj bigint, body text)"
run_on_source "INSERT INTO comment VALUES (1, 1, 'on a project')" || exit
register_cells 'public.comment: {any_of: [{parent: {column: proj, table: public.proj}}]}'
cellshift backup "$work_directory/authority.backup" >/dev/null || exit

run_on_cells "ALTER TABLE comment ADD note bigint"
sed -i 's|table: public.proj}}\]}|table: public.proj}}, {parent: {column: note, table: public.note}}]}|' "$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
run_on_router "INSERT INTO note VALUES (1, 1)" "INSERT INTO comment(id, note, body) VALUES (2, 1, 'on a note'), (3, 1, 'on a note')" || exit
if [ -n "${CONTROL:-}" ]; then cellshift backup "$work_directory/authority.backup" >/dev/null || exit; fi

erase_authority
if ! cellshift restore "$work_directory/authority.backup" || ! cellshift move start 1 --to cell-2 --wait --timeout 90s >/dev/null; then
  echo "ok: the restore or the move was refused"
  finish_case
fi
cellshift move audit 1 --timeout 60s | grep -i audit | tail -1
expect_equal "comments read through the router" 1,2,3 "$(run_on_router "SELECT string_agg(id::text, ',' ORDER BY id) FROM comment")"
run_on_source "UPDATE comment SET body = 'stale connection' WHERE id = 2" 2>/dev/null
expect_equal "writes accepted by the old cell" 0 "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM comment WHERE body = 'stale connection'")"
finish_case
