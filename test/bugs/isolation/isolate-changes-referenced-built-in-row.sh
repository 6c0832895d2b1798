#!/usr/bin/env bash
# The cells have seeded their built-in roles in different orders, and a local row of the target references the role viewer.
# Expected: isolation is refused, and succeeds once the roles are equal. The row never references admin. Control: only the seeds' times differ.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
run_on_cells "CREATE TABLE role(id int PRIMARY KEY, org int, name text, created_at timestamptz DEFAULT now());
  INSERT INTO role(id, name) VALUES (1, 'admin'), (2, 'viewer'), (3, 'billing');
  CREATE TABLE default_role(name text PRIMARY KEY, role int NOT NULL REFERENCES role); INSERT INTO default_role VALUES ('accountant', 3)"
# The source has the same referencing row, so this difference changes nothing for the tenant.
run_on_target "UPDATE role SET name = 'invoices' WHERE id = 3" || exit
swap_sql="UPDATE role SET name = CASE name WHEN 'admin' THEN 'viewer' ELSE 'admin' END WHERE id < 3"
is_control || run_on_target "$swap_sql" || exit
run_on_target "INSERT INTO default_role SELECT 'guest', id FROM role WHERE name = 'viewer'" || exit
register_cells 'public.default_role: {kind: local, on_isolate: copy}'
start_move --on-collision isolate
if ! cellshift move wait 1 --phase ready --timeout 120s >/dev/null 2>&1; then
  expect_match "error" 'built-in row that differs.*default_role.*key \(1\)' "$(get_move_field error)"
  run_on_target "$swap_sql" "UPDATE default_role SET role = 2 WHERE name = 'guest'" || exit
  start_move --on-collision isolate
  require_phase ready 120s
fi
run_cutover
expect_equal "role of a guest" viewer "$(run_on_router "SELECT role.name FROM default_role JOIN role ON id = role WHERE default_role.name = 'guest'")"
finish_case
