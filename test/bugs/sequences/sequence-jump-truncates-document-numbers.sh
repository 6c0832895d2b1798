#!/usr/bin/env bash
# https://github.com/2ndQuadrant/pglogical/issues/163 (adapted): the tool advances sequences beyond what the application expects.
# Document numbers have six digits, in a generated column and in a default. After `cell add`, or its refusal, new rows must get distinct numbers.
# CONTROL=1 uses lpad(nextval(...)) in both defaults, which is recognized.
. "$(dirname "$0")/../lib.sh"
invoice_number="GENERATED ALWAYS AS ('INV-' || lpad(id::text, 6, '0')) STORED" receipt_number="DEFAULT to_char(nextval('receipt_number'), '\"R-\"FM000000')"
if [ -n "${CONTROL:-}" ]; then
  invoice_number="DEFAULT 'R-' || lpad(nextval('receipt_number')::text, 6, '0')" receipt_number=$invoice_number
fi
start_cluster; create_fixture
run_on_cells "CREATE SEQUENCE receipt_number;
  CREATE TABLE invoice(id bigserial PRIMARY KEY, org int NOT NULL, number text $invoice_number);
  CREATE TABLE receipt(id bigserial PRIMARY KEY, org int NOT NULL, number text $receipt_number)"
insert_rows() { run_on_source "INSERT INTO invoice(org) VALUES (2), (2), (2)" "INSERT INTO receipt(org) VALUES (2), (2), (2)"; }
insert_rows || exit
if ! output=$(register_cells 2>&1); then grep -qE 'invoice|receipt' <<<"${output##*Error}" || { echo "$output"; exit; }; fi
expect_equal "errors of the inserts" "" "$(insert_rows 2>&1)"
for table in invoice receipt; do
  echo "$table: $(run_on_source "SELECT string_agg(number, ' ' ORDER BY id) FROM $table")"
  expect_equal "distinct numbers in $table" 6 "$(run_on_source "SELECT count(DISTINCT number) FROM $table")"
done
finish_case
