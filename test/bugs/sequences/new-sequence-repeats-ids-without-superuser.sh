#!/usr/bin/env bash
# The cells' role is no superuser, and a superuser has run cellshift.create_event_triggers(). A migration creates a tenants' table with a serial key, and inserts a row for each tenant.
# Expected: the cells issue different IDs. CONTROL=1 adds the cells as a superuser.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3)" || exit
is_control || use_prepared_role
register_cells
is_control || create_event_triggers
run_migration "CREATE TABLE setting(id bigserial PRIMARY KEY, org int NOT NULL); INSERT INTO setting(org) SELECT id FROM org" >/dev/null || exit
expect_equal "IDs on both cells" "" "$({ run_on_source "SELECT id FROM setting"; run_on_target "SELECT id FROM setting"; } | sort | uniq -d | xargs)"
finish_case
