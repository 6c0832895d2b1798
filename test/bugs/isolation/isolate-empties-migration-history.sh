#!/usr/bin/env bash
# The migration tool keeps its history in pgmigrations, as node-pg-migrate does, with each cell's own times.
# Expected: after --on-collision isolate, the next run of the tool repeats no migration. CONTROL=1 names the table schema_migrations.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
history=pgmigrations; is_control && history=schema_migrations
run_on_cells "CREATE TABLE $history(id serial PRIMARY KEY, name text NOT NULL, run_on timestamp NOT NULL)"
run_on_source "UPDATE proj SET n = 5" || exit
register_cells "public.$history: local"
migration="DO \$\$ BEGIN IF NOT EXISTS (SELECT FROM $history WHERE name = 'prices-in-cents') THEN
  UPDATE proj SET n = n * 100; INSERT INTO $history(name, run_on) VALUES ('prices-in-cents', now()); END IF; END \$\$"
run_migration "$migration" >/dev/null || exit
start_move_or_accept_refusal --on-collision isolate
run_cutover
run_migration "$migration" >/dev/null || exit
expect_equal "price after the next run of the migrations" 500 "$(run_on_router "SELECT n FROM proj WHERE id = 1")"
finish_case
