#!/usr/bin/env bash
# A migration creates and seeds the table role, which the tenancy file already lists as reference. It has a nullable foreign key to an owned table.
# Expected: the seeds have the same IDs on both cells, and a tenant that references one can move. CONTROL=1 omits the foreign key.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
register_cells 'public.role: reference'
foreign_key="REFERENCES proj"; is_control && foreign_key=
run_migration "CREATE TABLE role(id serial PRIMARY KEY, name text, template bigint $foreign_key); INSERT INTO role(name) VALUES ('admin'), ('guest');
  ALTER TABLE proj ADD role int REFERENCES role" >/dev/null || exit
query="SELECT string_agg(id || '=' || name, ',' ORDER BY id) FROM role"
expect_equal "roles of cell-2" "$(run_on_source "$query")" "$(run_on_target "$query")"
run_on_router "UPDATE proj SET role = 1 WHERE id = 1" || exit
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null
expect_equal "owner" cell-2 "$(get_owner_cell)"
finish_case
