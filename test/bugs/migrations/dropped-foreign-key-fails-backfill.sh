#!/bin/bash
# The source has the old copy of tenant 1. A migration drops a foreign key, converts its column to text, and rewrites a row of tenant 2.
# Expected: the migration succeeds, since the column no longer references a table. CONTROL=1 leaves out the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE issue(id bigint PRIMARY KEY, org int NOT NULL, subject bigint REFERENCES proj)"
run_on_source "INSERT INTO issue VALUES (1, 2, 3)" || exit
register_cells
if [ "${CONTROL:-0}" != 1 ]; then start_ready_move; run_cutover; fi

run_migration "ALTER TABLE issue DROP CONSTRAINT issue_subject_fkey; ALTER TABLE issue ALTER subject TYPE text; UPDATE issue SET subject = 'proj:' || subject" 2>&1 | grep -m1 ERROR
expect_equal "subject of the neighbour's issue" proj:3 "$(run_sql "$(get_router_dsn 2)" "SELECT subject FROM issue WHERE org = 2")"
finish_case
