#!/usr/bin/env bash
# The application reads the ID of an inserted row with lastval(), as PDO's lastInsertId() does. The table of users is `shared`.
# While tenant 1 is being moved, one transaction adds two members: a user who has already signed up, and a new one (INSERT, SELECT lastval(), INSERT).
# Expected: lastval() is the new user's ID, so the membership names the new user.
# CONTROL=1 runs the transaction before the move starts.
. "$(dirname "$0")/../lib.sh"
start_cluster
create_fixture
run_on_cells "CREATE TABLE users(id bigserial PRIMARY KEY, email text NOT NULL);
  CREATE TABLE membership(org int NOT NULL, user_id bigint NOT NULL REFERENCES users, role text, PRIMARY KEY (org, user_id, role))"
run_on_source "INSERT INTO users(email) SELECT 'guest' || n || '@example.com' FROM generate_series(1, 500) n;
  INSERT INTO membership SELECT 1, id, 'guest' FROM users; INSERT INTO users(email) VALUES ('existing@example.com')" || exit
register_cells 'public.users: {kind: shared, unreferenced: stay}' 2>/dev/null

add_members() {
  run_on_router >"$work_directory/last_value" <<'SQL' || exit
BEGIN;
INSERT INTO membership SELECT 1, id, 'guest' FROM users WHERE email = 'existing@example.com';
INSERT INTO users(email) VALUES ('new@example.com');
SELECT lastval() AS user_id \gset
INSERT INTO membership VALUES (1, :user_id, 'administrator');
SELECT :user_id;
COMMIT;
SQL
}
[ "${CONTROL:-}" = 1 ] && add_members
start_ready_move
[ "${CONTROL:-}" = 1 ] || add_members
run_cutover
expect_equal "lastval() after the INSERT" "$(run_on_router "SELECT id FROM users WHERE email = 'new@example.com'")" "$(cat "$work_directory/last_value")"
expect_equal "administrator after the move" "new@example.com" \
  "$(run_on_router "SELECT email FROM membership JOIN users ON id = user_id WHERE org = 1 AND role = 'administrator'")"
finish_case
