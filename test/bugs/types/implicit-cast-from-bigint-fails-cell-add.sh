#!/usr/bin/env bash
# The databases cast bigint to text implicitly. Expected: `cell add` succeeds. CONTROL=1 omits the cast.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture
[ -n "${CONTROL:-}" ] || run_as_admin_on_cells "CREATE CAST (bigint AS text) WITH INOUT AS IMPLICIT"
(trap - EXIT; register_cells)
expect_equal "exit status of the registration" 0 $?
finish_case
