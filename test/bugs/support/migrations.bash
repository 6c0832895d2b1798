# Functions of the cases about migrations. Source this file after lib.sh.

# run_migration SQL... runs each SQL as one query string on every cell, as the application's role, under `cellshift migrate`.
run_migration() {
  local arguments=() statement
  for statement; do arguments+=(-c "$statement"); done
  DATABASE_URL=$CELL_1_APP_DSN cellshift migrate -- sh -c 'psql -Xq -v ON_ERROR_STOP=1 "$DATABASE_URL" "$@"' psql "${arguments[@]}"
}
# wait_until_audit_passed ends the case as a setup error unless the copy audit of tenant 1 passes within 30 s.
wait_until_audit_passed() {
  for _ in $(seq 60); do cellshift move status 1 | grep -q 'copy audit *passed' && return; sleep 0.5; done
  exit
}
# use_prepared_role creates the role without superuser of docs/privileges.md on both cells, and names it in CELL_1_DSN and CELL_2_DSN.
# It keeps their previous values in superuser_dsns.
use_prepared_role() {
  superuser_dsns=("$CELL_1_DSN" "$CELL_2_DSN")
  run_as_admin_on_cells "CREATE ROLE cellshift_operator LOGIN REPLICATION BYPASSRLS PASSWORD 'operator'" \
    "GRANT app, pg_read_all_stats, pg_signal_backend TO cellshift_operator" "GRANT CREATE ON DATABASE app TO cellshift_operator" \
    "GRANT SET ON PARAMETER session_replication_role, deadlock_timeout, wal_compression TO cellshift_operator" \
    "GRANT EXECUTE ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop, pg_replication_origin_oid,
      pg_replication_origin_session_setup, pg_stat_file(text) TO cellshift_operator"
  CELL_1_DSN=postgres://cellshift_operator:operator@${CELL_1_DSN#*@}
  CELL_2_DSN=postgres://cellshift_operator:operator@${CELL_2_DSN#*@}
}
create_event_triggers() {
  local dsn
  for dsn in "${superuser_dsns[@]}"; do run_sql "$dsn" "SELECT cellshift.create_event_triggers()" >/dev/null 2>&1 || exit; done
}
# start_isolation_as_prepared_role ROLE SUPERUSER_DSN imitates a service on which ROLE owns event triggers, and starts the move of tenant 1 to a new database
# of the server of cell-2. Stock PostgreSQL lets only a superuser create them there, so the first move is refused.
start_isolation_as_prepared_role() {
  create_event_triggers
  run_sql "$2" "CREATE ROLE trigger_owner SUPERUSER" "ALTER EVENT TRIGGER cellshift_sql_drop OWNER TO trigger_owner" "GRANT trigger_owner TO $1" || exit
  apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
  cellshift move start 1 --to cell-2 --on-collision isolate --wait --timeout 90s >/dev/null 2>&1
  local cell database
  cell=$(get_move_field error | grep -oP 'cell \K\S+(?= lacks the fence.s event triggers)') || { record_failure "the new cell was not created: $(get_move_field error)"; exit; }
  database=$(run_sql "$2" "SELECT datname FROM pg_database WHERE NOT datistemplate AND datname NOT IN ('app', 'postgres')")
  run_sql "${2/\/app\?//$database?}" "SELECT cellshift.create_event_triggers()" >/dev/null || exit
  apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
  cellshift move start 1 --to "$cell" >/dev/null || exit
}
