#!/usr/bin/env bash
# move-takes-neighbours-created-shared-row for an asset that tenant 2 creates while tenant 1's move is ready.
# Expected: tenant 2 keeps its asset, or the move is refused. CONTROL=1 puts that asset in category 2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE category(id int PRIMARY KEY); INSERT INTO category VALUES (1), (2);
  CREATE TABLE asset(id int PRIMARY KEY, category int REFERENCES category, body text);
  CREATE TABLE attachment(id int PRIMARY KEY, org int NOT NULL, asset int REFERENCES asset)"
register_cells 'public.category: {kind: shared, unreferenced: stay}' 'public.asset: {kind: shared, unreferenced: stay}'
run_on_router "INSERT INTO asset VALUES (1, 1, 'of tenant 1'); INSERT INTO attachment VALUES (1, 1, 1)" || exit
start_ready_move
run_sql "$(get_router_dsn 2)" "INSERT INTO asset VALUES (2, $((${CONTROL:-0} ? 2 : 1)), 'of tenant 2')" || exit
run_cutover_or_accept_refusal
cellshift move purge 1 --timeout 60s >/dev/null
expect_equal "the neighbour's asset after the purge" "of tenant 2" "$(run_sql "$(get_router_dsn 2)" "SELECT body FROM asset WHERE id = 2")"
finish_case
