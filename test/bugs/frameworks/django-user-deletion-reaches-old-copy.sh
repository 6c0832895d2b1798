#!/usr/bin/env bash
# A Django project has followed "Deleting a user" of docs/applications.md. It has that guide's many-to-many field project.members, whose table has no on_delete.
# One of the user's tenants has left the home, and its old copy exists. Django deletes the rows of that table itself, on the home.
# Expected: user.delete() works, and the moved tenant loses the member.
# CONTROL=1 omits the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/django_project.bash"
delete_user() {
  "$PYTHON" -c 'import web_client; from django.contrib.auth.models import User; User.objects.get(username="ben").delete()' 2>deletion_error
}
start_cluster
create_django_project
run_on_cells "DO \$\$ DECLARE foreign_key record; BEGIN
  FOR foreign_key IN SELECT conname FROM pg_constraint WHERE conrelid = 'tracker_project_members'::regclass AND confrelid = 'auth_user'::regclass LOOP
    EXECUTE format('ALTER TABLE tracker_project_members DROP CONSTRAINT %1\$I,
      ADD CONSTRAINT %1\$I FOREIGN KEY (user_id) REFERENCES auth_user ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED', foreign_key.conname);
  END LOOP; END \$\$"
is_control || cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null || exit
if wait_until 20 delete_user; then
  wait_until 20 has_result "$(get_router_dsn 1)" "SELECT count(*) FROM tracker_project_members WHERE project_id = 1" 1 || record_failure "the tenant keeps the deleted member"
else
  record_failure "deletion of the user: expected success within 20 s, got $(grep -m1 '^django.db' deletion_error)"
fi
finish_case
