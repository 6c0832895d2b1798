#!/usr/bin/env bash
# During the move, tenant 1 writes rows without an owner, and both tenants write a `reference` table. The mover restarts.
# Expected: each harmful write delays the cutover until its printed remedy is followed, and the harmless ones do not, also while they continue.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE attachment(id bigserial PRIMARY KEY, proj bigint REFERENCES proj); CREATE INDEX ON attachment(proj);
  CREATE TABLE audit(org int, event text); CREATE TABLE plan(id int PRIMARY KEY, price int); INSERT INTO plan SELECT generate_series(1, 20000), 10;
  ALTER TABLE proj ADD plan int REFERENCES plan; UPDATE proj SET plan = org; ANALYZE plan"
register_cells 'public.attachment: {parent: {column: proj, table: public.proj}}' 'public.plan: reference'
start_ready_move
run_on_router "INSERT INTO audit VALUES (NULL, 'login')" "UPDATE plan SET price = 20 WHERE id = 3" || exit
run_sql "$(get_router_dsn 2)" "UPDATE plan SET price = 30 WHERE id = 2" || exit
start_writer "INSERT INTO attachment(proj) VALUES (NULL); UPDATE attachment SET proj = 1 WHERE proj IS NULL"
stop_mover; sleep 1; restart_processes
request_cutover

wait_until 90 is_waiting_for 'table public.audit: the tenant has written rows' || { record_failure "the row without an owner does not delay the cutover"; exit; }
expect_match "reason" 'reference table public.plan: .*such as \(id\)=\(3\)' "$(get_move_field waiting_for)"
entry=$(get_move_field waiting_for | grep -oP 'add under references: `\K[^`]*audit[^`]*')
printf 'references:\n  %s\n' "$entry" >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || record_failure "the printed entry is refused"
expect_equal "owner before the remedy" cell-1 "$(get_owner_cell)"
run_on_target "UPDATE plan SET price = 20 WHERE id = 3" || exit
run_cutover 120s
stop_writer
expect_equal "attachments" "$acknowledged_count" "$(run_on_router "SELECT count(*) FROM attachment")"
run_on_cells "UPDATE plan SET price = 40 WHERE id <= 3000"
for dsn in "$CELL_1_DSN" "$CELL_2_DSN"; do
  wait_until 90 has_result "$dsn" "SELECT count(*) FROM cellshift.boundary_write" 0 || record_failure "the records of harmless writes remain during reverse replication"
done
finish_case
