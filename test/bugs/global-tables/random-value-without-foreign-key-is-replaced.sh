#!/usr/bin/env bash
# A migration gives the global users a random UUID, and copies it to the members. It adds no foreign key, which a later migration would.
# Expected (docs/global-tables.md, "Migrations"): a conflict, and the member keeps its user. CONTROL=1 adds the foreign key in the same migration.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_source "INSERT INTO users VALUES (1, 'user@example.com')" || exit
register_global_cells
wait_for_replica && run_as_tenant 3 "INSERT INTO member VALUES (3, 3, 1)" || exit
run_migration psql -Xq -v ON_ERROR_STOP=1 -c "ALTER TABLE users ADD uuid uuid NOT NULL UNIQUE DEFAULT gen_random_uuid();
  ALTER TABLE member ADD user_uuid uuid $(is_control && echo "REFERENCES users (uuid) ON DELETE CASCADE");
  UPDATE member SET user_uuid = uuid FROM users WHERE users.id = user_id; ALTER TABLE member DROP user_id" </dev/null
echo "exit status $?"
wait_for_replica 5
expect_equal "members without their user" 0 "$(run_as_tenant 3 "SELECT count(*) FROM member WHERE org = 3 AND to_jsonb(member) ? 'user_uuid'
  AND NOT EXISTS (SELECT FROM users WHERE to_jsonb(users) -> 'uuid' = to_jsonb(member) -> 'user_uuid')")"
finish_case
