#!/usr/bin/env bash
# The cells are added with the role without superuser of docs/privileges.md. A superuser then runs `SELECT cellshift.create_event_triggers()` on both,
# as that page and preflight's remedy say. Expected: the tenant can move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
use_prepared_role
register_cells
create_event_triggers
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
cellshift move start 1 --to cell-2 >/dev/null || exit
require_phase moved 45s
finish_case
