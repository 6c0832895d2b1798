#!/usr/bin/env bash
# The external etcd raises NOSPACE, so it serves reads but no writes. The mover and both cells are healthy.
# Expected (docs/global-tables.md): a tenant on a replica can still reference a new global row, as it can without a quorum.
# CONTROL=1 leaves the quota unused.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/global_fixture.bash"
. "$(dirname "$0")/../support/external_etcd.bash"
start_cluster_with_external_etcd
create_global_fixture
register_global_cells
wait_for_replica || exit
[ -n "${CONTROL:-}" ] || call_etcd_control fill || exit
sleep 6 # A mover's lease lasts 2 s.
run_on_home "INSERT INTO users VALUES (900, 'new@example.com')" || exit
expect_equal "a tenant on cell-2 references a new user" "" "$(run_as_tenant 3 "INSERT INTO member VALUES (900, 3, 900)" 2>&1 | head -1)"
finish_case
