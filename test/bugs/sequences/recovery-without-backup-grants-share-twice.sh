#!/usr/bin/env bash
# The controllers lose their data, and cell-1 fails over to its synchronous standby during that outage. The operator follows
# docs/recovery.md: "Without a backup, run `tenancy apply` and then `cell add` for every cell".
# Expected (docs/collisions.md, "a range is never granted twice"): the cells issue different IDs, and tenant 1 can move.
# CONTROL=1 omits the failover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/operator_functions.bash"
start_cluster --standbys 1
create_fixture
run_on_cells "CREATE TABLE ticket(id bigserial PRIMARY KEY, org int NOT NULL)"
run_on_target "INSERT INTO org VALUES (3)" || exit
register_cells
insert_tickets() { run_sql "$(get_router_dsn "$1")" "INSERT INTO ticket(org) SELECT $1 FROM generate_series(1, 100) RETURNING id" >>"$work_directory/ids"; }
wait_until 30 insert_tickets 1 && wait_until 30 insert_tickets 3 || exit

kill_process controller-1
[ -n "${CONTROL:-}" ] || cellshift local promote cell-1 --dir "$cluster_directory" >/dev/null || exit
erase_authority
register_cells
cellshift cell add cell-2 --dsn "$CELL_2_DSN" --finish-recovery >/dev/null || exit
sleep 12 # The controllers check the shares every 10 s.
for dsn in "$CELL_1_DSN" "$CELL_2_DSN"; do run_sql "$dsn" "SELECT holder, first_value, last_value FROM cellshift.sequence_share"; done
wait_until 30 insert_tickets 1 && wait_until 30 insert_tickets 3 || exit
expect_equal "IDs that both cells have issued" 0 "$(sort "$work_directory/ids" | uniq -d | wc -l)"
cellshift move start 1 --to cell-2 --wait --timeout 60s >/dev/null 2>&1
require_phase moved 1s
finish_case
