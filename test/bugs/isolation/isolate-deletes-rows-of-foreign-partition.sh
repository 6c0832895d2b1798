#!/usr/bin/env bash
# The local table audit_log has a foreign partition in each cell's own archive database. A tenant moves with --on-collision isolate.
# Expected: the archive of the target keeps its 100 rows. CONTROL=1 does not attach the foreign table as a partition.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/sessions_and_nodes.bash"
start_cluster
create_fixture
run_on_target "INSERT INTO org VALUES (3); INSERT INTO proj(id, org, path) VALUES (1, 3, 'resident')" || exit
run_on_cells "CREATE TABLE audit_log(year int NOT NULL, message text) PARTITION BY LIST (year); CREATE TABLE audit_log_2026 PARTITION OF audit_log FOR VALUES IN (2026)"
definition="PARTITION OF audit_log FOR VALUES IN (2025)"; is_control && definition="(year int NOT NULL, message text)"
for dsn in "$CELL_1_DSN" "$CELL_2_DSN"; do
  [[ $dsn =~ ://([^:]+):([^@]+)@([^:]+):([0-9]+) ]] || exit
  run_sql "$dsn" "CREATE DATABASE archive" "CREATE EXTENSION postgres_fdw" \
    "CREATE SERVER archive FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '${BASH_REMATCH[3]}', port '${BASH_REMATCH[4]}', dbname 'archive')" \
    "CREATE USER MAPPING FOR PUBLIC SERVER archive OPTIONS (user '${BASH_REMATCH[1]}', password '${BASH_REMATCH[2]}')" \
    "GRANT USAGE ON FOREIGN SERVER archive TO app" "SET ROLE app" "CREATE FOREIGN TABLE audit_log_2025 $definition SERVER archive" || exit
  run_sql "${dsn/\/app\?//archive?}" "CREATE TABLE audit_log_2025(year int NOT NULL, message text)" || exit
done
run_on_target "INSERT INTO audit_log_2025 SELECT 2025, 'event ' || n FROM generate_series(1, 100) n" || exit
register_cells 'public.audit_log: local'
cellshift move start 1 --to cell-2 --on-collision isolate --wait --timeout 60s | tail -3
expect_equal "archived rows of cell-2" 100 "$(run_on_target "SELECT count(*) FROM audit_log_2025")"
finish_case
