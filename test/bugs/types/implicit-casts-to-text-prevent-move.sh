#!/usr/bin/env bash
# The databases cast numbers, times and identifiers to text implicitly, as for a driver that binds strings. The concatenation of a text and such a value is then ambiguous.
# Expected: a migration updates the fence, and the tenant moves and is purged. CONTROL=1 omits the casts.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture
[ -n "${CONTROL:-}" ] || run_as_admin_on_cells "DO \$\$ DECLARE source_type text; BEGIN
    FOREACH source_type IN ARRAY '{int2, int4, numeric, float4, float8, date, time, timestamp, timestamptz, interval, uuid, jsonb, xid, xid8, pg_lsn, regclass, regrole, regtype}'::text[] LOOP
      EXECUTE format('CREATE CAST (%s AS text) WITH INOUT AS IMPLICIT', source_type);
    END LOOP; END \$\$"
register_cells
run_on_cells "CREATE TABLE label(id serial PRIMARY KEY, org int NOT NULL)"
run_on_router "INSERT INTO label(org) VALUES (1)" || exit
start_ready_move
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
run_cutover
expect_equal_tables proj label
cellshift move purge 1 --timeout 60s >/dev/null 2>&1
require_phase done
expect_equal "logged errors of ambiguous operators" 0 "$(cat "$cluster_directory"/*.log | grep -c 'is not unique')"
finish_case
