#!/usr/bin/env bash
# After tenant 1 has moved, a resident of the target references one of its shared rows, which the owner accepts.
# Nobody requests a revert. Expected: the copy audit ends, and `move purge` deletes the old copy without a waiver.
# A reader on the source delays the first audit until that write, as the hours of a large tenant's audit do.
# CONTROL=1 lets the resident reference its own row.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture
run_on_cells "CREATE TABLE person(id bigint PRIMARY KEY);
  CREATE TABLE member(org int NOT NULL, person bigint NOT NULL REFERENCES person); CREATE INDEX ON member(org); CREATE INDEX ON member(person)"
run_on_source "INSERT INTO person VALUES (1); INSERT INTO member VALUES (1, 1)" || exit
run_on_target "INSERT INTO org VALUES (3); INSERT INTO person VALUES (3)" || exit
register_cells 'public.person: shared'
start_ready_move
coproc reader { run_on_source; }
echo "BEGIN; SELECT 'open' FROM cellshift.check_owner('1');" >&"${reader[1]}"; read -r -t 20 _ <&"${reader[0]}" || exit
run_cutover
person_id=1; [ -z "${CONTROL:-}" ] || person_id=3
run_sql "$(get_router_dsn 3)" "INSERT INTO member VALUES (3, $person_id)" || exit
echo 'ROLLBACK; \q' >&"${reader[1]}"
for _ in 1 2 3; do purge_error=$(cellshift move purge 1 --timeout 40s 2>&1 | grep -m1 '^Error' | cut -c1-330); [ -n "$purge_error" ] || break; done
expect_equal "error of the third purge" "" "$purge_error"
expect_equal "rows of tenant 1 on the old cell" 0 "$(run_on_source "SELECT count(*) FROM proj WHERE org = 1")"
finish_case
