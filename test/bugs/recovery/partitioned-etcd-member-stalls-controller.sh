#!/usr/bin/env bash
# A controller uses an external etcd of three members. Each member in turn loses its links to the other two, but not to the controller.
# Expected: the other two have a quorum, so a sign-up gets its route within 30 s.
# CONTROL=1 partitions no member.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/external_etcd.bash"
start_cluster_with_external_etcd
create_fixture
register_cells
has_route() { timeout 15 cellshift route get "$1"; }
unrouted_count=0
for member_index in 0 1 2; do
  tenant=$((member_index + 10))
  [ -n "${CONTROL:-}" ] || call_etcd_control "partition/$member_index" || exit
  run_on_source "INSERT INTO org VALUES ($tenant)" || exit
  wait_until 30 has_route "$tenant" || { echo "no route while member $member_index is partitioned"; unrouted_count=1; }
  call_etcd_control "reconnect/$member_index" && wait_until 60 has_route "$tenant" || exit
  ((unrouted_count == 0)) || break
  sleep 2
done
expect_equal "sign-ups without a route while etcd has a quorum" 0 "$unrouted_count"
finish_case
