#!/usr/bin/env bash
# pg_dump reads pg_description with ORDER BY objoid, and finds each comment by binary search. A router's numbers of types are not in that order.
# Expected: a dump through a router has every comment. No tenant moves.
# CONTROL=1 connects to the cell directly.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
for type_index in {1..10}; do
  run_on_cells "CREATE TYPE state_$type_index AS ENUM ('a'); COMMENT ON TYPE state_$type_index IS 'comment $type_index'"
done
register_cells
dsn=$(get_router_dsn 1)
[ -z "${CONTROL:-}" ] || dsn=$CELL_1_APP_DSN
pg_dump --schema-only --exclude-schema 'cellshift*' "$dsn" >"$work_directory/dump" || exit
expect_equal "comments on types" 10 "$(grep -c '^COMMENT ON TYPE' "$work_directory/dump")"
finish_case
