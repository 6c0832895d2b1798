#!/usr/bin/env bash
# A backfill under `cellshift migrate` numbers each tenant's rows from that tenant's sequence, while cell-1 has the old copy of a moved tenant.
# Expected: it fails and names the remedy, and succeeds after the purge. CONTROL=1 omits the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_source "CREATE SEQUENCE number_1; CREATE SEQUENCE number_2" || exit
register_cells $'\nsequences:\n  public.number_{tenant}: tenant'
[ "${CONTROL:-}" = 1 ] || { start_ready_move; run_cutover; }
cat >"$work_directory/migrator" <<END
psql -Xq "${CELL_1_APP_DSN%@*}@\${PGHOST:?}:\${PGPORT:?}/\${PGDATABASE:?}" -c "UPDATE proj SET n = nextval('number_' || org) WHERE n = 0"
END
if ! is_control; then
  expect_match "refusal" "number_1.*cellshift move purge" "$(cellshift migrate -- bash "$work_directory/migrator" 2>&1 | xargs -d '\n')"
  { cellshift migrate --end && cellshift move purge 1; } >/dev/null || exit
  require_phase done
fi
cellshift migrate -- bash "$work_directory/migrator"
expect_equal "exit status of the migration" 0 $?
expect_equal "numbers of the tenant" 1,2 "$(run_on_router "SELECT string_agg(n::text, ',' ORDER BY n) FROM proj WHERE org = 1")"
finish_case
