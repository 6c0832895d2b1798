#!/usr/bin/env bash
# A resident of the target holds SELECT ... FOR UPDATE on a row of a local table that the tenant does not reference. It deletes nothing.
# Expected: the cutover proceeds. CONTROL=1 omits the lock.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE region(id int PRIMARY KEY); INSERT INTO region VALUES (1), (2); ALTER TABLE proj ADD region int DEFAULT 1 REFERENCES region"
register_cells 'public.region: local'
start_ready_move --no-reverse
open_session resident "$CELL_2_APP_DSN"
is_control || run_in_session resident "BEGIN; SELECT FROM region WHERE id = 2 FOR UPDATE"
run_cutover 25s
finish_case
