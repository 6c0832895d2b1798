#!/bin/bash
# One sequence supplies the IDs of users and of the tenants' projects. A tenancy file makes users global while a tenant on the home
# creates projects. Expected: the home keeps issuing IDs from its own share, so no project ID exists on both cells.
# CONTROL=1 gives users a sequence of its own.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
user_sequence=entity_id; [ "${CONTROL:-0}" = 1 ] && user_sequence=user_id
run_on_cells "CREATE SEQUENCE entity_id; CREATE SEQUENCE IF NOT EXISTS $user_sequence;
  ALTER TABLE proj ALTER id SET DEFAULT nextval('entity_id'); ALTER TABLE users ALTER id SET DEFAULT nextval('$user_sequence')" 2>/dev/null
register_cells 'public.users: shared'
run_on_target "INSERT INTO users(email) VALUES ('b@example.com'); INSERT INTO proj(org) SELECT 3 FROM generate_series(1, 1000)" || exit

start_writer "INSERT INTO proj(org) VALUES (1)"
apply_tenancy_file 'public.users: global'
sleep 15
stop_writer
query="SELECT id FROM proj"
expect_equal "project IDs that both cells have issued" 0 "$({ run_on_source "$query"; run_on_target "$query"; } | sort | uniq -d | wc -l)"
finish_case
