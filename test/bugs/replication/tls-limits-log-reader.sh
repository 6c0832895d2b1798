#!/usr/bin/env bash
# The cells' DSNs have sslmode=require. A ready move's tenant commits 40,000 single-row transactions, which is 20 s of the brief's 2,000 writes per second.
# Expected: the cutover follows within 45 s of the last write.
# CONTROL=1 keeps sslmode=disable in the DSNs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
for cell in cell-1 cell-2; do
  data_directory=$cluster_directory/$cell/data
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=cell \
    -keyout "$data_directory/server.key" -out "$data_directory/server.crt" 2>/dev/null || exit
  chown --reference="$data_directory" "$data_directory"/server.* || exit
done
run_as_admin_on_cells "ALTER SYSTEM SET ssl = on" "SELECT pg_reload_conf()" >/dev/null
for dsn in "$CELL_1_DSN" "$CELL_2_DSN"; do wait_until 30 has_result "${dsn/sslmode=disable/sslmode=require}" "SELECT 1" 1 || exit; done
is_control || CELL_1_DSN=${CELL_1_DSN/sslmode=disable/sslmode=require} CELL_2_DSN=${CELL_2_DSN/sslmode=disable/sslmode=require}
create_fixture
register_cells
start_ready_move
run_on_source "SET synchronous_commit = off" 'DO $$ BEGIN FOR row_id IN 10..40009 LOOP
  INSERT INTO proj(id, org) VALUES (row_id, 1); COMMIT; END LOOP; END $$' || exit
start_seconds=$SECONDS
run_cutover 45s
echo "the cutover took $((SECONDS - start_seconds)) s"
expect_equal "rows on the new owner" 40002 "$(run_on_router "SELECT count(*) FROM proj WHERE org = 1")"
finish_case
