#!/usr/bin/env bash
# A tenant's 120 rows form one chain under a `parent` rule, as revisions do. Expected: the move looks up each row at most 60 times on the source.
# CONTROL=1 arranges the same rows in chains of 3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
row_count=120 depth=120; [ -z "${CONTROL:-}" ] || depth=3
start_cluster; create_fixture
run_on_cells "CREATE TABLE revision(id bigint PRIMARY KEY, previous bigint REFERENCES revision, org int); CREATE INDEX ON revision(previous); CREATE INDEX ON revision(org)"
run_on_source "INSERT INTO revision SELECT id, CASE WHEN id % $depth > 0 THEN id - 1 END, CASE WHEN id % $depth = 0 THEN 1 END FROM generate_series(0, $row_count - 1) id" || exit
register_cells 'public.revision: {any_of: [{parent: {column: previous, table: public.revision}}, {column: org}]}'
start_ready_move
run_cutover
expect_equal_tables revision

# A backend reports its counts before it leaves pg_stat_activity.
kill -STOP "$(get_node_pid mover-1)" || exit
run_sql "$CELL_1_DSN" "SELECT count(pg_terminate_backend(pid, 60000)) FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()" >/dev/null || exit
lookup_count=$(run_sql "$CELL_1_DSN" "SELECT seq_scan + idx_scan FROM pg_stat_user_tables WHERE relname = 'revision'") || exit
kill -CONT "$(get_node_pid mover-1)"
echo "lookups: $lookup_count"
expect_equal "at most 60 lookups per row" 1 $((lookup_count <= 60 * row_count))
finish_case
