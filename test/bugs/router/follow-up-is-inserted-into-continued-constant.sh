#!/usr/bin/env bash
# In a fleet with a global table, an UPDATE in a query string has an E'' constant that continues on the next line, with \' and a semicolon there.
# Expected: the constant is stored unchanged. The router inserts its check of global reads at that semicolon instead.
# CONTROL=1 writes the constant on one line.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
register_global_cells
continuation=$'\'\n  \''
[ "${CONTROL:-0}" = 1 ] && continuation=
run_on_router "UPDATE proj SET n = 1 WHERE id = 2; UPDATE proj SET body = E'Hello, ${continuation}it\\'s done; thanks' WHERE id = 1" || exit
expect_equal "stored value" "Hello, it's done; thanks" "$(run_on_router "SELECT body FROM proj WHERE id = 1")"
finish_case
