#!/usr/bin/env bash
# A direct session inserts a shared row, and makes the rest of its transaction read-only. No tenant moves.
# Expected: it commits. CONTROL=1 omits SET TRANSACTION.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE users(id int PRIMARY KEY)"
register_cells 'public.users: shared'
mode_sql="SET TRANSACTION READ ONLY;"; is_control && mode_sql=
expect_equal "commit" "" "$(try_sql "$CELL_1_APP_DSN" "BEGIN; INSERT INTO users VALUES (1); ${GUARD_SQL:-} $mode_sql COMMIT")"
finish_case
