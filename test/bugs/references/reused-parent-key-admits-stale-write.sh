#!/usr/bin/env bash
# Tenant 4 has left the source. Tenant 2 deletes its site 'docs', and tenant 1 takes that name, moves, and is purged. The table page names its site without a foreign key.
# Expected: the old cell refuses a page of 'docs' from a stale connection, or the owner has it. CONTROL=1: tenant 2's site had another name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
deleted_name=docs; is_control && deleted_name=blog
start_cluster
create_fixture
run_on_cells "CREATE TABLE site(name text PRIMARY KEY, org int NOT NULL); CREATE TABLE page(id bigint PRIMARY KEY, site text NOT NULL); CREATE INDEX ON page(site)"
run_on_source "INSERT INTO org VALUES (4); INSERT INTO site VALUES ('$deleted_name', 2)" || exit
register_cells 'public.page: {parent: {column: site, table: public.site}}'
cellshift move start 4 --to cell-2 --wait --timeout 90s >/dev/null || exit
run_sql "$(get_router_dsn 2)" "DELETE FROM site WHERE name = '$deleted_name'" || exit
run_on_router "INSERT INTO site VALUES ('docs', 1)" "INSERT INTO page VALUES (1, 'docs')" || exit
cellshift move start 1 --to cell-2 --wait --timeout 90s >/dev/null || exit
cellshift move purge 1 --timeout 90s >/dev/null || exit
run_on_source "INSERT INTO page VALUES (2, 'docs')" || finish_case
expect_equal "acknowledged pages on the owner" 2 "$(run_on_router "SELECT count(*) FROM page WHERE site = 'docs'")"
finish_case
