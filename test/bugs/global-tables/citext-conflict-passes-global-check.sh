#!/bin/bash
# Two cells have users whose unique citext addresses differ only in case, and a tenancy file makes the table global.
# Expected: `tenancy apply` refuses the conflict and changes nothing. CONTROL=1 writes both addresses in the same case.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_as_admin_on_cells "CREATE EXTENSION citext"
run_on_cells "ALTER TABLE users ALTER email TYPE citext, ADD UNIQUE (email)"
email=Alice@example.com; [ "${CONTROL:-0}" = 1 ] && email=alice@example.com
run_on_source "INSERT INTO users VALUES (1, 'alice@example.com')" && run_on_target "INSERT INTO users VALUES (2, '$email')" || exit
register_cells 'public.users: shared'

write_tenancy_file 'public.users: global'
if apply_tenancy "$work_directory/tenancy.yaml"; then
  record_failure "tenancy apply accepted the conflict"
  expect_working_replica
fi
expect_equal "a write of users on cell-2" "" "$(run_on_target "UPDATE users SET email = 'other@example.com' WHERE id = 2" 2>&1 | head -1)"
finish_case
