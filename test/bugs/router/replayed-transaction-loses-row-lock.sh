#!/usr/bin/env bash
# A routed transaction locks a row with FOR UPDATE. Right after the flip, a second client locks the same row with NOWAIT and commits, and the first transaction continues.
# Expected: one of the two gets an error. Control: no cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
register_cells
start_ready_move
result=$(run_python "$(get_router_dsn 1)" "${CONTROL:-0}" <<'PYTHON'
import sys, flip, psycopg
holder, second = psycopg.connect(sys.argv[1]), psycopg.connect(sys.argv[1], autocommit=True)
second.execute("SELECT FROM proj")
holder.execute("SELECT id FROM proj WHERE id = 1 FOR UPDATE")
if sys.argv[2] != "1":
    flip.run_cutover_until_activation()
try:
    second.execute("SELECT id FROM proj WHERE id = 1 FOR UPDATE NOWAIT")
    holder.execute("INSERT INTO note VALUES (1, 1)")
    holder.commit()
    print("both transactions had the lock and committed")
except (psycopg.errors.LockNotAvailable, psycopg.errors.SerializationFailure) as error:
    print(error.sqlstate)
PYTHON
) || exit
expect_match "outcome" '^(55P03|40001)$' "$result"
finish_case
