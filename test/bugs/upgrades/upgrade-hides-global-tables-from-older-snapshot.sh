#!/usr/bin/env bash
# The controller migrates the home from format version 4 after a REPEATABLE READ transaction has taken its snapshot, as a batch of the earlier mover does.
# Expected: that snapshot still has the global tables, since the batch would skip their changes otherwise. No table of the schema is rewritten.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
. "$(dirname "$0")/../support/earlier_release.bash"
use_release 54ffe4b
start_cluster
create_global_fixture
register_global_cells
table_count=$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM cellshift.global_table") && ((table_count > 0)) || exit
file_nodes=$(run_sql "$CELL_1_DSN" "SELECT jsonb_object_agg(oid, relfilenode) FROM pg_class WHERE relnamespace = 'cellshift'::regnamespace AND relkind = 'r'") || exit
open_session batch "$CELL_1_DSN"
run_in_session batch "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1" >/dev/null || exit
upgrade_process controller-1
wait_until 120 has_current_fence "$CELL_1_DSN" || exit
expect_equal "global tables in the snapshot" "$table_count" "$(run_in_session batch "SELECT count(*) FROM cellshift.global_table")"
close_session batch
expect_equal "rewritten tables" "" "$(run_sql "$CELL_1_DSN" "SELECT relname FROM pg_class JOIN jsonb_each_text('$file_nodes') ON oid = key::oid WHERE relfilenode <> value::oid" 2>&1)"
finish_case
