# Shared functions of the cases. Requires `cellshift` on PATH, and PostgreSQL in CELLSHIFT_PG_BIN or on PATH.
# Exit status of a case: 0 correct behaviour, 1 incorrect behaviour, 2 setup error. Tenant 1 moves; tenant 2 stays.
set -u
PATH=${CELLSHIFT_PG_BIN:+$CELLSHIFT_PG_BIN:}$PATH
PYTHON=${PYTHON:-python3}
work_directory=$(mktemp -d) && chmod 755 "$work_directory"
cluster_directory=$work_directory/cluster
failure_count=0 is_complete=false

report_result() {
  touch "$work_directory/stop"
  cellshift local down --dir "$cluster_directory" --delete >/dev/null 2>&1
  wait
  rm -rf "$work_directory"
  if ((failure_count > 0)); then echo "FAIL: $(basename "$0"): $failure_count failed checks"; exit 1; fi
  if ! $is_complete; then echo "ERROR: $(basename "$0"): setup did not complete"; exit 2; fi
  echo "PASS: $(basename "$0")"; exit 0
}
trap report_result EXIT
finish_case() { is_complete=true; exit; }

# run_sql DSN [SQL...] runs each SQL argument as one query string, or standard input if there is none.
run_sql() {
  local dsn=$1 arguments=() statement; shift
  for statement; do arguments+=(-c "$statement"); done
  psql -XqAt -v ON_ERROR_STOP=1 "$dsn" "${arguments[@]}"
}
run_on_source() { run_sql "$CELL_1_APP_DSN" "$@"; }
run_on_target() { run_sql "$CELL_2_APP_DSN" "$@"; }
run_on_router() { run_sql "$(get_router_dsn 1)" "$@"; }
run_on_cells() { run_on_source "$1" && run_on_target "$1" || exit; }
run_as_admin_on_cells() { run_sql "$CELL_1_DSN" "$@" && run_sql "$CELL_2_DSN" "$@" || exit; }
get_router_dsn() { echo "${ROUTER_1_DSN/\/app\?//app%40$1?}"; }

# start_cluster [FLAG...] passes FLAG to `cellshift local up`.
start_cluster() {
  cellshift local up --dir "$cluster_directory" --base-port "${BASE_PORT:-0}" --controllers 1 --movers 1 --routers 1 \
    --pg-setting shared_buffers=64MB --pg-setting max_wal_size=256MB "$@" >/dev/null || exit
  . "$cluster_directory/env"
}
# recreate_database ADMIN_DSN OPTIONS replaces the database app, with the CREATE DATABASE OPTIONS.
recreate_database() {
  run_sql "${1/\/app\?//postgres?}" "DROP DATABASE app" "CREATE DATABASE app OWNER app TEMPLATE template0 $2" || exit
}
create_fixture() {
  run_on_cells "CREATE TABLE org(id int PRIMARY KEY);
    CREATE TABLE proj(id bigint PRIMARY KEY, org int NOT NULL, path text UNIQUE, n int DEFAULT 0, body text);
    ALTER TABLE proj ALTER body SET STORAGE EXTERNAL;
    CREATE TABLE note(id bigint PRIMARY KEY, proj bigint NOT NULL REFERENCES proj ON DELETE CASCADE)"
  run_on_source "INSERT INTO org VALUES (1), (2); INSERT INTO proj(id, org, path) VALUES (1, 1, 'a'), (2, 1, 'b'), (3, 2, 'c')" || exit
}
# register_cells [RULE...] appends each RULE to the tables of the tenancy file.
register_cells() {
  printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'tables:' \
    '  public.note: {parent: {column: proj, table: public.proj}}' "${@/#/  }" >"$work_directory/tenancy.yaml"
  { cellshift tenancy apply "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" &&
    cellshift cell add cell-2 --dsn "$CELL_2_DSN"; } >/dev/null || exit
}

# get_move_field FIELD [TENANT] prints a top-level field of `move status --json`.
get_move_field() {
  cellshift move status "${2:-1}" --json | "$PYTHON" -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"
}
# require_phase PHASE [TIMEOUT] ends the case as failed unless the move of tenant 1 reaches PHASE.
require_phase() {
  cellshift move wait 1 --phase "$1" --timeout "${2:-60s}" >/dev/null 2>&1 && return
  record_failure "expected phase $1 within ${2:-60s}, got $(get_move_field phase): $(get_move_field waiting_for)$(get_move_field error)"
  exit
}
start_move() { cellshift move start 1 --to cell-2 --cutover manual "$@" >/dev/null || exit; }
start_ready_move() { start_move "$@"; require_phase ready; }
run_cutover() { cellshift move cutover 1 --timeout "${1:-60s}" >/dev/null 2>&1; require_phase moved 1s; }
stop_mover() { kill -KILL "$(head -1 "$cluster_directory/mover-1.pid" | grep -oE '[0-9]+' | head -1)"; }
restart_processes() { cellshift local start --dir "$cluster_directory" >/dev/null || exit; }

# start_writer SQL repeats SQL through the router until stop_writer. Each acknowledged run adds a line to the file acknowledged.
start_writer() {
  rm -f "$work_directory/stop"; : >"$work_directory/acknowledged"
  (until [ -e "$work_directory/stop" ]; do
    run_on_router "$1" >/dev/null 2>>"$work_directory/writer_errors" && echo >>"$work_directory/acknowledged"; sleep 0.05
  done) &
  writer_pid=$!
}
stop_writer() {
  touch "$work_directory/stop"; wait "$writer_pid"
  acknowledged_count=$(wc -l <"$work_directory/acknowledged")
  expect_equal "writer errors" "" "$(sort -u "$work_directory/writer_errors" | head -3)"
}

record_failure() { echo "failed: $1"; failure_count=$((failure_count + 1)); }
# expect_equal LABEL EXPECTED ACTUAL
expect_equal() { if [ "$2" = "$3" ]; then echo "ok: $1"; else record_failure "$1: expected [$2], got [$3]"; fi; }
# get_checksum DSN TABLE prints the row count and a hash of the rows of tenant 1.
get_checksum() { run_sql "$1" "SELECT count(*), md5(string_agg(t::text, ',' ORDER BY t::text COLLATE \"C\")) FROM $2 t WHERE org = 1" 2>&1; }
# expect_equal_tables TABLE... compares the rows of tenant 1 on both cells.
expect_equal_tables() {
  local table
  for table; do expect_equal "rows of $table" "$(get_checksum "$CELL_1_APP_DSN" "$table")" "$(get_checksum "$CELL_2_APP_DSN" "$table")"; done
}
