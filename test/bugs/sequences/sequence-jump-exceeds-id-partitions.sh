#!/usr/bin/env bash
# https://github.com/pgpartman/pg_partman/issues/273 (adapted): new keys lie far beyond the partitions that exist.
# A table is partitioned by ranges of its ID, up to 100 million. After `cell add`, or its refusal, every tenant must still be able to insert.
# CONTROL=1 makes the last partition unbounded.
. "$(dirname "$0")/../lib.sh"
upper_bound=100000000; [ -z "${CONTROL:-}" ] || upper_bound=MAXVALUE
start_cluster; create_fixture
run_on_cells "CREATE TABLE event(id bigserial PRIMARY KEY, org int NOT NULL) PARTITION BY RANGE (id);
  CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (0) TO (50000000);
  CREATE TABLE event_2 PARTITION OF event FOR VALUES FROM (50000000) TO ($upper_bound)"
run_on_source "INSERT INTO event(org) VALUES (1), (2)" || exit
if ! output=$(register_cells 2>&1); then grep -qE 'public\.event' <<<"${output##*Error}" || { echo "$output"; exit; }; fi
for tenant in 1 2; do
  expect_equal "error of an insert of tenant $tenant" "" "$(run_on_source "INSERT INTO event(org) VALUES ($tenant)" 2>&1 | tr '\n' ' ')"
done
finish_case
