#!/usr/bin/env bash
# An enum is renamed while only cell-1 is registered. cell-2 is then added with the new name, as from a dump of the schema.
# A view is later renamed on cell-1, and created under its new name on cell-2.
# Expected: the move is refused for the view alone, until the printed statement has run. Both types then keep their OIDs across it.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_source "CREATE TYPE mood AS ENUM ('calm')" || exit
run_on_target "CREATE TYPE temper AS ENUM ('calm')" || exit
register_cells
cellshift cell remove cell-2 >/dev/null || exit
run_on_source "ALTER TYPE mood RENAME TO temper" || exit
cellshift cell add cell-2 --dsn "$CELL_2_DSN" >/dev/null || exit
run_on_source "CREATE VIEW summary AS SELECT 1 AS n" "ALTER VIEW summary RENAME TO report" || exit
run_on_target "CREATE VIEW report AS SELECT 1 AS n" || exit
query="SELECT 'temper'::regtype::oid, 'report'::regtype::oid"
expected=$(run_on_router "$query") || exit
refusal=$(cellshift move plan 1 --to cell-2 2>&1)
expect_equal "refused types" "public.report" "$(grep -o 'different OIDs for them: [a-z_., ]*[a-z]' <<<"$refusal" | cut -d' ' -f5- | sort -u)"
run_sql "$CELL_2_DSN" "$(grep -o -m1 'SELECT cellshift.adopt_type_origins[^`]*' <<<"$refusal")" >/dev/null || exit
start_ready_move
run_cutover
expect_equal "OIDs after the move" "$expected" "$(run_on_router "$query")"
finish_case
