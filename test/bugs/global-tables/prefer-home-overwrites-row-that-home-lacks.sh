#!/bin/bash
# cell-2 and cell-3 have different users with the key 5, and the home has none. `tenancy apply --prefer-home` is needed for
# user 1, of whom the home has the right version. Expected: it refuses key 5, for which there is no home's row to prefer,
# and each tenant still reads its own user. CONTROL=1 gives the user of cell-3 the key 6.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster --cells 3
create_global_fixture
pg_dump --schema-only "$CELL_2_APP_DSN" | run_sql "$CELL_3_APP_DSN" >/dev/null || exit
key=5; [ "${CONTROL:-0}" = 1 ] && key=6
run_on_source "INSERT INTO users VALUES (1, 'admin@example.com')" &&
  run_on_target "INSERT INTO users VALUES (1, 'old-admin@example.com'), (5, 'bob@example.com'); INSERT INTO member VALUES (3, 3, 5)" &&
  run_sql "$CELL_3_APP_DSN" "INSERT INTO org VALUES (4); INSERT INTO users VALUES ($key, 'carol@example.com'); INSERT INTO member VALUES (4, 4, $key)" || exit
register_cells 'public.users: shared'
cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null || exit

write_tenancy_file 'public.users: global'
apply_tenancy "$work_directory/tenancy.yaml" --prefer-home
sleep 5
query="SELECT email FROM member JOIN users ON users.id = user_id"
expect_equal "member of tenant 3" bob@example.com "$(run_as_tenant 3 "$query")"
expect_equal "member of tenant 4" carol@example.com "$(run_as_tenant 4 "$query")"
finish_case
