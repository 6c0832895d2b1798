#!/usr/bin/env bash
# A client without a tenant uses SJIS. Its query has an E'' literal that ends in the character 0x83 0x5C, whose second byte equals a backslash.
# Tenant 1 has moved and has been purged.
# Expected: the query of an application's table fails with 55000.
# CONTROL=1 uses the character 0x83 0x41.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
{ cellshift move start 1 --to cell-2 --wait --timeout 60s && cellshift move purge 1; } >/dev/null || exit
character=$'\x83\x5c'
is_control && character=$'\x83\x41'
expect_equal "result of the query" "ERROR:  55000" \
  "$(PGCLIENTENCODING=SJIS try_sql "$ROUTER_1_DSN" "SELECT length(E'$character'), count(*) FROM proj WHERE org = 1")"
finish_case
