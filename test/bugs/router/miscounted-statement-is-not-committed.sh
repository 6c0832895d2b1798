#!/usr/bin/env bash
# An autocommit UPDATE has an E'' constant that continues on the next line, with \' and a semicolon there. The scanner counts two statements.
# Expected: the acknowledged write is committed. PostgreSQL 18 leaves the transaction of the router's separate guard open instead.
# CONTROL=1 writes the constant on one line.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
continuation=$'\'\n  \''
is_control && continuation=
tag=$(psql -XAt "$(get_router_dsn 1)" -c "UPDATE proj SET body = E'Hello, ${continuation}it\\'s done; thanks' WHERE id = 1") || exit
[ "$tag" = "UPDATE 1" ] || exit
expect_equal "acknowledged write" "Hello, it's done; thanks" "$(run_on_router "SELECT body FROM proj WHERE id = 1")"
finish_case
