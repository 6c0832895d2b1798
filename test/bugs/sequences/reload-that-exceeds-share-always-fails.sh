#!/usr/bin/env bash
# A job rebuilds a table with a smallint key in one transaction: TRUNCATE ... RESTART IDENTITY, then INSERT of one and a half times a share's rows. No move runs.
# Expected: it commits when it is repeated after the next grant. CONTROL=1 inserts a quarter of a share's rows.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE summary(id smallserial PRIMARY KEY, org int NOT NULL)"
register_cells 2>/dev/null
row_count=$(run_sql "$CELL_1_DSN" "SELECT (last_value - first_value) * 3 / 2 FROM cellshift.sequence_share") || exit
is_control && row_count=$((row_count / 6))
echo "row count: $row_count"
reload_table() {
  run_on_source "BEGIN; TRUNCATE summary RESTART IDENTITY; INSERT INTO summary(org) SELECT 2 FROM generate_series(1, $row_count); COMMIT" 2>/dev/null
}
wait_until 120 reload_table
expect_equal "rows after the repetitions" "$row_count" "$(run_on_source "SELECT count(*) FROM summary")"
finish_case
