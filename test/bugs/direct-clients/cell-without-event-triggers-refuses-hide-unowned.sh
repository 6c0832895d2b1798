#!/bin/bash
# The tenancy file has `hide_unowned` before a cell is added with a role without superuser. Expected: `cell add` names the event triggers, and forces no row security.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
use_prepared_role
output=$(trap - EXIT; register_cells "public.proj: {column: org, hide_unowned: true}" 2>&1)
grep -q 'requires the event triggers' <<<"$output" || record_failure "no refusal: $output"
expect_equal "row security is forced" f "$(run_on_source "SELECT relforcerowsecurity FROM pg_class WHERE oid = 'proj'::regclass")"
finish_case
