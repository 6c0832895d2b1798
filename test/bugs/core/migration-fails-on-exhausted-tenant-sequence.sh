#!/usr/bin/env bash
# O6, T20: a backfill under `cellshift migrate` numbers each tenant's rows from that tenant's sequence. It must also succeed on the
# cell that has the old copy of a moved tenant. CONTROL=1 omits the move.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_source "CREATE SEQUENCE number_1; CREATE SEQUENCE number_2" || exit
register_cells $'\nsequences:\n  public.number_{tenant}: tenant'
[ "${CONTROL:-}" = 1 ] || { start_ready_move; run_cutover; }
cat >"$work_directory/migrator" <<END
psql -Xq "${CELL_1_APP_DSN%@*}@\${PGHOST:?}:\${PGPORT:?}/\${PGDATABASE:?}" -c "UPDATE proj SET n = nextval('number_' || org) WHERE n = 0"
END
cellshift migrate -- bash "$work_directory/migrator"
expect_equal "exit status of the migration" 0 $?
expect_equal "numbers of the tenant" 1,2 "$(run_on_router "SELECT string_agg(n::text, ',' ORDER BY n) FROM proj WHERE org = 1")"
finish_case
