#!/usr/bin/env bash
# A resident of the target inserts an immutable row, and commits while the mover inserts the tenant's row with that key and other content.
# The move must not cut over to the resident's content. CONTROL=1 commits the resident's row before the tenant's write, which stops the move.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE package(name text PRIMARY KEY, body text); CREATE TABLE build(id int PRIMARY KEY, org int NOT NULL, package text NOT NULL REFERENCES package)"
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells 'public.package: {kind: shared, immutable: true}'
start_ready_move

run_sql "$(get_router_dsn 3)" <<SQL &
BEGIN;
INSERT INTO package VALUES ('utils-1.0', 'of tenant 3');
\! touch $work_directory/open; until [ -e $work_directory/stop ]; do sleep 0.05; done
COMMIT;
SQL
resident_pid=$!
commit_resident() { touch "$work_directory/stop"; wait "$resident_pid" || exit; }
until [ -e "$work_directory/open" ]; do kill -0 "$resident_pid" || exit; sleep 0.05; done
[ "${CONTROL:-}" != 1 ] || commit_resident
run_on_router "INSERT INTO package VALUES ('utils-1.0', 'of tenant 1'); INSERT INTO build VALUES (1, 1, 'utils-1.0')" || exit
if [ "${CONTROL:-}" != 1 ]; then
  deadline=$((SECONDS + 60))
  until [ "$(run_on_target "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted")" = 1 ]; do ((SECONDS < deadline)) || exit; sleep 0.05; done
  commit_resident
fi

cellshift move cutover 1 --timeout 20s >/dev/null 2>&1
echo "phase: $(get_move_field phase)"
expect_equal "the tenant's package" "of tenant 1" "$(run_on_router "SELECT body FROM build JOIN package ON name = build.package WHERE org = 1" 2>&1)"
finish_case
