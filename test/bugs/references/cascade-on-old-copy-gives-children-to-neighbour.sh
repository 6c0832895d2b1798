#!/usr/bin/env bash
# After the move and its reverse replication, the deletion of a `reference` row cascades to a project of the old copy, whose comment has no foreign key.
# Tenant 2 at once inserts a project with that key. Expected: a write is refused, or tenant 2 does not read tenant 1's comment. Control: the insert follows 12 s later.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_cells "CREATE TABLE kind(id int PRIMARY KEY); INSERT INTO kind VALUES (1); ALTER TABLE proj ADD kind int REFERENCES kind ON DELETE CASCADE;
  CREATE TABLE comment(id bigint PRIMARY KEY, proj bigint NOT NULL, body text); CREATE INDEX ON comment(proj)"
run_on_source "UPDATE proj SET kind = 1 WHERE id = 1; INSERT INTO comment VALUES (1, 1, 'private')" || exit
register_cells 'public.kind: reference' 'public.comment: {parent: {column: proj, table: public.proj}}'
start_ready_move --no-reverse
run_cutover
cellshift move audit 1 --timeout 60s >/dev/null 2>&1; sleep 20
delay_seconds=0; is_control && delay_seconds=12
try_sql "$(get_router_dsn 2)" "DELETE FROM kind" "SELECT FROM pg_sleep($delay_seconds)" "INSERT INTO proj(id, org) VALUES (1, 2)"
expect_equal "comments of tenant 2's projects" "" "$(run_sql "$(get_router_dsn 2)" "SELECT comment.body FROM comment JOIN proj ON proj.id = comment.proj WHERE org = 2")"
finish_case
