#!/usr/bin/env bash
# After tenant 1 has moved with a remap, a resident of the target transfers one of its projects to it, which the owner accepts.
# Nobody requests a revert. Expected: the copy audit ends, and `move purge` deletes the old copy without a waiver.
# A reader on the source delays the first audit until that write. CONTROL=1 only renames the resident's project.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'x'), (7, 3, 'y')" || exit
register_cells 'public.proj: {remap: true}'
start_ready_move --on-collision remap
coproc reader { run_on_source; }
echo "BEGIN; SELECT 'open' FROM cellshift.check_owner('1');" >&"${reader[1]}"; read -r -t 20 _ <&"${reader[0]}" || exit
run_cutover
assignment="org = 1"; [ -z "${CONTROL:-}" ] || assignment="path = 'z'"
run_sql "$(get_router_dsn 3)" "UPDATE proj SET $assignment WHERE id = 7" || exit
echo 'ROLLBACK; \q' >&"${reader[1]}"
for _ in 1 2 3; do purge_error=$(cellshift move purge 1 --timeout 40s 2>&1 | grep -m1 '^Error' | cut -c1-330); [ -n "$purge_error" ] || break; done
expect_equal "error of the third purge" "" "$purge_error"
expect_equal "rows of tenant 1 on the old cell" 0 "$(run_on_source "SELECT count(*) FROM proj WHERE org = 1")"
finish_case
