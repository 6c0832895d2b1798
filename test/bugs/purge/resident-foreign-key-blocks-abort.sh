#!/usr/bin/env bash
# A resident of the target inserts a row with a foreign key to a project of the imported copy. The operator aborts the move.
# Expected: the insert is refused, or the abort ends within 40 s. Control: the resident references its own project.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE fork(id bigint PRIMARY KEY, org int NOT NULL, upstream bigint REFERENCES proj); CREATE INDEX ON fork(upstream)"
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (30, 3)" || exit
register_cells
start_ready_move
upstream_id=1; is_control && upstream_id=30
try_sql "$(get_router_dsn 3)" "INSERT INTO fork VALUES (1, 3, $upstream_id)"
cellshift move abort 1 --timeout 40s >/dev/null 2>&1
echo "waiting for: $(get_move_field waiting_for)"
expect_equal "phase" aborted "$(get_move_field phase)"
finish_case
