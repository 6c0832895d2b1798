#!/bin/bash
# The global table users has the undeclared column proj_id, a user's default project. Tenant 1 moves with a remap of proj.
# Expected: the move is refused, or the column does not start to name a resident's project. CONTROL=1 declares users `shared`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture ", proj_id bigint"
run_on_source "INSERT INTO users VALUES (1, 'a@example.com', 1); INSERT INTO member VALUES (1, 1, 1)" &&
  run_on_target "INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
kind=global; [ "${CONTROL:-0}" = 1 ] && kind=shared
write_tenancy_file "public.users: $kind" 'public.proj: {column: org, remap: true}'
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null || exit

cellshift move start 1 --to cell-2 --on-collision remap >/dev/null && cellshift move wait 1 --phase moved --timeout 60s >/dev/null
echo "phase $(get_move_field phase)"
expect_equal "default project of user 1" a "$(run_on_router "SELECT path FROM users JOIN proj ON proj.id = proj_id")"
finish_case
