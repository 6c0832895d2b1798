#!/usr/bin/env bash
# Preflight refuses a move that fills the target beyond 90% of its --capacity, as `move plan` does. An isolated database is on the same disk.
# CONTROL=1 has no collision, so the move needs no isolated database.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_source "INSERT INTO proj(id, org, body) SELECT id, 1, repeat('x', 1000) FROM generate_series(10, 25000) id; ANALYZE proj" || exit
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES ($((1 + 3 * ${CONTROL:-0})), 3, 'resident')" || exit
register_cells
cellshift cell add cell-2 --dsn "$CELL_2_DSN" --capacity 20MB >/dev/null || exit
cellshift move plan 1 --to cell-2 --on-collision isolate 2>&1 | grep 'of its capacity' || exit
start_move --on-collision isolate
cellshift move wait 1 --phase ready --timeout 90s >/dev/null 2>&1
expect_equal "phase" failed "$(get_move_field phase)"
expect_match "error" capacity "$(get_move_field error)"
finish_case
