#!/usr/bin/env bash
# The database has DateStyle SQL, DMY. The package direct must run a query that has no date in it, as pgx does. CONTROL=1 keeps the default DateStyle.
# Requires go, and the checkout in SOURCE_DIRECTORY or the working directory.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/direct_client.bash"
build_direct_client
start_cluster
create_fixture
[ "${CONTROL:-}" = 1 ] || run_as_admin_on_cells "ALTER DATABASE app SET DateStyle = 'SQL, DMY'"
register_cells
start_direct_client
run_direct "SELECT path FROM proj WHERE id = 1"
expect_equal "the direct transaction" a "$direct_result"
finish_case
