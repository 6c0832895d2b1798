#!/usr/bin/env bash
# A composite type with an enum attribute must keep the OID that its creating transaction saw. CONTROL=1 uses a text attribute.
. "$(dirname "$0")/../lib.sh"
start_cluster; create_fixture; run_on_cells "CREATE TYPE currency AS ENUM ('eur')"; register_cells
attribute_type=currency; [ "${CONTROL:-0}" = 1 ] && attribute_type=text
oid_query="SELECT oid FROM pg_type WHERE typname = 'price'"
uncommitted_oid=$(run_on_router BEGIN "CREATE TYPE price AS (amount int, unit $attribute_type)" "$oid_query" COMMIT) || exit
expect_equal "OID on another connection" "$uncommitted_oid" "$(run_on_router "$oid_query")"
finish_case
