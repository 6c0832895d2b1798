#!/usr/bin/env bash
# The table note has a `parent` rule, 3,000 rows of tenant 1, and expression statistics on its key that fail for one row, so ANALYZE is rejected.
# Expected: the move becomes ready with a warning, since statistics affect only speed. CONTROL=1 omits the row for which the expression fails.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE INDEX ON note(proj); CREATE STATISTICS note_ratio ON (proj / id) FROM note"
run_on_source "INSERT INTO note SELECT id, 1 FROM generate_series(${CONTROL:-0}, 3000) id" || exit
register_cells
start_ready_move
run_cutover
finish_case
