#!/usr/bin/env bash
# The target's server is lost for good after the authority's commit and before the activation, so it has accepted no write.
# The operator runs the documented remedies, `move abort`, `cell remove cell-2 --force` and `move revert --accept-lost-writes`.
# Expected: the source, which has every acknowledged write, serves the tenant again.
# CONTROL=1 loses the target at the start of the attempt instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/ownership.bash"
start_cluster
create_fixture
statement='cellshift.activate('
if is_control; then statement='cellshift.begin_attempt('; fi
start_proxy "$CELL_2_DSN" "$statement" "kill -QUIT $(get_pid cell-2); sleep 1"
CELL_2_DSN=$proxy_dsn
register_cells
start_ready_move
run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit
touch "$work_directory/armed"
request_lasting_cutover 1 1s >/dev/null 2>&1
wait_until 60 test -e "$work_directory/triggered" || exit
sleep 5
echo "move status: $(get_move_field phase): $(get_move_field waiting_for | cut -c1-120)"
echo "move abort: $(cellshift move abort 1 --timeout 5s 2>&1 | tail -1 | cut -c1-160)"
echo "cell remove: $(cellshift cell remove cell-2 --force 2>&1 | tail -1)"
is_control || ! run_on_router "UPDATE proj SET n = n WHERE id = 1" 2>/dev/null || record_failure "write before the loss is accepted"
is_control || echo "move revert: $(cellshift move revert 1 --accept-lost-writes --timeout 60s 2>&1 | tail -1)"
wait_until 20 run_on_router "UPDATE proj SET n = n WHERE id = 1"
expect_equal "route" cell-1 "$(get_route_cell 1)"
expect_equal "read through the router" 7 "$(run_on_router "SELECT n FROM proj WHERE id = 1" 2>&1)"
if ((failure_count > 0)); then
  for command in "move abort 1" "move revert 1 --timeout 5s" "move start 1 --to cell-1" "tenant create 1 --cell cell-1"; do
    echo "$command: $(cellshift $command 2>&1 | tail -1)"
  done
  restart_processes
  cellshift cell add cell-2 --dsn "$CELL_2_DSN" >/dev/null
  wait_until 15 cellshift route get 1
  echo "route after cell-2 has returned and was added again: $(get_route_cell 1)"
  echo "fence rows: $(run_as_admin_on_cells "SELECT state, epoch FROM cellshift.ownership WHERE tenant = '1'" | xargs)"
fi
finish_case
