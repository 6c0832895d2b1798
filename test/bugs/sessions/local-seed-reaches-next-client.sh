#!/usr/bin/env bash
# A client of tenant 2 seeds random() with SET LOCAL, with a local set_config or through a view, and disconnects. No end of a transaction undoes a seed.
# Expected: the next client, of tenant 1, does not get that seed's values. CONTROL=1 uses the session-level forms.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE VIEW seeded AS SELECT setseed(0.5)::text"
register_cells
wait_until 30 has_result "$(get_router_dsn 1)" "SELECT 1" 1 || exit
seeded_value=$(run_on_source "SET seed = 0.5" "SELECT random()") || exit
# check_next_client LABEL SQL runs SQL as tenant 2.
check_next_client() {
  run_sql "$(get_router_dsn 2)" "$2" >/dev/null || exit
  expect_equal "next client has the seed of $1" f "$(run_on_router "SELECT random() = $seeded_value")"
}
if is_control; then
  check_next_client "SET" "SET seed = 0.5"
  check_next_client "setseed" "SELECT setseed(0.5)"
else
  check_next_client "SET LOCAL" "BEGIN; SET LOCAL seed = 0.5; COMMIT"
  check_next_client "set_config" "SELECT set_config('seed', '0.5', true)"
  check_next_client "a view" "TABLE seeded"
fi
finish_case
