#!/usr/bin/env bash
# A deletion trigger of a global table recomputes a text column from the tenant's own rows. The old copy lacks the tenant's latest write.
# Expected: no conflict, since the owner has the correct value. CONTROL=1 omits that write.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../sharing/global_fixture.bash"
. "$(dirname "$0")/../documented/helpers.bash"
start_cluster
create_global_fixture
run_on_cells "ALTER TABLE org ADD roles text;
  CREATE FUNCTION update_roles() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
    UPDATE org SET roles = (SELECT string_agg(role, ',' ORDER BY role) FROM member WHERE member.org = org.id AND user_id <> OLD.id)
      WHERE id IN (SELECT member.org FROM member WHERE user_id = OLD.id); RETURN OLD; END \$\$;
  CREATE TRIGGER update_roles BEFORE DELETE ON users FOR EACH ROW EXECUTE FUNCTION update_roles()"
run_on_source "INSERT INTO users VALUES (1, 'a'), (2, 'b'); INSERT INTO member VALUES (1, 1, 1, 'admin'), (2, 1, 2, 'guest')" || exit
register_global_cells
start_ready_move
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1 || exit
pause_node mover-1
is_control || run_as_tenant 1 "UPDATE member SET role = 'admin' WHERE id = 2" || exit
run_on_home "DELETE FROM users WHERE id = 1" || exit
resume_node mover-1
wait_for_replica 60 || exit
echo "roles on the owner: $(run_as_tenant 1 "SELECT roles FROM org WHERE id = 1")"
has_conflict() { [[ $(cellshift cell list 2>&1) == *'writes to departed tenants'* ]]; }
if wait_until 16 has_conflict; then record_failure "false conflict: $(cellshift cell list 2>&1 | grep departed)"; fi
finish_case
