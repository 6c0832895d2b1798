#!/usr/bin/env bash
# `remap: true` must shift the key of a table whose parent rule names the table itself.
# CONTROL=1 has the same rows, but gives each its tenant through the column org alone.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE directory(id bigserial PRIMARY KEY, org int, parent bigint REFERENCES directory, name text)"
run_on_source "INSERT INTO directory(org, parent, name) VALUES (1, NULL, 'top'), (1, 1, 'child')" || exit
run_on_target "INSERT INTO org VALUES (3); INSERT INTO directory(org, parent, name) VALUES (3, NULL, 'resident top'), (3, 1, 'resident child')" || exit
rule='any_of: [{parent: {column: parent, table: public.directory}}, {column: org}]'
[ "${CONTROL:-0}" = 1 ] && rule='column: org'
register_cells "public.directory: {remap: true, $rule}"

start_move --on-collision remap
cellshift move cutover 1 --timeout 60s >/dev/null 2>&1
expect_equal "phase and error of the remap" "moved " "$(get_move_field phase) $(get_move_field error)"
expect_equal "parent of the child" top "$(run_on_router "SELECT p.name FROM directory c JOIN directory p ON p.id = c.parent WHERE c.name = 'child'")"
finish_case
