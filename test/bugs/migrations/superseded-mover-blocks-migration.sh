#!/usr/bin/env bash
# A mover hangs while it reads a chunk, and another mover finishes the move. The first one's sessions must not keep their
# table locks, behind which a migration and then every tenant's queries wait. CONTROL=1 kills the first mover instead.
. "$(dirname "$0")/../lib.sh"
get_mover_pid() { head -1 "$cluster_directory/mover-$1.pid" | grep -oE '[0-9]+' | head -1; }
start_cluster --movers 2
create_fixture
run_on_source "INSERT INTO proj(id, org, body) SELECT n, 1, repeat('x', 1500) FROM generate_series(10, 10000) n; ANALYZE proj" || exit
register_cells
cellshift movers drain mover-2 >/dev/null || exit
start_move --max-rate 500KB
for attempt in {1..600}; do
  [ "$(run_sql "$CELL_1_DSN" "SELECT count(*) FROM pg_stat_progress_copy JOIN pg_stat_activity USING (pid) WHERE wait_event = 'ClientWrite'")" != 0 ] && break
  ((attempt < 600)) && sleep 0.1 || exit
done
mover_pid=$(get_mover_pid 1)
kill "-$([ "${CONTROL:-}" = 1 ] && echo KILL || echo STOP)" "$mover_pid"
{ cellshift movers drain mover-2 --cancel && cellshift move limits 1 --max-rate 1GB --unthrottled; } >/dev/null || exit
require_phase ready
run_cutover
cellshift migrate -- bash -c 'psql -Xq "$0@${PGHOST:?}:${PGPORT:?}/${PGDATABASE:?}" -c "SET lock_timeout = 20000; ALTER TABLE proj ADD title text"' "${CELL_1_APP_DSN%@*}"
expect_equal "exit status of the migration" 0 $?
[ "${CONTROL:-}" = 1 ] || kill -KILL "$mover_pid"
finish_case
