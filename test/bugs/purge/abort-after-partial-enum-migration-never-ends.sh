#!/usr/bin/env bash
# During a move, one migration backfills a table. The next renames a label of an enum in a primary key, and fails on the target. The operator aborts the move.
# Expected: the abort ends. CONTROL=1 omits the backfill.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "CREATE TYPE role AS ENUM ('admin', 'guest'); CREATE TABLE membership(org int, role role, PRIMARY KEY (org, role))"
run_on_source "INSERT INTO membership VALUES (1, 'guest')" || exit
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (9, 3)" || exit
register_cells
start_ready_move
[ "${CONTROL:-0}" = 1 ] || run_migration "UPDATE proj SET n = 1" || exit
run_migration "ALTER TYPE role RENAME VALUE 'guest' TO 'viewer'; ALTER TABLE proj ALTER path SET NOT NULL" && exit
cellshift move abort 1 --timeout 40s >/dev/null 2>&1
require_phase aborted 1s
finish_case
