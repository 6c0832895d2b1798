#!/usr/bin/env bash
# cell-2 has a role without superuser. After the backup its password is changed, with `cell add` as in docs/operations.md.
# Expected (docs/recovery.md, "The backup's age does not matter"): the operator, who has the current DSN, can restore the backup.
# CONTROL=1 keeps the password.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster
create_fixture
run_sql "$CELL_2_DSN" "CREATE ROLE cellshift LOGIN REPLICATION BYPASSRLS PASSWORD 'first';
  GRANT app, pg_read_all_stats, pg_signal_backend TO cellshift; GRANT CREATE ON DATABASE app TO cellshift;
  GRANT SET ON PARAMETER session_replication_role, deadlock_timeout, wal_compression TO cellshift;
  GRANT EXECUTE ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop, pg_replication_origin_oid, pg_replication_origin_session_setup TO cellshift" || exit
superuser_dsn=$CELL_2_DSN
CELL_2_DSN=postgres://cellshift:first@${CELL_2_DSN#*@}
register_cells 2>/dev/null
run_sql "$superuser_dsn" "SELECT cellshift.create_event_triggers()" >/dev/null 2>&1 && cellshift cell add cell-2 --dsn "$CELL_2_DSN" >/dev/null 2>&1 || exit
cellshift backup "$work_directory/backup" >/dev/null || exit
if [ -z "${CONTROL:-}" ]; then
  run_sql "$CELL_2_DSN" "ALTER ROLE cellshift PASSWORD 'second'" || exit
  CELL_2_DSN=${CELL_2_DSN/:first@/:second@}
  cellshift cell add cell-2 --dsn "$CELL_2_DSN" >/dev/null 2>&1 || exit
fi

cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1 && run_on_router "UPDATE proj SET n = 7 WHERE id = 1" || exit

erase_authority
if ! output=$(cellshift restore "$work_directory/backup" 2>&1); then
  [[ $output == *--without-cell* ]] || record_failure "the refusal names no remedy"
  cellshift restore "$work_directory/backup" --without-cell cell-9 2>&1 && record_failure "an unknown cell is accepted"
  cellshift restore "$work_directory/backup" --without-cell cell-2 2>&1 || record_failure "the backup cannot be restored"
  [ "$(get_route_cell 1)" != cell-1 ] || record_failure "the old copy is routed"
fi
cellshift cell add cell-2 --dsn "$CELL_2_DSN" >/dev/null 2>&1 || record_failure "cell add with the current DSN is refused"
wait_until 20 run_on_router "SELECT n FROM proj WHERE id = 1"
expect_equal "owner of tenant 1" cell-2 "$(get_route_cell 1)"
expect_equal "read of tenant 1" 7 "$(run_on_router "SELECT n FROM proj WHERE id = 1" 2>&1)"
finish_case
