#!/bin/bash
# During reverse replication, `cellshift migrate` gives a join table a primary key: ADD COLUMN id bigserial PRIMARY KEY.
# Expected: the cells issue different IDs (docs/collisions.md), so `move revert` works. CONTROL=1 adds a uuid key.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE watcher(org int NOT NULL, member int NOT NULL, UNIQUE (org, member))"
run_on_source "INSERT INTO watcher VALUES (2, 1), (1, 1), (2, 2), (1, 2)" || exit
register_cells
start_ready_move
run_cutover
wait_until_audit_passed

definition=bigserial
[ "${CONTROL:-0}" = 1 ] && definition="uuid DEFAULT gen_random_uuid()"
run_migration "ALTER TABLE watcher ADD COLUMN id $definition PRIMARY KEY" || finish_case
sleep 5
cellshift move status 1 | grep reverse
cellshift move revert 1 --timeout 30s >/dev/null || record_failure "the revert has failed"
finish_case
