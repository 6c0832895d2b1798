#!/usr/bin/env bash
# A cell-wide worker on the target takes the oldest job with SKIP LOCKED. A move has copied an older job of tenant 1 there.
# Expected: a guarded worker is refused instead of stalling, and one that follows docs/coexistence.md finishes the resident's job. Control: no move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/guarded_role.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE job(id bigint PRIMARY KEY, org int NOT NULL)"
run_on_source "INSERT INTO job VALUES (1, 1)" && run_on_target "INSERT INTO org VALUES (3); INSERT INTO job VALUES (2, 3)" || exit
register_cells
guard_app_role
is_control || start_ready_move
expect_equal "guarded worker" "ERROR:  42501" "$(try_sql "$CELL_2_APP_DSN" "DELETE FROM job WHERE id = (SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)")"
export PGOPTIONS='-c role=none'
run_on_target "DELETE FROM job WHERE id = (SELECT id FROM job WHERE cellshift.is_owned(org::text) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)"
expect_equal "pending jobs of the resident" 0 "$(run_on_target "SELECT count(*) FROM job WHERE org = 3")"
finish_case
