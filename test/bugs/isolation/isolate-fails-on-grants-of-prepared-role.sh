#!/usr/bin/env bash
# The cells use the role without superuser of docs/privileges.md, with CREATEDB. Tenant 1 collides on the target.
# Expected: `--on-collision isolate` moves it. CONTROL=1 omits the role's optional grants on functions of pg_catalog.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
superuser_dsns=("$CELL_1_DSN" "$CELL_2_DSN")
use_prepared_role
for dsn in "${superuser_dsns[@]}"; do
  run_sql "$dsn" "ALTER ROLE cellshift_operator CREATEDB" || exit
  [ "${CONTROL:-0}" = 0 ] || run_sql "$dsn" "REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA pg_catalog FROM cellshift_operator" || exit
done
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org) VALUES (1, 3)" || exit
register_cells
start_isolation_as_prepared_role cellshift_operator "${superuser_dsns[1]}"
require_phase moved 90s
finish_case
