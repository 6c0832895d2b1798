#!/usr/bin/env bash
# Isolate copies the rows of reference and local tables, except those with a foreign key to a row that is not copied.
# Here they reference a built-in role, which is copied. CONTROL=1 omits the foreign keys.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
foreign_key="REFERENCES role"; [ -z "${CONTROL:-}" ] || foreign_key=
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
run_on_cells "CREATE TABLE role(id int PRIMARY KEY, org int, name text); INSERT INTO role VALUES (1, NULL, 'admin');
  CREATE TABLE permission(name text PRIMARY KEY, role int NOT NULL $foreign_key); INSERT INTO permission VALUES ('delete_project', 1);
  CREATE TABLE default_role(name text PRIMARY KEY, role int NOT NULL $foreign_key); INSERT INTO default_role VALUES ('creator', 1)"
register_cells 'public.permission: reference' 'public.default_role: local'
start_ready_move --on-collision isolate
run_cutover
expect_equal "built-in row" admin "$(run_on_router "SELECT name FROM role WHERE id = 1")"
expect_equal "row of the reference table" delete_project "$(run_on_router "SELECT name FROM permission WHERE role = 1")"
expect_equal "row of the local table" creator "$(run_on_router "SELECT name FROM default_role WHERE role = 1")"
finish_case
