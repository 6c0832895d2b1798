#!/usr/bin/env bash
# A query string that starts with COMMIT has a syntax error, so none of it runs. The client writes again and rolls back.
# Expected: no write is committed. CONTROL=1 omits COMMIT from the query string.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture; register_cells
query='COMMIT; BEGIN; SELEC'
[ "${CONTROL:-}" = 1 ] && query='BEGIN; SELEC'
psql -Xq "$(get_router_dsn 1)" -c BEGIN -c 'UPDATE proj SET n = n - 5 WHERE id = 1' -c "$query" -c 'UPDATE proj SET n = n + 5 WHERE id = 2' -c ROLLBACK
expect_equal "sum of balances" 0 "$(run_on_router 'SELECT sum(n) FROM proj WHERE org = 1')"
finish_case
