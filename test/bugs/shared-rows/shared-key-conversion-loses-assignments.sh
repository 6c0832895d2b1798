#!/bin/bash
# During reverse replication, `cellshift migrate` converts the key of the shared table users from bigint to uuid, with the usual swap of columns.
# Expected: the old cell still refuses a write to the departed tenant's user, and `move revert` works. CONTROL=1 only adds the uuid column.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE users(id bigint PRIMARY KEY, email text UNIQUE, name text); ALTER TABLE proj ADD creator bigint REFERENCES users"
run_on_source "INSERT INTO users VALUES (7, 'ada@example.com', 'old'); UPDATE proj SET creator = 7 WHERE id = 1" || exit
register_cells 'public.users: shared'
start_ready_move
run_cutover
wait_until_audit_passed

swap="ALTER TABLE proj ADD creator_uuid uuid; UPDATE proj SET creator_uuid = users.uuid FROM users WHERE users.id = creator;
  ALTER TABLE proj DROP creator; ALTER TABLE proj RENAME creator_uuid TO creator;
  ALTER TABLE users DROP id; ALTER TABLE users RENAME uuid TO id; ALTER TABLE users ADD PRIMARY KEY (id);
  ALTER TABLE proj ADD FOREIGN KEY (creator) REFERENCES users"
[ "${CONTROL:-0}" = 1 ] && swap=
run_migration "ALTER TABLE users ADD uuid uuid NOT NULL DEFAULT gen_random_uuid(); $swap" || finish_case
sleep 5
cellshift move status 1 | grep reverse
if run_on_source "UPDATE users SET name = 'new' WHERE email = 'ada@example.com'" 2>/dev/null; then
  record_failure "the old cell has accepted a write; the owner has the name $(run_on_router "SELECT name FROM users")"
fi
cellshift move revert 1 --timeout 30s >/dev/null || record_failure "the revert has failed"
finish_case
