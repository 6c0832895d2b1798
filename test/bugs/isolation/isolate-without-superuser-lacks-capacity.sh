#!/usr/bin/env bash
# Both cells have the documented role without superuser and a --capacity. A tenant of 25 MB is isolated.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_source "INSERT INTO proj(id, org, body) SELECT id, 1, repeat('x', 1000) FROM generate_series(10, 25000) id; ANALYZE proj" || exit
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
run_as_admin_on_cells "CREATE ROLE cellshift LOGIN REPLICATION BYPASSRLS CREATEDB PASSWORD 'secret';
  GRANT app, pg_read_all_stats, pg_signal_backend TO cellshift;
  GRANT CREATE ON DATABASE app TO cellshift;
  GRANT SET ON PARAMETER session_replication_role, deadlock_timeout, wal_compression TO cellshift;
  GRANT EXECUTE ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop, pg_replication_origin_oid,
    pg_replication_origin_session_setup, pg_replication_origin_session_reset, pg_replication_origin_session_is_setup TO cellshift"
superuser_dsns=("$CELL_1_DSN" "$CELL_2_DSN")
CELL_1_DSN="postgres://cellshift:secret@${CELL_1_DSN#*@}" CELL_2_DSN="postgres://cellshift:secret@${CELL_2_DSN#*@}"
register_cells
cellshift cell add cell-1 --dsn "$CELL_1_DSN" --capacity 1TB >/dev/null && cellshift cell add cell-2 --dsn "$CELL_2_DSN" --capacity 1TB >/dev/null || exit
start_isolation_as_prepared_role cellshift "${superuser_dsns[1]}"
require_phase moved 90s
finish_case
