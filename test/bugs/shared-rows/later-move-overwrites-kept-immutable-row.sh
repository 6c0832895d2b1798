#!/bin/bash
# An aborted move of tenant 1 leaves row 1 of the immutable table address on cell-2, and a resident there references it. Tenant 1 drops its own
# reference, and moves to cell-3, whose row 1 is another address. It then moves to cell-2.
# Expected: the resident's address is unchanged. CONTROL=1 has no aborted move, so the resident inserts the row itself.
. "$(dirname "$0")/../lib.sh"
start_cluster --cells 3
schema="CREATE TABLE org(id int PRIMARY KEY); CREATE TABLE address(id bigint PRIMARY KEY, street text);
  CREATE TABLE shipment(id bigint PRIMARY KEY, org int NOT NULL, address bigint REFERENCES address); CREATE INDEX ON shipment(address)"
run_on_cells "$schema"
run_on_source "INSERT INTO org VALUES (1); INSERT INTO address VALUES (1, 'First Street'); INSERT INTO shipment VALUES (1, 1, 1)" &&
  run_on_target "INSERT INTO org VALUES (3)" && run_sql "$CELL_3_APP_DSN" "$schema" "INSERT INTO address VALUES (1, 'Third Street')" || exit
printf '%s\n' 'root: {table: public.org, key: id}' 'default_columns: [org]' 'tables:' '  public.address: {kind: shared, immutable: true, copy: referenced}' >"$work_directory/tenancy.yaml"
{ apply_tenancy "$work_directory/tenancy.yaml" && cellshift cell add cell-1 --dsn "$CELL_1_DSN" && cellshift cell add cell-2 --dsn "$CELL_2_DSN" &&
  cellshift cell add cell-3 --dsn "$CELL_3_DSN"; } >/dev/null || exit
if [ "${CONTROL:-0}" != 1 ]; then
  start_ready_move
  cellshift move abort 1 --timeout 60s >/dev/null || exit
fi
resident_dsn=$(get_router_dsn 3)
run_sql "$resident_dsn" "INSERT INTO address VALUES (1, 'First Street') ON CONFLICT DO NOTHING; INSERT INTO shipment VALUES (2, 3, 1)" || exit
run_on_router "DELETE FROM shipment WHERE id = 1" || exit
for cell in cell-3 cell-2; do cellshift move start 1 --to $cell --wait --timeout 45s >/dev/null || exit; done
expect_equal "street of the resident's shipment" "First Street" "$(run_sql "$resident_dsn" "SELECT street FROM shipment JOIN address ON address.id = address WHERE org = 3")"
finish_case
