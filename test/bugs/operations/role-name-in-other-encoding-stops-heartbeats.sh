#!/usr/bin/env bash
# The source's server also has a LATIN1 database, whose role has a name that is not ASCII. That role's open write delays the slot of tenant 1's move.
# Expected: `move status` names the wait, and tenant 3, which uses other cells and takes 15 s to copy, moves meanwhile. CONTROL=1 uses an ASCII name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster --cells 3; create_fixture
pg_dump --schema-only "$CELL_1_APP_DSN" | run_sql "$CELL_3_APP_DSN" >/dev/null || exit
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, body) SELECT g, 3, repeat(md5(g::text), 30) FROM generate_series(100, 30000) g" || exit
register_cells; cellshift cell add cell-3 --dsn "$CELL_3_DSN" >/dev/null || exit
if is_control; then role_name=buero; else role_name=$'b\xfcro'; fi
run_sql "$CELL_1_DSN" "CREATE DATABASE legacy TEMPLATE template0 ENCODING LATIN1 LOCALE 'C'" || exit
legacy_dsn=${CELL_1_DSN/\/app\?//legacy?}
PGCLIENTENCODING=LATIN1 run_sql "$legacy_dsn" "CREATE ROLE \"$role_name\" LOGIN PASSWORD 'secret'" "CREATE TABLE entry(n int); GRANT ALL ON entry TO PUBLIC" || exit
(echo "BEGIN; INSERT INTO entry VALUES (1);"; until [ -e "$work_directory/stop" ]; do sleep 0.2; done) |
  PGUSER=$role_name PGPASSWORD=secret psql -Xq "postgresql://${legacy_dsn#*@}" &
wait_until 20 has_result "$CELL_1_DSN" "SELECT count(*) FROM pg_stat_activity WHERE datname = 'legacy' AND backend_xid IS NOT NULL" 1 || exit
start_move
has_named_wait() { get_move_field waiting_for | grep -q legacy; }
wait_until 20 has_named_wait || record_failure "expected waiting_for to name the database legacy, got [$(get_move_field waiting_for)]"
cellshift move start 3 --to cell-3 --max-rate 2MiB --wait --timeout 90s >/dev/null 2>&1
expect_equal "phase of tenant 3" moved "$(get_move_field phase 3)"
grep -m1 'heartbeat failed' "$cluster_directory/mover-1.log"
finish_case
