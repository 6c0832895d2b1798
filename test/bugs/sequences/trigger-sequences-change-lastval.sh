#!/usr/bin/env bash
# One transaction inserts a row, makes a write that a Cellshift trigger numbers, and then stores lastval() as the new row's ID.
# The writes are the deletion of a referenced global row, and any write in replica role to a table with a parent rule. No tenant moves.
# Expected: lastval() is the ID of the inserted row, as on a database without Cellshift.
# CONTROL=1 deletes no global row, and keeps the origin role.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "CREATE TABLE token(id bigserial PRIMARY KEY, user_id bigint NOT NULL REFERENCES users ON DELETE CASCADE);
  CREATE SEQUENCE note_id_seq START 100 OWNED BY note.id; ALTER TABLE note ALTER id SET DEFAULT nextval('note_id_seq');
  CREATE SEQUENCE users_id_seq START 100 OWNED BY users.id; ALTER TABLE users ALTER id SET DEFAULT nextval('users_id_seq')"
run_as_admin_on_cells "GRANT SET ON PARAMETER session_replication_role TO app"
run_on_source "INSERT INTO users VALUES (1, 'admin@example.com'), (2, 'invited@example.com')" || exit
register_global_cells 'public.token: global'
deleted_id=2 replication_role=replica
if [ "${CONTROL:-0}" = 1 ]; then deleted_id=0 replication_role=origin; fi

run_on_home BEGIN "INSERT INTO users(email) VALUES ('new@example.com')" "DELETE FROM users WHERE id = $deleted_id" "INSERT INTO token(user_id) SELECT lastval()" COMMIT || exit
expect_equal "user of the new token" new@example.com "$(run_on_home "SELECT email FROM token JOIN users ON users.id = user_id")"

last_value=$(run_on_router BEGIN "SET LOCAL session_replication_role = $replication_role" "INSERT INTO note(proj) VALUES (1)" "SELECT lastval()" COMMIT) || exit
expect_equal "lastval in replica role" "$(run_on_router "SELECT id FROM note")" "$last_value"
finish_case
