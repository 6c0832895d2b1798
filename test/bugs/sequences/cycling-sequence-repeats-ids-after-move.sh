#!/usr/bin/env bash
# https://github.com/pgdogdev/pgdog/issues/576 , https://github.com/shayonj/pg_easy_replicate/issues/97 (adapted): a sequence keeps its old position on the target.
# A primary key's sequence has CYCLE, and has issued 100 of 2^63 values. The move must be refused with the sequence's name, or the tenant's inserts must succeed after it.
# CONTROL=1 omits CYCLE.
. "$(dirname "$0")/../lib.sh"
option=CYCLE; [ -z "${CONTROL:-}" ] || option=
start_cluster; create_fixture
run_on_cells "CREATE SEQUENCE ticket_id $option; CREATE TABLE ticket(id bigint PRIMARY KEY DEFAULT nextval('ticket_id'), org int NOT NULL)"
run_on_source "INSERT INTO ticket(org) SELECT 1 FROM generate_series(1, 100)" || exit
register_cells 2>/dev/null
if ! output=$(cellshift move plan 1 --to cell-2 2>&1); then grep -q ticket_id <<<"$output" && finish_case; echo "$output"; exit; fi
start_ready_move; run_cutover
error_count=0
for _ in {1..10}; do run_on_router "INSERT INTO ticket(org) VALUES (1)" 2>"$work_directory/error" || error_count=$((error_count + 1)); done
head -2 "$work_directory/error"
expect_equal "failed inserts of 10" 0 "$error_count"
finish_case
