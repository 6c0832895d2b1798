#!/usr/bin/env bash
# A job of tenant 1 deletes parents one by one, and each one's child 300 ms later in another transaction. No foreign key ties them, and no key is reinserted.
# Expected: with `dangling: true`, the cutover ends within 120 s. CONTROL=1 deletes the child first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE part(id int PRIMARY KEY, proj bigint NOT NULL); CREATE INDEX ON part(proj)"
run_on_source "INSERT INTO proj(id, org) SELECT generate_series(100, 3000), 1; INSERT INTO part SELECT id, id FROM proj WHERE id >= 100" || exit
register_cells 'public.part: {parent: {column: proj, table: public.proj}}'
echo 'references: [{from: public.part, column: proj, to: public.proj, dangling: true}]' >>"$work_directory/tenancy.yaml"
apply_tenancy "$work_directory/tenancy.yaml" >/dev/null || exit
start_ready_move
(for id in {100..3000}; do
  [ -e "$work_directory/stop" ] && break
  statements=("DELETE FROM proj WHERE id = $id;" "DELETE FROM part WHERE proj = $id;"); is_control && statements=("${statements[1]}" "${statements[0]}")
  echo "${statements[0]}"; sleep 0.3; echo "${statements[1]}"; sleep 0.01
done | psql -XqAt "$(get_router_dsn 1)") &
sleep 1
start_time=$SECONDS
request_lasting_cutover 1 120s >/dev/null 2>&1
echo "after $((SECONDS - start_time)) s"; cellshift move status 1
expect_equal "phase after 120 s" moved "$(get_move_field phase)"
finish_case
