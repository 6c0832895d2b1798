#!/usr/bin/env bash
# A cell was added with a superuser's DSN. The operator creates the documented role without superuser, and repeats `cell add` with it.
# Expected: whether the command succeeds or refuses, the controllers still manage the cell. CONTROL=1 repeats the superuser's DSN.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
run_sql "$CELL_1_DSN" "CREATE ROLE cellshift LOGIN REPLICATION BYPASSRLS PASSWORD 'secret';
  GRANT app, pg_read_all_stats, pg_signal_backend TO cellshift;
  GRANT CREATE ON DATABASE app TO cellshift;
  GRANT SET ON PARAMETER session_replication_role, deadlock_timeout, wal_compression TO cellshift;
  GRANT EXECUTE ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop, pg_replication_origin_oid,
    pg_replication_origin_session_setup, pg_replication_origin_session_reset, pg_replication_origin_session_is_setup TO cellshift" || exit
dsn="postgres://cellshift:secret@${CELL_1_DSN#*@}"
if is_control; then dsn=$CELL_1_DSN; fi
cellshift cell add cell-1 --dsn "$dsn"

stop_node cell-1 INT
restart_processes
wait_until 15 has_result "$CELL_1_APP_DSN" "UPDATE proj SET n = 1 WHERE id = 3 RETURNING n" 1
expect_equal "direct write after a restart" 2 "$(try_sql "$CELL_1_APP_DSN" "UPDATE proj SET n = 2 WHERE id = 3 RETURNING n")"
finish_case
