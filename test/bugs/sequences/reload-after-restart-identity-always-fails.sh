#!/usr/bin/env bash
# A job rebuilds a table with a smallint key in one transaction: TRUNCATE ... RESTART IDENTITY, then INSERT of a quarter of a share's rows. No move runs.
# Expected: it commits, at the latest when it is repeated. CONTROL=1 omits RESTART IDENTITY.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE summary(id smallserial PRIMARY KEY, org int NOT NULL)"
register_cells 2>/dev/null
row_count=$(run_sql "$CELL_1_DSN" "SELECT (last_value - first_value) / 4 FROM cellshift.sequence_share") || exit
echo "row count: $row_count"
restart_clause='RESTART IDENTITY'
is_control && restart_clause=
for _ in 1 2 3; do
  run_on_source "BEGIN; TRUNCATE summary $restart_clause; INSERT INTO summary(org) SELECT 2 FROM generate_series(1, $row_count); COMMIT" && break
  sleep 3 # The controller can grant a share.
done
expect_equal "rows after three attempts" "$row_count" "$(run_on_source "SELECT count(*) FROM summary")"
finish_case
