#!/bin/bash
# The global table avatar has 500 rows with an image of 1.1 MB each when a replica is added.
# Expected: the replica receives them. CONTROL=1 uses images of 0.1 MB.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
start_cluster
create_global_fixture
run_on_cells "CREATE TABLE avatar(id int PRIMARY KEY, image bytea)"
byte_count=1100000; [ "${CONTROL:-0}" = 1 ] && byte_count=100000
run_on_source "INSERT INTO avatar SELECT id, repeat('x', $byte_count)::bytea FROM generate_series(1, 500) id" || exit
register_global_cells 'public.avatar: global'
wait_for_replica 90
grep -rh "replication of global tables failed" "$cluster_directory" --include="mover-1*" | tail -1
expect_working_replica
finish_case
