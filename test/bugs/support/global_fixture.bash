# A fleet with the global table users, whose home is cell-1. Tenants 1 and 2 are on cell-1, and tenant 3 is on cell-2.

# create_global_fixture [COLUMNS] adds COLUMNS, which start with a comma, to the table users.
create_global_fixture() {
  create_fixture
  run_on_cells "CREATE TABLE users(id bigint PRIMARY KEY, email text NOT NULL ${1:-});
    CREATE TABLE member(id bigint PRIMARY KEY, org int NOT NULL, user_id bigint NOT NULL REFERENCES users ON DELETE CASCADE, role text)"
  run_on_target "INSERT INTO org VALUES (3)" || exit
}
# write_tenancy_file [RULE...] appends each RULE to the tables of the tenancy file.
write_tenancy_file() {
  printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' "global_home: ${GLOBAL_HOME:-cell-1}" 'tables:' \
    '  public.note: {parent: {column: proj, table: public.proj}}' "${@/#/  }" >"$work_directory/tenancy.yaml"
}
apply_tenancy_file() { write_tenancy_file "$@"; apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit; }
register_global_cells() {
  apply_tenancy_file 'public.users: global' "$@"
  { cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null || exit
  wait_until 20 run_as_tenant 3 "SELECT" >/dev/null 2>&1 || exit
}
run_on_home() { run_sql "$(get_router_dsn "cell%3A${GLOBAL_HOME:-cell-1}")" "$@"; }
run_as_tenant() { local tenant=$1; shift; run_sql "$(get_router_dsn "$tenant")" "$@"; }
# wait_until SECONDS COMMAND... repeats COMMAND until it succeeds, and fails after SECONDS.
wait_until() {
  local deadline=$((SECONDS + $1)); shift
  until "$@"; do ((SECONDS < deadline)) || return 1; sleep 0.2; done
}
# wait_for_replica [SECONDS] fails unless cell-2 reports within SECONDS that its global tables are current.
wait_for_replica() { wait_until "${1:-30}" run_on_target "SELECT cellshift.wait_for_global_tables()" >/dev/null 2>&1; }
# expect_working_replica checks that a tenant on cell-2 can reference a new row of users.
expect_working_replica() {
  run_on_home "INSERT INTO users(id, email) VALUES (900, 'new@example.com')" || exit
  wait_for_replica 30
  expect_equal "a tenant on cell-2 references a new user" "" "$(run_as_tenant 3 "INSERT INTO member VALUES (900, 3, 900)" 2>&1 | head -1)"
  cellshift cell list 2>&1
}
# run_migration COMMAND... runs COMMAND on every cell as the role app.
run_migration() {
  local credentials=${CELL_1_APP_DSN#*://}; credentials=${credentials%%@*}
  PGUSER=app PGPASSWORD=${credentials#*:} cellshift migrate -- "$@"
}
