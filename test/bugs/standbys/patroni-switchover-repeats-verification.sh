#!/usr/bin/env bash
# Patroni manages both cells, with asynchronous standbys. It switches each over during a ready move, between the tenant's writes.
# Expected (docs/internals/verification.md, "Failovers"): the target's switchover compares no chunk again, and the source's compares all.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/patroni.bash"
start_cluster --standbys 1
start_patroni cell-1 "$CELL_1_DSN"
start_patroni cell-2 "$CELL_2_DSN"
create_fixture
register_cells
start_ready_move

count_comparisons() {
  "$PYTHON" - "$cluster_directory/cluster.json" <<'EOF'
import http.client, json, sys
mover = next(node for node in json.load(open(sys.argv[1]))["nodes"] if node["name"] == "mover-1")
connection = http.client.HTTPConnection("127.0.0.1", mover["port"])
connection.request("GET", "/failpoints/")
print(sum(point["hits"] for point in json.load(connection.getresponse()) if point["name"] == "verify/after-chunk"))
EOF
}
has_comparison_count() { [ "$(count_comparisons)" = "$1" ]; }
# write_through_router VALUE returns when the target has the write.
write_through_router() {
  wait_until 120 has_result "$(get_router_dsn 1)" "UPDATE proj SET n = $1 WHERE id = 1 RETURNING n" "$1" &&
    wait_until 120 has_result "$CELL_2_DSN" "SELECT n FROM proj WHERE id = 1" "$1"
}
chunk_count=$(run_sql "$CELL_2_DSN" "SELECT count(*) FROM cellshift.chunk")
wait_until 120 has_comparison_count "$chunk_count" || exit

write_through_router 1 || exit
switch_over cell-1 "$CELL_1_DSN"
write_through_router 2 || exit
wait_until 120 has_comparison_count $((2 * chunk_count))
expect_equal "comparisons after the source's switchover" $((2 * chunk_count)) "$(count_comparisons)"

write_through_router 3 || exit
switch_over cell-2 "$CELL_2_DSN"
write_through_router 4 || exit
run_cutover 180s
expect_equal "comparisons after the target's switchover" $((2 * chunk_count)) "$(count_comparisons)"
expect_equal_tables proj
finish_case
