#!/usr/bin/env bash
# A cutover waits while a `local` row that the tenant's foreign key names differs between the cells. docs/references.md limits that check
# to the first 100,000 `local` or built-in keys. The tenant has one such key, and also references 101,000 `immutable` rows.
# Expected: the cutover waits, or the tenant reads its acknowledged update afterwards. CONTROL=1 references 99,000 `immutable` rows.
. "$(dirname "$0")/../lib.sh"
blob_count=101000; [ -z "${CONTROL:-}" ] || blob_count=99000
start_cluster; create_fixture
run_on_cells "CREATE TABLE blob(id bigint PRIMARY KEY); CREATE TABLE region(id int PRIMARY KEY, tax_rate int); INSERT INTO region VALUES (1, 10);
  CREATE TABLE file(id bigint PRIMARY KEY, org int NOT NULL, blob bigint REFERENCES blob, body text); CREATE INDEX ON file(org); CREATE INDEX ON file(blob);
  CREATE TABLE account(id int PRIMARY KEY, org int NOT NULL, region int REFERENCES region)"
# A tenant of up to 64 MiB is checked again before each attempt.
run_on_source "INSERT INTO blob SELECT generate_series(1, $blob_count); INSERT INTO file SELECT id, 1, id, repeat('x', 900) FROM blob" "ANALYZE blob, file" || exit
register_cells 'public.blob: {kind: shared, immutable: true}' 'public.region: local'
start_move --unthrottled; cellshift move wait 1 --phase ready --timeout 120s >/dev/null || exit
# wait_until COMMAND... repeats COMMAND for up to 60 s.
wait_until() { local deadline=$((SECONDS + 60)); until "$@"; do ((SECONDS < deadline)) || exit; sleep 0.2; done; }
is_true_on_target() { [ "$(run_sql "$CELL_2_DSN" "$1")" = t ]; }
is_source_idle() {
  local sample
  for sample in $(seq 10); do
    [ "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM pg_stat_activity WHERE query ~ 'source_0' AND pid <> pg_backend_pid() AND state_change > now() - interval '3s'")" = 0 ] || return
  done
}
wait_until is_source_idle  # The checks of the chunks' references have ended.
run_on_router "INSERT INTO account VALUES (1, 1, 1)" || exit
wait_until is_true_on_target "SELECT count(*) = 1 FROM account"
run_on_router "UPDATE proj SET n = 1 WHERE id = 1" || exit
wait_until is_true_on_target "SELECT n = 1 FROM proj WHERE id = 1"  # The round that checked the account has ended.
run_on_router "UPDATE region SET tax_rate = 20" || exit
cellshift move cutover 1 --timeout 20s >/dev/null 2>&1
echo "phase $(get_move_field phase), waiting for [$(get_move_field waiting_for)]"
expect_equal "tax rate of the account" 20 "$(run_on_router "SELECT tax_rate FROM account JOIN region ON region.id = account.region")"
finish_case
