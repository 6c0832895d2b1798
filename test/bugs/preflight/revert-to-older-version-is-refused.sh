#!/bin/bash
# Tenant 1 has moved from PostgreSQL 15 to 17 with `--no-reverse`, and its old copy is not purged.
# Expected: `move revert` works, or `move status` does not suggest it. CONTROL=1 keeps reverse replication, under which the same revert works.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migrations.bash"
start_cluster --pg-bin "$PG15_BIN" --pg-bin "$PG17_BIN"
create_fixture
register_cells
if [ "${CONTROL:-0}" = 1 ]; then start_ready_move; else start_ready_move --no-reverse; fi
run_cutover
wait_until_audit_passed
sleep 3

cellshift move status 1 | grep 'move revert' || finish_case
cellshift move revert 1 --timeout 30s >/dev/null || record_failure "the suggested revert has failed"
finish_case
