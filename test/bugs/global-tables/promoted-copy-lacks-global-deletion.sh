#!/usr/bin/env bash
# Tenant 1 has moved to cell-2, which is then lost for good. The home deletes user 1, whose members cascade. The operator follows
# "A tenant has no owner" in docs/recovery.md, and serves the old copy. The tenant has written nothing since its move.
# Expected: the command refuses with the deleted key, and succeeds after the statement that it prints. No member then references a deleted user.
# CONTROL=1 deletes the user after the promotion.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_source "INSERT INTO users VALUES (1, 'deleted@example.com'), (2, 'kept@example.com'); INSERT INTO member VALUES (1, 1, 1, 'admin'), (2, 1, 2, 'guest')" || exit
register_global_cells
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null || exit
wait_until 30 has_result "$CELL_1_DSN" "SELECT count(*) FROM cellshift.global_exempt_copy" 1 || exit
stop_node cell-2 QUIT
delete_user() { run_on_home "DELETE FROM users WHERE id = 1" || exit; }
[ -n "${CONTROL:-}" ] || delete_user
cellshift cell remove cell-2 --force >/dev/null || exit
promote_copy() { cellshift move revert 1 --accept-lost-writes --timeout 60s; }
if ! is_control; then
  refusal=$(promote_copy 2>&1)
  expect_match "refusal" 'with values such as \(1\)' "$refusal"
  run_migration psql -Xq -v ON_ERROR_STOP=1 -c "$(grep '^ *DELETE FROM' <<<"$refusal")" >/dev/null || exit
fi
promote_copy || exit
wait_until 20 run_on_router "SELECT" >/dev/null 2>&1 || exit
[ -z "${CONTROL:-}" ] || delete_user
expect_equal "members of tenant 1" 2 "$(run_on_router "SELECT string_agg(id::text, ',' ORDER BY id) FROM member WHERE org = 1")"
finish_case
