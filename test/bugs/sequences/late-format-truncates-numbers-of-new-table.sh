#!/usr/bin/env bash
# A migration creates a table, and then adds a six-digit number that is generated from its ID. Expected: cell-2's rows get distinct numbers.
# CONTROL=1 creates both in one statement.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells
separator="); ALTER TABLE invoice ADD" terminator=
[ -z "${CONTROL:-}" ] || separator=, terminator=")"
run_on_target "CREATE TABLE invoice(id bigserial PRIMARY KEY, org int NOT NULL $separator number text GENERATED ALWAYS AS (lpad(id::text, 6, '0')) STORED $terminator;
  INSERT INTO invoice(org) VALUES (3), (3), (3)" || exit
expect_equal "distinct numbers" 3 "$(run_on_target "SELECT count(DISTINCT number) FROM invoice")"
finish_case
