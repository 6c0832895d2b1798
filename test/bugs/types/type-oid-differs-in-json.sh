#!/usr/bin/env bash
# A router derives the OID of a user-defined type from its name, and translates it in the columns of catalog queries.
# Expected: as on a direct connection, the OID is the same inside a JSON value.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TYPE mood AS ENUM ('calm')"
register_cells
type_oid=$(run_on_router "SELECT 'mood'::regtype::oid") || exit
expect_equal "OID inside JSON" "\"$type_oid\"" "$(run_on_router "SELECT to_json('mood'::regtype::oid)")"
finish_case
