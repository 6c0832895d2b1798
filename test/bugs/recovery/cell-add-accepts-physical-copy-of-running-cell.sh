#!/usr/bin/env bash
# The operator repeats `cell add cell-1` with the DSN of a copy that pg_basebackup has made, such as a staging server.
# The registered server still runs, and has later writes.
# Expected: the command refuses, as it does for a restored dump. One server accepts the tenant's writes, and reads do not go back.
# CONTROL=1 makes the copy with pg_dump.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster --cells 3
create_fixture
register_cells
sleep 1
if [ -n "${CONTROL:-}" ]; then
  copy_dsn=$CELL_3_DSN
  pg_dump "$CELL_1_DSN" | psql -Xq "$copy_dsn" >/dev/null 2>&1
else
  copy_port=$(get_extra_port) copy_directory=$cluster_directory/cell-1/copy
  copy_dsn=$(sed -E "s|:[0-9]+/app|:$copy_port/app|" <<<"$CELL_1_DSN")
  trap 'run_as_server_user pg_ctl -D "$copy_directory" -m immediate stop >/dev/null 2>&1; report_result' EXIT
  run_as_server_user pg_basebackup -d "$CELL_1_DSN" -D "$copy_directory" -c fast || exit
  run_as_server_user pg_ctl -D "$copy_directory" -l "$copy_directory/log" -o "-p $copy_port" -w start >/dev/null || exit
fi
run_on_router "UPDATE proj SET n = 100 WHERE id = 1" || exit

if cellshift cell add cell-1 --dsn "$copy_dsn"; then
  sleep 3
  run_on_source "BEGIN; SELECT FROM cellshift.check_owner('1'); UPDATE proj SET n = 7 WHERE id = 2; COMMIT" >/dev/null &&
    expect_equal "guarded write on the previous server, read through the router" 7 "$(run_on_router "SELECT n FROM proj WHERE id = 2")"
fi
expect_equal "earlier write through the router" 100 "$(run_on_router "SELECT n FROM proj WHERE id = 1" 2>&1)"
finish_case
