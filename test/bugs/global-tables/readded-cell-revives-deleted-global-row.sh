#!/usr/bin/env bash
# A replica is removed. The home truncates an unreferenced global table, which logs no keys. The cell is added again.
# Expected (docs/global-tables.md, "A cell that already has rows"): the row stays deleted. CONTROL=1 deletes it instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "CREATE TABLE api_token(id int PRIMARY KEY, secret text)"
run_on_source "INSERT INTO api_token VALUES (1, 'revoked')" || exit
register_global_cells 'public.api_token: global'
wait_for_replica && cellshift cell remove cell-2 --delete-routes >/dev/null || exit
run_on_home "$(is_control && echo DELETE FROM || echo TRUNCATE) api_token" || exit
cellshift cell add cell-2 --dsn "$CELL_2_DSN" 2>&1 | grep -v '^Before'
wait_for_replica 5
expect_equal "tokens on the home" "" "$(run_on_home "SELECT secret FROM api_token")"
finish_case
